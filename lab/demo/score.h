#pragma once

#include <map>
#include <string>

#include "client/messages.h"

namespace tidemesh::lab {

// What one client that watches everything was given.
class Score {
 public:
  void note(const api::Notice& notice);
  bool anything_played() const { return all_.played > 0; }

  std::string progress() const;
  // A row for each source, and one for all.
  std::string table() const;

 private:
  struct Tally {
    uint64_t played = 0;
    uint64_t missed = 0;
    std::map<int64_t, uint64_t> played_by_delay_ms;  // bounded by the deadline

    double on_time_percent() const;
    int64_t delay_ms(double quantile) const;
    std::string row(std::string_view name) const;
  };

  std::map<PeerId, Tally> sources_;
  std::map<PeerId, std::string> names_;
  Tally all_;
};

}  // namespace tidemesh::lab
