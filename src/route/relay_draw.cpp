#include "route/relay_draw.h"

#include <cmath>

namespace tidemesh {
namespace {

// A subscriber's patience is this share of its slack.
constexpr double kPatienceShare = 0.25;
constexpr double kLeastPatienceMs = 6;
// With 16, short regions sent their oldest streams through relays next door, and missed a quarter more.
constexpr double kMostPatienceMs = 8;
// A relay that needs the symbol itself costs no extra copy.
constexpr double kWastedCopyInPatiences = 4;
constexpr double kReuseInPatiences = 4;
// These only keep a weight finite, and above zero.
constexpr double kLeastHandicap = -50;
constexpr double kMostHandicap = 500;

// Delay that makes a frame late weighs far more. Without this, a phone's second symbol went to a relay 40 ms
// out of the way, only to avoid the first one's.
constexpr double kLatePatienceMs = 2;
constexpr Duration kLateMargin = 14ms;
// Looking after more subscribers than these would only cost time.
constexpr Duration kPressedBelow = 70ms;
constexpr size_t kMostPressed = 4;

// Beyond the direct path, for a copy half-way down a group.
double added_delay_ms(Instant now, const Relay& relay, const Subscriber& subscriber, size_t group_bytes) {
  const Duration wait = relay.wait(now) + relay.offer.capacity.time_for(static_cast<double>(group_bytes) / 2);
  return *relay.path_ms(subscriber.peer) + to_ms(wait - subscriber.hop);
}

}  // namespace

Relay* RelayDraw::draw(Instant now, const Request& request) {
  if (!context_.tuning.striped) return same_every_time(request);
  find_the_pressed(request);
  for (const Relay& relay : pool_.relays()) relay.expect_to_serve(request.group.front()->peer);
  Relay* drawn = nullptr;
  double total = 0;
  for (Relay& relay : pool_.relays()) {
    if (!can_serve(relay, request)) continue;
    double handicap = context_.tuning.delay_aware ? delay_handicap(now, relay, request) : 0;
    if (contains(request.used, relay.peer)) handicap += kReuseInPatiences;
    const bool needs_it =
        index(relay.peer) < request.addressees.size() && request.addressees[index(relay.peer)];
    if (!needs_it) handicap += kWastedCopyInPatiences;
    const double weight = relay.weight * std::exp(-std::clamp(handicap, kLeastHandicap, kMostHandicap));
    total += weight;
    if (context_.random.unit() * total <= weight) drawn = &relay;
  }
  return drawn;
}

// Reports of queues are a tenth of a second old. Chasing differences smaller than the queues themselves
// would only herd every distributor onto the same relay.
double RelayDraw::patience_ms(const Subscriber& subscriber, Duration lateness) const {
  const double by_slack =
      std::clamp(to_ms(subscriber.slack - lateness) * kPatienceShare, kLeastPatienceMs, kMostPatienceMs);
  return by_slack + to_ms(pool_.queue());
}

bool RelayDraw::can_serve(const Relay& relay, const Request& request) {
  return relay.weight != 0 && relay.path_ms(request.group.front()->peer) &&
         !contains(request.taken, relay.peer);
}

// Those for whom every relay is too slow have no say.
void RelayDraw::find_the_pressed(const Request& request) {
  pressed_.clear();
  for (const Subscriber* subscriber : request.group) {
    const Duration spare = subscriber->leeway() - subscriber->detour;
    if (spare > Duration{} && spare - request.lateness < kPressedBelow) pressed_.push_back(subscriber);
    if (pressed_.size() == kMostPressed) return;
  }
}

double RelayDraw::delay_handicap(Instant now, const Relay& relay, const Request& request) const {
  double late_ms = 0;
  for (const Subscriber* subscriber : pressed_) {
    if (!relay.path_ms(subscriber->peer)) continue;
    const double spare_ms = to_ms(subscriber->leeway() - request.lateness - kLateMargin);
    late_ms = std::max(late_ms, added_delay_ms(now, relay, *subscriber, request.group_bytes) - spare_ms);
  }
  const Subscriber& lead = *request.group.front();
  return added_delay_ms(now, relay, lead, request.group_bytes) / patience_ms(lead, request.lateness) +
         late_ms / (kLatePatienceMs + to_ms(pool_.queue()));
}

// One tree for each stream, to measure striping against.
Relay* RelayDraw::same_every_time(const Request& request) const {
  Relay* drawn = nullptr;
  double best = 0;
  for (Relay& relay : pool_.relays()) {
    if (!can_serve(relay, request)) continue;
    const uint64_t pair = uint64_t{static_cast<uint32_t>(request.stream)} << 16 | index(relay.peer);
    const double score = relay.offer.capacity.kbps() / -std::log(to_unit(scramble(pair)));
    if (score <= best) continue;
    best = score;
    drawn = &relay;
  }
  return drawn;
}

}  // namespace tidemesh
