#pragma once

#include <optional>
#include <span>

#include "base/rate.h"

namespace tidemesh {

// One of a probe's datagrams, which all leave back to back.
struct ProbeDatagram {
  size_t bytes = 0;                 // as an IP packet
  size_t lane = 0;                  // which of the probe's few receivers it goes to
  std::optional<Duration> arrived;  // on that receiver's clock, from any origin
};

// How a line has spread a probe out.
struct Dispersion {
  double burst_bytes = 0;   // that passed at once, before a queue formed
  double bytes = 0;         // that then passed through the queue
  double spread_ms = 0;     // the time that those took; noise can make it negative
  double error_ms = 0;      // its standard error
  bool overflowed = false;  // the rest were lost

  // The spread must be above zero.
  Rate rate() const { return Rate::from_kbps(bytes * 8 / spread_ms); }
};

// Fits a token bucket to the arrivals: flat up to a knee, and then a line whose slope is the rate. Each lane
// has an intercept of its own, so neither clocks nor path lengths matter. Nothing if too few arrived.
std::optional<Dispersion> fit_dispersion(std::span<const ProbeDatagram> probe);

double bytes_of(std::span<const ProbeDatagram> probe);
// How many bytes got in before a full buffer, or a policer, dropped nearly all the rest. Nothing if none did.
std::optional<double> bytes_before_overflow(std::span<const ProbeDatagram> probe);

}  // namespace tidemesh
