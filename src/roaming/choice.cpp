#include "roaming/choice.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace tidemesh::roaming {
namespace {

using Stage = Reading::Stage;
using Trust = Reading::Trust;

constexpr Duration kRound = 100ms;
// A page that was itself held up must not blame its host, so one tick counts for no more silence than this.
constexpr Duration kMostSilenceInATick = 50ms;
// The timers of a hidden tab are this far apart, and it reads its lines in between.
constexpr Duration kSlowTimers = 900ms;
constexpr Duration kDeadAfter = 5s;
// Seven until the first pong, and the rest for losses.
constexpr int kTripsInAHandshake = 10;
// A check goes by the introducer, and the browser repeats its own: two far round trips and one loss.
constexpr Duration kNatOpensWithin = 900ms;
// A node that reaches less than this share of what another does is on the wrong side of a cut.
constexpr double kStrandedBelow = 0.7;

}  // namespace

Choice::Choice(Duration deadline, uint64_t seed) : random_(seed) { set_deadline(deadline); }

// A silence that is shorter than the deadline may yet cost no frame.
void Choice::set_deadline(Duration deadline) {
  deadline_ = deadline;
  patience_ = least_patience_ = std::clamp<Duration>(deadline - kTick, 125ms, 500ms);
}

void Choice::learn(DoorId from, std::span<const Door> doors) {
  const Known* teller = doors_.find(from);
  const Duration guess = teller ? teller->rtt.value_or(kNoRoom) : kNoRoom;
  for (const Door& door : doors) {
    if (!just_forgotten_.contains(door.id)) doors_.learn(door, guess);
  }
}

void Choice::refer(DoorId from, std::span<const Door> doors) {
  if (host_ && host_->door != from) return learn(from, doors);
  referred_at_ = ticked_at_;
  for (const Door& door : doors) {
    if (!just_forgotten_.contains(door.id)) doors_.learn(door, {}).referred_at = ticked_at_;
  }
}

void Choice::recall(const Door& door) {
  if (!host_ && others().empty() && !doors_.find(door.id)) doors_.learn(door, kNoRoom);
}

std::vector<Command> Choice::tick(Instant now, std::span<const Reading> readings, Situation situation) {
  situation_ = situation;
  is_speaking_ = situation.is_sending;
  situation_.is_sending &= !situation.is_thin;  // which has no room for a second standby
  just_forgotten_.clear();
  read(now, readings);
  const bool is_round = now >= round_at_ + kRound - kTick / 2;
  if (is_round || (host_ && (host_->is_closed() || is_host_silent()))) {
    compare_company();
    const std::vector<Line*> ranked = candidates();
    const auto roomy = std::ranges::find_if(ranked, &Line::has_room);
    Line* best = roomy == ranked.end() ? nullptr : *roomy;
    if (best && !best->has_defended) order(Kind::summon, *best);
    host_ ? watch(now, best) : choose(now, best);
  }
  see_former_host_off(now);
  restart_silent_lines(now);
  if (is_round) {
    round_at_ = now;
    prune();
    dial_more(now);
    visit_links_doors(now);
    forget_old_doors();
    ++rounds_;
  }
  ping(now, is_round);
  return std::exchange(commands_, {});
}

void Choice::read(Instant now, std::span<const Reading> readings) {
  const Duration passed = now - std::exchange(ticked_at_, now);
  const Duration waited = passed < kSlowTimers ? std::min(passed, kMostSilenceInATick) : patience_ / 2;
  for (Line& line : lines_) {
    const auto reading = std::ranges::find(readings, line.door, &Reading::door);
    if (line.is_closed() || reading == readings.end()) continue;
    if (line.behind_nat && line.stage == Stage::dialling && reading->stage != Stage::dialling &&
        reading->stage != Stage::closed)
      doors_.note_dial_through_nat(true);
    line.update(now, *reading, waited);
    if (line.is_closed()) order(Kind::close, line);
    review(now, line);
  }
  lines_.remove_if([&](const Line& line) { return line.is_closed() && &line != host_ && &line != former_; });
}

void Choice::review(Instant now, Line& line) {
  const Duration age = now - line.dialled_at;
  const bool is_slow = situation_.is_thin;
  if (line.behind_nat && line.stage == Stage::dialling && age > kNatOpensWithin * (is_slow ? 3 : 1)) {
    const bool was_open_only = is_open_only();
    doors_.note_dial_through_nat(false);
    close(line);
    // Or its host would go on referring it to members that it cannot reach.
    for (const Line& other : lines_) {
      if (!was_open_only && is_open_only() && other.is_alive()) order(Kind::greet, other);
    }
  }
  const Duration allowed =
      is_slow && line.stage != Stage::dialling
          ? std::clamp(kTripsInAHandshake * line.dial_took, 2 * kDeadAfter, 4 * kDeadAfter)
          : kDeadAfter * (line.stage == Stage::greeted ? 2 : 1);
  if (line.answers() ? !line.is_alive() && now - line.answered_at > kDeadAfter : age > allowed) close(line);
  // A node that leaves has no room, and then falls silent. It may soon be back at the same door.
  if (line.answers() && !line.is_alive() && !line.has_room() && &line != host_) close(line);
  Known& known = door_of(line);
  known.cost = line.is_alive() ? line.cost_as_standby() : kNoRoom;
  if (!line.answers()) return;
  known.rtt = line.rtt;
  known.distrusted = line.trust == Trust::distrusted;
  if (!line.has_room() && !host_) refusals_.insert(line.run);
  if (line.has_answered) return;
  // Two doors can lead to one node.
  if (std::ranges::any_of(lines_, [&](const Line& other) {
        return other.has_answered && !other.is_closed() && other.key == line.key && other.run == line.run;
      }))
    close(line);
  line.has_answered = true;
}

void Choice::compare_company() {
  const bool cut_off = host_ && host_->cut_off;
  if (!std::exchange(host_is_cut_off_, cut_off) && cut_off) tries_left_ = kTriesWhenCutOff;
  most_reached_ = host_ ? host_->reached : 0;
  for (const Line* line : others()) {
    if (line->is_trusted() && line->has_room()) most_reached_ = std::max(most_reached_, line->reached);
  }
}

// Those that answer and could take the guest in. A line that has had it once cannot: that needs another run.
std::vector<Line*> Choice::others() {
  std::vector<Line*> found;
  for (Line& line : lines_) {
    if (&line != host_ && &line != former_ && line.is_alive()) found.push_back(&line);
  }
  return found;
}

// Those of them that may be trusted, the best first. One on the host's own line would fail with it.
std::vector<Line*> Choice::candidates() {
  std::vector<Line*> found = others();
  std::erase_if(found, [](const Line* line) { return !line->is_trusted(); });
  std::ranges::sort(found, {}, [&](const Line* line) {
    const bool is_standby = host_ && (!is_referred(*line) || !host_->is_alive());
    return std::tuple{-rank(*line), is_standby && is_beside_host(line->network),
                      is_standby ? line->cost_as_standby() : line->cost(), line->door};
  });
  return found;
}

bool Choice::is_referred(const Line& line) { return ticked_at_ < door_of(line).referred_at + kReferralLasts; }

int Choice::rank(const Line& line) const { return will_do(line) ? 2 - (line.trust == Trust::doubted) : 0; }

// It takes the node's own word too, so that no other can draw guests away by boasting.
bool Choice::is_stranded(const Line& line) const {
  return line.lacking && line.reached < kStrandedBelow * most_reached_;
}

// A guest that only watches keeps one other. Any other keeps two that have room, or one to be refused by.
void Choice::prune() {
  std::vector<Line*> kept = candidates();
  // A node that it may move to is not always one that it could fail over to.
  const auto cheapest = std::ranges::min_element(kept, {}, &Line::cost_as_standby);
  const Line* standby = !kept.empty() && kept.front()->standby_price > 0ms ? *cheapest : nullptr;
  kept.resize(std::min<size_t>(
      kept.size(), (!host_ || situation_.is_sending) && kept.size() > 1 && kept[1]->has_room() ? 2 : 1));
  for (Line* line : others()) {
    if (std::ranges::count(kept, line) == 0 && line != standby && !line->is_needed) close(*line);
  }
}

void Choice::close(Line& line) {
  if (std::exchange(line.stage, Stage::closed) != Stage::closed) order(Kind::close, line);
}

}  // namespace tidemesh::roaming
