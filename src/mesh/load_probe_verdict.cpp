// What a LoadProbe makes of the timings that came.

#include <algorithm>
#include <utility>

#include "mesh/load_probe.h"

namespace tidemesh {
namespace {

constexpr int kJitterAllowance = 9;  // times its mean change, over the number of timings
// In tolerances: a rise that calls for a lighter load, and what that one is meant to show of a standing
// queue.
constexpr int kPlainRise = 8;
constexpr int kLighterRise = 4;
// Other traffic adds to a rise. Only one of this part of the lead shows the line to be slow, and after a
// smaller one, this share of the load fits any idle line.
constexpr int kSlowLine = 4;
constexpr double kALittleLighter = 0.6;
constexpr double kShareOfLighter = 0.75;  // that must come, allowing for loss
constexpr double kShareOfPeak = 0.8;      // at which datagrams come back to back, allowing for clumps
constexpr double kShareLeftByOverflow = 0.7;
// The call's own traffic moves a standing queue too, and can hide over half of a load's rise. So one of more
// than this part of a telling rise is no pass, even within the tolerance. See journal/freezes.md.
constexpr int kDoubtfulPart = 3;
constexpr Duration kRiseOfBursts = 200us;  // in which a slow sender's timings leave under load
constexpr int kMostFailures = 3;
// A few repeats do for a load of 1 Mbit/s under 2 ms of jitter. More cost frames, and are spread out.
constexpr int kQuickRepeats = 10;
constexpr int kSpacedRepeats = 24;
// They never end, since the charge would then stay for good.
constexpr Duration kRarePause = 20s;
// The least of n timings is above the floor by less than this many mean changes of the jitter, over n.
constexpr int kMostLuck = 18;
constexpr int kTriesToOverrunAgain = 4;
constexpr Duration kPauseAfterStall = 400ms;
// A sender whose uplink is busy raises the delay by up to this. That costs no frame, so pauses grow slowly.
constexpr Duration kHarmlessRise = 5ms;

// From the mean gap between the quickest timings. For even jitter it comes to kJitterAllowance.
Duration tolerance_for(Duration gap) { return LoadTally::kLeastRise + 3 * gap; }

}  // namespace

void LoadProbe::Floor::add(Instant arrived, Duration delay) {
  if (delay < least) std::swap(delay, least);
  for (Duration& each : runners_up) {
    if (delay < each) std::swap(delay, each);
  }
  ++count;
  first_at = std::min(first_at, arrived);
  last_at = arrived;
}

Duration LoadProbe::Floor::gap() const {
  return runners_up.back() == Duration::max() ? kPhase : (runners_up.back() - least) / std::ssize(runners_up);
}

void LoadProbe::plan_next(Instant now, Direction direction, Peer peer, bool crowded_out) {
  Trial& own = trial(direction);
  Tally& tally = tallies_[static_cast<size_t>(direction)];
  // With one phase sharp enough to tell and the others blurred, a stall has spoilt it, and the next may do.
  const auto& [before, loaded, after] = own.floors;
  const Duration telling = telling_rise(now, direction, peer, own.expected);
  const bool could_tell = tolerance_for(std::min({before.gap(), loaded.gap(), after.gap()})) < telling;
  const bool is_spoilt =
      could_tell && tolerance_for((before.gap() + loaded.gap() + after.gap()) / 3) > telling;
  // A peer that was busy with another's probe has cost nothing.
  if (!is_spoilt && (direction == Direction::out || own.origin)) {
    const bool is_harmless = could_tell && costs_frames(direction) && before.count > 0 && loaded.count > 0 &&
                             loaded.least - before.least < kHarmlessRise;
    own.pause = std::min(own.pause + own.pause / (crowded_out || is_harmless ? 3 : 1), kLongestPause);
    tally.tries += own.adds_up;
  }
  const Duration pause = own.adds_up && tally.tries < kQuickRepeats ? kShortestPause
                         : tally.tries < kSpacedRepeats             ? own.pause
                                                                    : kRarePause;
  own.next_at = now + (is_spoilt && costs_frames(direction) ? std::min(pause, kPauseAfterStall) : pause);
}

void LoadProbe::finish(Instant now, Direction direction) {
  Trial& own = trial(direction);
  const Peer peer = *own.peer;
  const Duration tolerance =
      LoadTally::kLeastRise + links_.jitter(peer) * kJitterAllowance / LoadSender::kTimings;
  own.peer.reset();
  const Tally& tally = tallies_[static_cast<size_t>(direction)];
  const bool crowded_out = direction == Direction::in && was_still_draining();
  plan_next(now, direction, peer, crowded_out);

  const auto& [before, loaded, after] = own.floors;
  // A shallow buffer overflows where a deep one would rise.
  if (loaded.count > 0 && loaded.count < kShareLeftByOverflow * std::min(before.count, after.count))
    rose_at_[static_cast<size_t>(direction)] = now;
  // Timings that came all at once were held up by a stall.
  if (std::min(before.count, after.count) < LoadSender::kTimings / 2 || loaded.count < 2 ||
      loaded.last_at - loaded.first_at < kPhase / 2)
    return;
  const Duration rise = loaded.least - (before.least + after.least) / 2;
  const Duration drift = from_ms(links_.most_drift(peer) * to_ms(2 * (kPhase + own.lead)));
  const bool kept_level = std::chrono::abs(after.least - before.least) < tolerance + drift;
  const Duration sure_rise = loaded.least - std::max(before.least, after.least);
  if (sure_rise > kPlainRise * tolerance) rose_at_[static_cast<size_t>(direction)] = now;
  const bool slow = direction == Direction::out && kept_level && is_uplink_slow(peer, tolerance);
  const bool overran_again =
      tally.overran && tally.tries <= kTriesToOverrunAgain && sure_rise > kPlainRise * tolerance;
  const auto lighter = [&] {
    const double share = kLighterRise * to_ms(tolerance) / to_ms(sure_rise);
    const bool filled = sure_rise > own.lead / kSlowLine;
    return Lighter{peer, filled ? std::max(own.expected * share, kLeastRate) : kMostRate * kALittleLighter};
  };
  const Duration telling = telling_rise(now, direction, peer, load_of(direction));
  const bool is_doubtful = telling > tolerance && rise > std::max(telling / kDoubtfulPart, kRiseOfBursts);
  // Stalls swell a link's jitter and only ever add delay, but leave the floors between them sharp. So the
  // phase under load and the lower of the others can tell by themselves. See
  // journal/probes-between-stalls.md.
  const Floor& lower = before.least < after.least ? before : after;
  const Duration of_floors = tolerance_for((lower.gap() + loaded.gap()) / 2);
  const Duration over_lower = loaded.least - lower.least;
  const bool floors_pass =
      of_floors < telling && -of_floors < over_lower && over_lower <= telling / kDoubtfulPart;
  const bool passed = (floors_pass || (kept_level && !is_doubtful && std::chrono::abs(rise) < tolerance)) &&
                      loaded.count >= LoadSender::kTimings / 2;
  const bool rose = sure_rise > (of_floors < telling ? std::min(of_floors, tolerance) : tolerance);
  const Duration passed_within = floors_pass ? std::min(of_floors, tolerance) : tolerance;
  const bool tells_alone = passed && telling > passed_within;
  if (own.adds_up && overran_again) {
    conclude_overrun(now, direction, lighter());
  } else if (own.adds_up && slow) {
    conclude(now, direction, would_show_on_slow_uplink(tolerance) && vouch(now, direction, peer));
  } else if (own.adds_up && !tells_alone) {
    own.failures = std::min(own.failures + (rose && !crowded_out), kMostFailures);
    if (kept_level && loaded.count >= LoadSender::kTimings / 2 && !crowded_out)
      add_up(now, direction, peer, rise, tolerance);
  } else if (!own.lighter && !own.is_share_of_line && sure_rise > kPlainRise * tolerance) {
    own.lighter = lighter();
    own.next_at = now + kShortestPause;
  } else if (rose) {
    if (!crowded_out) {
      count_failure(direction);
      for (const Peer colleague : links_.on_site())
        links_.send(colleague, Probed{.direction = direction, .failed = true});
    }
    if (own.lighter && own.lighter->lighten(sure_rise, tolerance)) {
      own.pause = kShortestPause;
      own.next_at = now + kShortestPause;
    }
  } else if (passed) {
    count_pass(now, direction, peer, passed_within, slow);
  }
}

// Until the last timing under load, this node's own datagrams came as fast as they ever do. So they may have
// been the queue, and a rise says nothing of another's. Beside a transfer they slow down as the load ends.
bool LoadProbe::was_still_draining() const {
  const auto& [first, last] = trials_[static_cast<size_t>(Direction::in)].tail;
  return last.at > first.at &&
         Rate::of(static_cast<double>(last.bytes_so_far - first.bytes_so_far), last.at - first.at) >
             links_.last_mile().inflow().shown() * kShareOfPeak;
}

// A datagram of the load took plainly longer than a small one. On so slow a line, a light load is enough.
// The same says nothing of a downlink: a peer that can send only a light load has a slow uplink itself.
bool LoadProbe::is_uplink_slow(Peer peer, Duration tolerance) {
  const Trial& own = trial(Direction::out);
  if (own.padding_floor.count == 0) return false;
  padding_lag_.least = std::min(padding_lag_.least, own.padding_floor.least - own.floors[Load::loaded].least);
  padding_lag_.count += own.padding_floor.count;
  return padding_lag_.least > tolerance + links_.jitter(peer) * kMostLuck / std::max(padding_lag_.count, 6);
}

// By the line's rate as the padding's lag has it. A node that starts behind an upload sends far less than
// that.
bool LoadProbe::would_show_on_slow_uplink(Duration tolerance) {
  const double share = trial(Direction::out).expected / Rate::of(Load::kPaddingBytes, padding_lag_.least);
  return share * to_ms(kShortTransfer) > kLighterRise * to_ms(tolerance);
}

Rate LoadProbe::load_of(Direction direction) {
  const Trial& own = trial(direction);
  return direction == Direction::out
             ? own.expected
             : Rate::of(static_cast<double>(own.paddings * LoadSender::kPaddingPacketBytes),
                        LoadSender::load_length(own.lead));
}

// A line that its media nearly fill is overrun by the lighter load too. One burst can fake that, so it takes
// two.
bool LoadProbe::Lighter::lighten(Duration rise, Duration tolerance) {
  const Duration lesser = std::min(rise, std::exchange(last_rise, rise));
  // One will do for a step so small that a standing queue would still rise by several tolerances.
  if (lesser <= kPlainRise * tolerance && rise > kPlainRise * tolerance &&
      rate >= kMostRate * kALittleLighter) {
    *this = {.peer = peer, .rate = rate * (1.0 * kLighterRise / kPlainRise), .last_rise = rise};
    return true;
  }
  if (lesser <= kPlainRise * tolerance || rate <= kLeastRate) return false;
  *this = {peer, std::max(rate * (kLighterRise * to_ms(tolerance) / to_ms(lesser)), kLeastRate)};
  return true;
}

// The tally is decisive once it would pass without any one peer's part in it, and goes on until then.
void LoadProbe::add_up(Instant now, Direction direction, Peer peer, Duration rise, Duration tolerance) {
  Tally& tally = tallies_[static_cast<size_t>(direction)];
  const Rate load = std::min(load_of(direction), trial(direction).expected);
  tally.rises.add(peer, rise, tolerance, telling_rise(now, direction, peer, load));
  // The lead goes by the round trips as they are now. The lowest ever may be from before the queue.
  if (!tally.rises.shows_no_queue() || !tally.rises.rules_out(trial(direction).lead - kPhase)) return;
  if (is_only_peer(peer) || tally.rises.is_decisive()) return conclude(now, direction, true);
  if (!links_.last_mile().hidden_queue().passed_inconclusively(direction)) return;
  Tally so_far = tally;
  conclude(now, direction, false);
  tally = std::move(so_far);
}

void LoadProbe::conclude(Instant now, Direction direction, bool decisive) {
  const Probed probed{.direction = direction, .load = trial(direction).expected, .conclusive = true};
  for (const Peer colleague : links_.on_site()) links_.send(colleague, probed);
  take_result(now, probed, trial(direction).nearest_rtt, decisive);
}

// A standing queue rises under the full load too, so all rests on the peer whose lighter load passed. The one
// who has just overrun the line is to try a lighter load as well.
void LoadProbe::conclude_overrun(Instant now, Direction direction, Lighter lighter) {
  const auto i = static_cast<size_t>(direction);
  const Peer first = *tallies_[i].overran;
  const bool decisive = is_only_peer(first);
  conclude(now, direction, decisive);
  if (decisive) return;
  vouchers_[i] = {first, now, true};
  if (lighter.peer != first && wants_second_opinion(now, direction)) trial(direction).lighter = lighter;
}

void LoadProbe::count_failure(Direction direction) {
  trial(direction).failures = std::min(trial(direction).failures + 1, kMostFailures);
  links_.last_mile().hidden_queue().fail_probe(direction);
}

// A still queue is probed again and again, so one lucky pass must not be enough for it.
void LoadProbe::count_pass(Instant now, Direction direction, Peer peer, Duration tolerance, bool slow) {
  Trial& own = trial(direction);
  const Rate load = load_of(direction);
  if (load <= own.expected * 0.5) return;  // the peer is weaker than it says
  const bool telling = telling_rise(now, direction, peer, load) > tolerance;
  const bool fitted =
      slow || (direction == Direction::in && most_asked_ < kMostRate && load > most_asked_ * 0.5);
  // A downlink that a transfer fills seems short too, and its load is then lighter than the overrun called
  // for.
  const bool overran = own.lighter && load > own.lighter->rate * kShareOfLighter;
  const bool overran_twice =
      voucher(now, direction) && vouchers_[static_cast<size_t>(direction)]->overran_twice;
  const bool convincing =
      telling || (slow ? would_show_on_slow_uplink(tolerance) : overran && (fitted || overran_twice));
  // A second opinion that takes several passes is given by the last of them.
  const bool counts = convincing && (own.failures == 0 || !own.seconds);
  // The passes before it could not tell, and so are no check on its luck.
  const bool is_lone = telling && !own.seconds && !voucher(now, direction);
  const bool decisive = counts && vouch(now, direction, peer);
  if (own.failures > 0 || is_lone) {
    own = {.lighter = own.lighter, .failures = std::max(own.failures - 1, 0), .seconds = own.seconds};
    if (own.lighter) own.lighter = Lighter{own.lighter->peer, own.lighter->rate};
    return;
  }
  if (own.seconds && !decisive) {
    own = {};
    return vouchers_[static_cast<size_t>(direction)].reset();
  }
  const Probed probed{direction, own.lighter && load == own.lighter->rate ? kMostRate : load, telling,
                      telling || fitted || decisive};
  for (const Peer colleague : links_.on_site()) links_.send(colleague, probed);
  take_result(now, probed, own.nearest_rtt, decisive);
  if (overran) tallies_[static_cast<size_t>(direction)].overran = peer;
}

void LoadProbe::take_result(Instant now, const Probed& probed, Duration nearest_rtt, bool decisive) {
  const bool had_room = has_risen_lately(now, probed.direction);
  links_.last_mile().hidden_queue().set_probe(
      probed.direction, {now, nearest_rtt, probed.telling, probed.conclusive, decisive, had_room});
  if (probed.direction == Direction::out) passed_out_ = probed.load;
  if (probed.direction == Direction::out && probed.conclusive) padding_lag_ = {};
  trial(probed.direction) = {};
  if (decisive) vouchers_[static_cast<size_t>(probed.direction)].reset();
  tallies_[static_cast<size_t>(probed.direction)] = {};
}

}  // namespace tidemesh
