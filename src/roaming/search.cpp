#include <algorithm>
#include <cmath>
#include <tuple>

#include "roaming/choice.h"

// Whom to dial.
namespace tidemesh::roaming {
namespace {

constexpr size_t kMostLines = 6;
constexpr size_t kLinesForReferrals = 2;
constexpr size_t kMostDoors = 200;
constexpr Duration kDialAgainAfter = 5s;
constexpr Duration kRedialAfter = 1s;  // for a guest that has lost its host
constexpr Duration kDoorAnswersIn = 700ms;
constexpr double kUselessAbove = 0.6;  // of the deadline, for a host's round trip
constexpr size_t kSlowRounds = 10;
constexpr size_t kDoorsRounds = 30;
// A greeting also says through whom its own node is reached now, which a restart needs.
constexpr size_t kRefreshRounds = 300;
// A host refers its guests to better ones. In case it does not, one whose host is further than this tries a
// new door for each further millisecond, and again and again those that were nearer, but full or dear.
constexpr Duration kFar = 60ms;
constexpr Duration kRttForEachTry = 1ms;
// Beyond the host's round trip, with a usual price of 20 ms.
constexpr Duration kStandbyWithin = 35ms;
constexpr int kTriesForANearStandby = 5;  // one a second
// In a meeting that no standby could save, the search slows from a try a second to one a minute.
constexpr Duration kOverbookedAbove = 20ms;
constexpr double kTriesSlowBy = 1.5;
constexpr int kMostSlowings = 10;
// A guest goes back to a door of the link this often, and less often in proportion beyond so many members.
constexpr size_t kVisitRounds = 200;
constexpr size_t kMembersForVisits = 250;
constexpr size_t kMostVisitRounds = 1200;
constexpr Duration kVisitAgainAfter = 10s;

}  // namespace

void Choice::dial_more(Instant now) {
  const std::vector<Line*> answering = others();
  const auto stands_by = [&](const Line* line) {
    return will_do(*line) && line->trust != Reading::Trust::distrusted;
  };
  const auto is_apart = [&](const Line* line) { return stands_by(line) && !is_beside_host(line->network); };
  const auto may_be_apart = [&](const Known& door) {
    return !is_beside_host(door.network) && !is_out_of_reach(door) &&
           (door.dialled_at == kLongAgo || door.cost != kNoRoom);
  };
  const auto is_spare = [&](const Known& door) {
    return door.has_had_room() && !is_in_use(door) && !is_out_of_reach(door);
  };
  // All its viewers would wait while a guest who sends looked for a third node.
  const int standbys_wanted = situation_.is_sending && std::ranges::any_of(doors_.all(), is_spare) ? 2 : 1;
  // Far cameras would come too late by a far one, and the link's doors would be everybody's standbys.
  const auto is_near = [&](const Line* line) {
    return stands_by(line) && line->least_rtt + *line->price < host_->least_rtt + kStandbyWithin;
  };
  const auto is_overbooked = [](const Line* line) { return line->standby_price > kOverbookedAbove; };
  const bool looks_further = !situation_.is_thin && now >= overbooked_try_at_ && !answering.empty() &&
                             std::ranges::all_of(answering, is_overbooked);
  const bool has_standby =
      host_ && tries_left_ == 0 && !looks_further &&
      (standbys_tried_ >= kTriesForANearStandby || situation_.is_thin ||
       std::ranges::any_of(answering, is_near)) &&
      std::ranges::count_if(answering, stands_by) >= standbys_wanted &&
      (std::ranges::any_of(answering, is_apart) || std::ranges::none_of(doors_.all(), may_be_apart));
  if (rounds_ % (has_standby || (situation_.is_thin && host_) ? kRefreshRounds : kDoorsRounds) == 0) {
    for (const Line& line : lines_) {
      if (line.is_alive()) order(Kind::greet, line);
    }
  }
  if (situation_.is_thin && has_standby) {
    standbys_tried_ = 0;
    return;
  }
  // Dials of doors that have gone must not keep a guest from a better one, nor far ones if it plays nothing.
  const bool is_useless = has_live_host() && host_->least_rtt > deadline_ * kUselessAbove;
  const auto is_unanswered = [&](const Line& line) {
    const Reading::Stage latest = is_useless ? Reading::Stage::reached : Reading::Stage::dialling;
    return (!situation_.is_thin || !has_live_host()) && line.stage <= latest &&
           now > line.dialled_at + kDoorAnswersIn;
  };
  const auto has_place = [&](size_t more = 0) {
    const auto unanswered = std::min<size_t>(std::ranges::count_if(lines_, is_unanswered), kMostLines);
    return lines_.size() - std::ranges::count_if(lines_, &Line::is_closed) - unanswered < kMostLines + more &&
           may_dial(now);
  };
  for (Known& door : doors_.all()) {
    if (now < door.referred_at + kReferralLasts && now > door.dialled_at + kReferralLasts &&
        has_place(kLinesForReferrals) && !is_in_use(door) && !is_out_of_reach(door))
      dial(now, door);
  }
  // Only those with no host or a far one hurry, so that in a full meeting the search costs the nodes little.
  const bool is_far = host_ && !situation_.is_thin && kFar + dialled_ * kRttForEachTry < host_->rtt;
  const bool hurry = is_far || tries_left_ > 0 || (host_ ? needs_new_lines() : !refused_);
  if (!has_place() || (!hurry && rounds_ % (has_standby ? kDoorsRounds : kSlowRounds) != 0)) return;
  for (Known* door : doors_to_dial(now, has_standby, is_far)) {
    ++dialled_;
    ++standbys_tried_;
    if (looks_further)
      overbooked_try_at_ =
          now + from_seconds(std::pow(kTriesSlowBy, std::min(overbooked_tries_++, kMostSlowings)));
    tries_left_ = std::max(tries_left_ - 1, 0);
    dial(now, *door);
    if (!hurry || !has_place()) break;
  }
}

std::vector<Choice::Known*> Choice::doors_to_dial(Instant now, bool has_standby, bool is_far) {
  std::vector<Known*> doors;
  const bool has_lost_host = host_ ? is_host_silent() : moved_at_ != kLongAgo;
  // Now and then it makes sure that they are out of reach: a few members may have gone together.
  const bool tries_all = !has_standby && rounds_ % kDoorsRounds == 0;
  for (Known& door : doors_.all()) {
    if (now <= door.dialled_at + (has_lost_host && door.has_had_room() ? kRedialAfter : kDialAgainAfter) ||
        is_in_use(door) || (is_out_of_reach(door) && !tries_all))
      continue;
    if (!has_standby || (door.rtt ? std::max(*door.rtt + kWorthMoving, kFar) < host_->rtt : is_far))
      doors.push_back(&door);
  }
  std::ranges::sort(doors, [&](const Known* a, const Known* b) {
    return host_ && !has_standby
               ? std::tie(a->cost, a->dialled_at, a->id) < std::tie(b->cost, b->dialled_at, b->id)
               : std::tie(a->dialled_at, a->cost, a->id) < std::tie(b->dialled_at, b->cost, b->id);
  });
  if (has_lost_host) {
    std::ranges::stable_sort(doors, {},
                             [](const Known* door) { return door->has_had_room() ? door->cost : kNoRoom; });
  }
  // Until it has passed a NAT, every second try is one that cannot fail for that.
  for (size_t place = 0; !doors_.passes_nats() && place < std::min(doors.size(), kMostLines); place += 2) {
    const auto from = doors.begin() + static_cast<ptrdiff_t>(place);
    const auto open = std::ranges::find(from, doors.end(), false, &Known::behind_nat);
    if (open != doors.end()) std::rotate(from, open, open + 1);
  }
  return doors;
}

// Otherwise a host could fill the standby's place with a door of its own, and never be heard of again.
void Choice::visit_links_doors(Instant now) {
  const size_t gap = std::clamp<size_t>(uint64_t{kVisitRounds} * most_reached_ / kMembersForVisits,
                                        kVisitRounds, kMostVisitRounds);
  // On a thin line it waits for a pause in the guest's speech, for a while.
  const bool waits = situation_.is_thin && is_speaking_ && rounds_ < visited_in_round_ + 5 * kMostVisitRounds;
  if (!may_dial(now) || (waits && !situation_.is_anybody_shut_out)) return;
  const bool is_due = host_ && rounds_ >= visited_in_round_ + (situation_.is_thin ? kMostVisitRounds : gap);
  if (is_due) visited_in_round_ = rounds_;
  if (!is_due && !situation_.is_anybody_shut_out) return;
  Known* oldest = nullptr;
  for (Known& door : doors_.all()) {
    if (!door.of_link || now <= door.dialled_at + kVisitAgainAfter || has_line(door)) continue;
    if (situation_.is_anybody_shut_out) {
      dial(now, door);
    } else if (!oldest || door.dialled_at < oldest->dialled_at) {
      oldest = &door;
    }
  }
  if (oldest) dial(now, *oldest);
}

void Choice::forget_old_doors() {
  while (doors_.all().size() > kMostDoors) {
    const auto oldest = std::ranges::find_if(doors_.all(), [&](const Known& door) {
      return !door.of_link && std::ranges::count(lines_, door.id, &Line::door) == 0;
    });
    if (oldest == doors_.all().end()) return;
    commands_.push_back({Kind::forget, oldest->id});
    just_forgotten_.insert(oldest->id);
    doors_.forget(oldest->id);
  }
}

bool Choice::has_line(const Known& door) const {
  return std::ranges::any_of(lines_,
                             [&](const Line& line) { return line.door == door.id && !line.is_closed(); });
}

bool Choice::is_in_use(const Known& door) const {
  return has_line(door) || std::ranges::any_of(lines_, [&](const Line& line) {
           return line.answers() && line.run == door.run;
         });
}

void Choice::dial(Instant now, Known& door) {
  door.dialled_at = last_dial_at_ = now;
  // Open members are too few to spare any from those who can reach no others.
  lines_.emplace_back(door, now + dial_wait()).only_hands_on = door.of_link && !is_open_only();
  order(Kind::dial, lines_.back());
}

}  // namespace tidemesh::roaming
