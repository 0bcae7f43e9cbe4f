#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/line_report.h"
#include "base/rate.h"

// How many guests a node takes, which node a guest takes, and how much each guest is sent.
namespace tidemesh::guest {

// The part of an uplink that guests may have. The rest keeps their host a member, and lets its camera out.
inline Rate room_in(Rate capacity) { return capacity * 0.7; }

// What they are sent before any loses a tile. It is a little more than that, but less where members need
// much, since a camera that has to slow down costs everybody. A line takes an eighth more than a seat's
// streams, for mixes and resends.
Rate most_for_guests(Rate capacity, Rate to_members);

// A guest who books more than this most likely has a camera.
inline constexpr Rate kLargestSeat = Rate::from_kbps(5400);

// The most that any one guest is sent. What the modest leave goes to the others, equally.
Rate fair_share(std::vector<Rate> needs, Rate room);

// What a host's guests ask of it.
struct Demand {
  size_t seats = 0;
  Rate booked;         // for all that they watch, and for what may yet come
  Rate speech;         // for each
  Rate watched{};      // by all, as it is
  Rate cameras{};      // for the copies of theirs, and of the host's own
  Rate standing_by{};  // the seats of those who only keep it ready
  Rate looking{};      // those of them that have only just been dialled

  // These two leave the speech as it is.
  void add(const Demand& part);
  Demand without(const Demand& part) const;
};
// Of one of those seats. Nothing if there is no room even for their speech.
std::optional<Duration> price_of(const Demand& demand, Rate room, Duration deadline);

// What is added to that where tiles are lost, since it is worth going to another town to keep them. A
// newcomer pays it sooner than one who is seated, and it has a limit. So guests move only from a host that is
// short to one that is not, and stay where they are when all are short.
Duration price_of_shortage(double fullness, bool is_seated, Duration deadline);

// What one guest's downlink carries. Random loss does not lower it; a queue or heavy loss does.
class Downlink {
 public:
  // The limit never falls below `least`: by default, speech and one camera.
  Downlink() = default;
  explicit Downlink(Rate least) : least_(least) {}

  // Reports come several times a second.
  void add(Instant now, const LineReport& report, Duration deadline);
  // In place of that while it is sent no stream. A limit then grows quickly, or none might ever fit again.
  void rest(Instant now, std::optional<Duration> least_rtt);
  // Nothing while it carries all that it is sent.
  std::optional<Rate> limit() const { return limit_; }
  Rate within_limit(Rate rate) const { return std::min(rate, limit_.value_or(rate)); }
  // Nothing until measured.
  std::optional<Duration> rtt() const;

 private:
  struct Strain {
    Duration time{};
    size_t bytes = 0;  // delivered
  };

  void follow_path(Instant now, Duration rtt, bool is_lossy);
  void grow(Duration time);

  std::optional<Rate> limit_;
  std::optional<Rate> least_;
  Instant reported_at_ = kLongAgo;
  Strain strain_;
  Rate carried_;                 // in the last strain that lowered the limit
  Duration level_{};             // near which the round trip has been lately
  Instant stepped_at_ = kNever;  // up to that
  // The least round trip lately and before that, so that a longer path is believed in the end.
  Duration least_rtt_ = Duration::max();
  Duration least_rtt_before_ = Duration::max();
  Instant forget_at_ = kLongAgo;
};

}  // namespace tidemesh::guest
