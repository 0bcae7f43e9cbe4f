#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/algorithms.h"
#include "base/ramp.h"
#include "control/price.h"
#include "control/slowdown.h"
#include "control/spare_allowance.h"
#include "control/target.h"
#include "governor/grant.h"
#include "route/messages.h"
#include "route/shortfall.h"
#include "route/source_clock.h"
#include "route/spoken_count.h"

namespace tidemesh {

// Where losses come in runs, parity helps only if it takes another path than the rest of its frame.
enum class Paths : uint8_t {
  one,           // losses are independent, or there is time to ask
  all_apart,     // every symbol takes a path of its own, which needs the least parity
  parity_apart,  // there is no time for a relay unless something is lost
};

// What a trunk takes, parity included, as a multiple of its stream.
inline constexpr double kTrunkCopies = 1.7;

// What a distributor costs, whatever its audience: its parity, its control traffic, and its relays'. One on a
// trunk also costs the source's uplink, on which every viewer depends.
constexpr double kUpkeepOfTrunk = 1.2;
constexpr double kUpkeepOfBranch = 0.4;
// In copies of the stream, at its upstream's price.
constexpr double kCopiesForTrunk = 2.5;
constexpr double kCopiesForBranch = 0.5;

struct HeardQuote {
  Peer peer;
  Quote quote;
  Instant at;
};

// To another upstream.
struct Move {
  Peer peer;
  Quote quote;
  bool trunk = false;
  Cost limit = 0;  // as in Subscribe
};

struct GrantedMove : Move {
  Grant grant;
};

// How many copies of each byte of a stream this node must send itself.
class CopyCount {
 public:
  void add(size_t bytes, double copies) {
    bytes_ += static_cast<double>(bytes);
    copied_ += static_cast<double>(bytes) * copies;
  }
  void fade(double share) {
    bytes_ *= 1 - share;
    copied_ *= 1 - share;
  }
  double mean() const { return bytes_ >= 1 ? copied_ / bytes_ : 0; }

 private:
  double bytes_ = 0;
  double copied_ = 0;
};

// Somebody to whom this node distributes a stream.
struct Subscriber {
  static constexpr double kAmpleAfterRelayMs = 55;
  static constexpr double kScantAfterRelayMs = 25;

  Peer peer{};
  Subscribe terms;
  Instant since;
  Instant renewed_at;
  SpareAllowance spares{};

  // Worked out from the above and the link, ten times a second.
  Duration hop{};          // one way, by the direct link
  Duration queue_back{};   // that stands on the way back alone
  Duration slack{};        // what a typical frame has to spare after reaching its dependents with one repair
  Duration detour{};       // what the quickest relay adds to the hop; a whole deadline if there is none
  float loss = 0;          // on the direct link
  float symbol_price = 1;  // of one more symbol for it
  bool direct = false;     // worth this node's own upload, rather than a relay's
  Paths paths = Paths::one;

  Duration round_trip() const { return 2 * hop + queue_back; }
  // What a typical frame has to spare if it needs no repair.
  Duration leeway() const { return slack + round_trip(); }
  // From 0 to 1, as the time that even the quickest relay would leave it runs out.
  double need_of_direct(Duration lateness = {}) const {
    return ramp(to_ms(leeway() - lateness - detour), kAmpleAfterRelayMs, kScantAfterRelayMs);
  }
  double total_loss_weight() const { return terms.loss_weight * static_cast<double>(terms.dependents); }
  bool takes(uint8_t layer) const { return layer < terms.layers; }
};

// A member of this node's site that takes a stream from it. The LAN costs nothing and seldom loses, so it
// gets each frame whole, with no relay, parity or price.
struct LanSubscriber {
  Peer peer{};
  uint8_t layers = kAllLayers;
  Instant renewed_at;
};

// Somebody from whom this node takes a stream.
struct Upstream {
  Peer peer{};
  bool trunk = false;  // as in Subscribe
  Instant since;
  Instant asked_at = kLongAgo;       // of the latest Subscribe
  Instant answered_at = kLongAgo;    // of the latest Feed
  Instant lapses_at = kLongAgo;      // unless another comes
  Instant live_since = kNever;       // while its Feeds say that it gets the stream
  Instant live_at = kLongAgo;        // when one last did
  Cost limit = 0;                    // as in Subscribe
  std::optional<Cause> remedy;       // for which it was taken, until that is seen to have helped
  std::optional<Rate> told_of_rate;  // the last that this node reported
  Rate granted;                      // likewise, for spares
  bool told_of_asking = false;       // that this node has time to ask for repair
  bool steady = false;               // as in the latest Subscribe
  Feed feed;
  // Kept up to date by the relay layer.
  Instant delivered_at = kLongAgo;  // when a symbol last came in its name
  FrameNumber next_frame = 0;       // after the newest of those
  Shortfall shortfall;
  // By the Watchdog.
  FrameNumber owed_from = 0;  // the frames that it has said it has, and that have not come
  FrameNumber owed_to = 0;
  Instant owed_at = kLongAgo;  // when it said so
  // By SecondOpinions.
  struct Inquiry {
    Instant since = kNever;
    std::optional<RunTag> contradicted_by;  // who gets what this one does not send
    Instant belied_at = kNever;             // when a second one said so
  };
  Inquiry inquiry;
  Instant excused_since = kLongAgo;  // it has said all the while that it is late or overloaded
  Instant excused_at = kLongAgo;
  Instant out_of_touch_at = kLongAgo;
  Instant disbelieved_until = kLongAgo;
  Instant claimed_cut_at = kLongAgo;  // when it began to say that the stream comes across one

  bool live() const { return live_since != kNever; }
};

// This node's place in the way that one stream takes: where it comes from, and whom it goes to.
struct StreamRoute {
  StreamRoute(StreamId stream, std::optional<Peer> from) : id(stream), source(from) {}

  const StreamId id;
  const std::optional<Peer> source;  // none for this node's own streams
  size_t guests = 0;                 // this and the next are as in Delivery::set_guests
  Duration guests_lead{};
  // Whose frames they are, if a guest's. Its host stands in for it as the source.
  std::optional<PeerId> guest;
  RateLimit guests_limit;   // at that host
  bool key_wanted = false;  // where it starts
  bool watched = false;
  bool on_trust = false;        // it was opened for a subscriber, though its source had not announced it
  uint8_t layers = kAllLayers;  // that this node watches

  std::optional<Upstream> upstream;
  std::optional<Upstream> previous;  // kept until the new upstream delivers, so that no frame is lost between
  Instant sought_at = kLongAgo;      // since when this node has been trying for a link to the source
  Instant seeking_until = kLongAgo;  // it counts as still trying until then
  Instant source_lost_at = kLongAgo;  // when it stopped answering; kLongAgo if it answers, or never has
  bool source_answered = false;
  std::vector<Sibling> siblings;
  std::optional<RunTag> deputy;  // as in Feed
  SourceClock clock;

  std::vector<Subscriber> subscribers;  // least slack first
  std::vector<LanSubscriber> lan_subscribers;
  std::optional<Peer> standby;
  Handover handover = Handover::none;
  Instant handover_at = kLongAgo;
  Rate announced_rate;  // fair, up to the camera's own
  bool announced_live = false;
  bool announced_sure = false;  // of the clock
  Duration announced_doubt{};
  Instant key_requested_at = kLongAgo;

  Duration guarded_within{};  // this and the next are as in Subscribe
  Duration to_wards{};

  Rate following;  // this and the range are as the source announces them
  Rate aim;
  RateRange range;

  // Kept up to date by Quotes.
  Quote quote;  // this node's own
  std::vector<Quote> quotes_to_pass_up;
  std::vector<HeardQuote> heard_quotes;
  // By PathChoice.
  std::optional<GrantedMove> planned;
  Instant planned_at = kLongAgo;
  // By Crossings.
  bool cut_off = false;     // this node needs a trunk, and can reach neither the source nor its proxy
  std::optional<Peer> way;  // whom it should turn to for one
  // By FairRates.
  std::optional<Rate> own_trunk_rate;  // that this node's uplink can bear, if the stream sets out from here
  std::optional<Rate> bearable;        // by this node as a viewer
  std::vector<RateReport> reports;     // this and the next are as in Subscribe
  std::optional<Rate> typical_rate;
  float viewers_strain = 0;  // as in Subscribe
  uint8_t slowed_by = 0;     // as in Feed
  CopyCount copies;
  SpokenCount spoken;

  // Kept up to date by the relay layer.
  Instant first_symbol_at = kNever;
  Instant pushed_at = kLongAgo;  // when a symbol last came unasked
  FrameNumber next_frame = 0;    // after the newest that is done
  Instant done_at = kLongAgo;    // when that one was
  Duration newest_age{};         // and how old
  Duration frame_interval = 33ms;
  Duration age{};          // of a typical frame when it is complete here
  float loss_weight = 1;   // of this node as a viewer
  Duration uncertainty{};  // of the source's clock, which comes off the deadline
  Duration overdue{};      // the age past which a symbol is more likely lost than slow
  Duration first_ask{};    // this and the next are as in Subscribe
  Duration last_ask{};
  Rate rate;  // of the stream, headers included

  // Those that others depend on take every layer.
  uint8_t layers_needed() const {
    if (!subscribers.empty()) return kAllLayers;
    uint8_t most = watched || lan_subscribers.empty() ? layers : 0;
    for (const LanSubscriber& s : lan_subscribers) most = std::max(most, s.layers);
    return most;
  }
  // By this node's user, or by another on its site.
  bool wanted() const { return watched || !lan_subscribers.empty(); }
  bool passed_on() const { return !subscribers.empty() || !lan_subscribers.empty(); }
  std::optional<Peer> sole_subscriber() const {
    if (subscribers.size() + lan_subscribers.size() != 1) return std::nullopt;
    return subscribers.empty() ? lan_subscribers.front().peer : subscribers.front().peer;
  }
  // What it would take at its ceiling. A route that fits only while the camera is cut would end the cut.
  Rate full_rate() const { return rate + std::max(range.max - following, Rate{}); }
  // What serving every subscriber directly would take.
  Rate demand() const { return rate * static_cast<double>(subscribers.size()); }
  bool source_stalls() const { return upstream && upstream->feed.source_stalls; }
  bool own() const { return !source; }
  bool on_trunk() const { return upstream && upstream->trunk; }

  // The upstream that frames are coming from at present.
  const Upstream* feeding() const {
    if (upstream && upstream->live()) return &*upstream;
    return previous && previous->live() ? &*previous : nullptr;
  }

  bool takes_from(Peer peer) const {
    return (upstream && upstream->peer == peer) || (previous && previous->peer == peer);
  }

  const Subscriber* subscriber(Peer peer) const {
    const auto found = std::ranges::find(subscribers, peer, &Subscriber::peer);
    return found == subscribers.end() ? nullptr : &*found;
  }

  bool feeds_trunks() const {
    return std::ranges::any_of(subscribers, [](const Subscriber& s) { return s.terms.trunk; });
  }
  // Whether this node passes the stream to a part of the meeting that is cut off from its source.
  bool bridges_to(const Subscriber& s) const { return s.terms.cut_off && !own() && !cut_off; }
  bool bridged_here() const {
    return std::ranges::any_of(subscribers, [&](const Subscriber& s) { return bridges_to(s); });
  }
  bool feeds_receivers() const {
    return std::ranges::any_of(subscribers, [](const Subscriber& s) { return !s.terms.trunk; });
  }

  uint16_t dependents() const {
    size_t count = wanted();
    for (const Subscriber& s : subscribers) count += s.terms.dependents;
    return static_cast<uint16_t>(std::min<size_t>(count, UINT16_MAX));
  }

  // Of its dependents together.
  double total_loss_weight() const {
    double total = wanted() ? loss_weight * static_cast<double>(1 + guests) : 0;
    for (const Subscriber& s : subscribers) total += s.total_loss_weight();
    return total;
  }
};

}  // namespace tidemesh
