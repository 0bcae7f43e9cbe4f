#include "sim/guest_hosts.h"

#include "base/algorithms.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kSilence = 500ms;
constexpr int kSilentPings = 3;
constexpr Duration kDeadAfter = 5s;
constexpr size_t kStandbyTicks = 2;
constexpr size_t kSlowTicks = 10;
constexpr size_t kDoorsTicks = 30;
constexpr size_t kLines = 6;
constexpr Duration kCompareFor = 1200ms;
constexpr Duration kDialAgainAfter = 5s;
constexpr size_t kEnoughRefusals = 18;
constexpr Duration kOverbookedFor = 10s;
constexpr Duration kRttForEachTry = 1ms;
constexpr Duration kWorthMoving = 10ms;
constexpr double kStrandedBelow = 0.7;
constexpr int kTriesWhenCutOff = 12;

bool has_room(const GuestLine* line) { return line->cost() != GuestLine::kNoRoom; }

}  // namespace

GuestHosts::GuestHosts(PeerConnections& connections, const Invitation& invitation, uint64_t seed)
    : connections_(connections), invitation_(invitation), random_(seed) {
  for (const Address& door : invitation.doors) doors_.push_back({door});
}

bool GuestHosts::tick(Instant now) {
  review(now);
  std::vector<GuestLine*> answering = others();
  GuestLine* best = !answering.empty() && has_room(answering.front()) ? answering.front() : nullptr;
  const std::optional<GuestLine*> next = host_ ? watch(now, best) : choose(now, best);
  if (next) {
    if (host_) host_->closed = true;
    host_ = *next;
    refusals_.clear();
    refused_ = host_is_cut_off_ = false;
    tries_left_ = host_ && host_->company.lacking ? kTriesWhenCutOff : 0;
  }
  answering = others();
  for (size_t place = 0; place < answering.size(); ++place)
    answering[place]->closed = place >= (host_ || !has_room(answering[place]) ? 1 : 2);
  dial_more(now);
  ++ticks_;
  for (GuestLine& line : lines_) {
    if (&line == host_ || !line.answers() || ticks_ % kStandbyTicks == 0)
      line.ping(now, host_ ? host_->need : Rate{});
  }
  return next.has_value();
}

std::vector<GuestLine*> GuestHosts::others() {
  std::vector<GuestLine*> found;
  for (GuestLine& line : lines_) {
    if (&line != host_ && line.answers() && line.unanswered < kSilentPings) found.push_back(&line);
  }
  std::ranges::stable_sort(found, {}, [&](const GuestLine* line) {
    return std::pair{!will_do(line), line->cost()};
  });
  return found;
}

bool GuestHosts::is_stranded(const GuestLine& line) const {
  return line.company.lacking && line.company.reached < kStrandedBelow * most_reached_;
}

bool GuestHosts::will_do(const GuestLine* line) const { return has_room(line) && !is_stranded(*line); }

void GuestHosts::review(Instant now) {
  for (GuestLine& line : lines_) {
    line.closed |= now - line.heard_at > kDeadAfter && (!line.greeting || line.unanswered >= kSilentPings);
    Known& known = *std::ranges::find(doors_, line.door, &Known::address);
    known.cost = line.unanswered < kSilentPings ? line.cost() : GuestLine::kNoRoom;
    if (!known.via.empty() && !line.is_reached() && now - line.dialled_at > 800ms)
      line.closed = true, ++nats_missed_;
    if (!line.answers()) continue;
    has_passed_a_nat_ |= !known.via.empty();
    known.rtt = line.rtt();
    if (!has_room(&line)) refusals_.insert(line.greeting->host_run);
    for (const guest::Door& door : std::exchange(line.greeting->doors, {})) {
      if (!contains(doors_, door.addresses.front(), &Known::address))
        doors_.push_back({door.addresses.front(), door.run, line.cost(), kLongAgo, {}, door.via});
    }
  }
  lines_.remove_if([&](const GuestLine& line) { return line.closed && &line != host_; });

  const bool cut_off = host_ && host_->company.cut_off;
  if (!std::exchange(host_is_cut_off_, cut_off) && cut_off) tries_left_ = kTriesWhenCutOff;
  most_reached_ = host_ ? host_->company.reached : 0;
  for (const GuestLine& line : lines_) {
    if (has_room(&line) && line.unanswered < kSilentPings)
      most_reached_ = std::max(most_reached_, line.company.reached);
  }
}

std::optional<GuestLine*> GuestHosts::choose(Instant now, GuestLine* best) {
  if (others().empty()) return std::nullopt;
  compare_until_ = std::min(compare_until_, now + kCompareFor);
  const bool done =
      std::ranges::all_of(
          lines_,
          [&](const GuestLine& line) { return line.answers() || now - line.dialled_at > kCompareFor; }) &&
      std::ranges::all_of(doors_,
                          [&](const Known& door) { return door.dialled_at != kLongAgo || is_in_use(door); });
  if (best && (done || now >= compare_until_)) return best;
  refused_ |= !best && (done || refusals_.size() >= kEnoughRefusals);
  return std::nullopt;
}

std::optional<GuestLine*> GuestHosts::watch(Instant now, GuestLine* standby) {
  const bool silent = host_->unanswered >= kSilentPings && now - host_->heard_at > kSilence;
  const bool replaced = standby && silent && standby->heard_at - host_->heard_at > kSilence / 2;
  const bool overbooked = standby && !has_room(host_) && random_.chance(to_ms(kTick) / to_ms(kOverbookedFor));
  const bool nearer = standby && will_do(standby) && standby->cost() < host_->cost() &&
                      standby->rtt() + kWorthMoving < host_->rtt();
  const bool lost =
      host_->closed || replaced || overbooked || (standby && will_do(standby) && is_stranded(*host_));
  if (lost) dialled_ = 0;
  return lost || nearer ? std::optional{standby} : std::nullopt;
}

bool GuestHosts::is_in_use(const Known& door) const {
  return std::ranges::any_of(lines_, [&](const GuestLine& line) {
    return line.door == door.address || (line.greeting && line.greeting->host_run == door.run);
  });
}

void GuestHosts::dial_more(Instant now) {
  const bool has_standby =
      host_ && tries_left_ == 0 &&
      std::ranges::any_of(others(), [&](const GuestLine* line) { return will_do(line); });
  const bool far = host_ && dialled_ * kRttForEachTry < host_->rtt();
  for (GuestLine& line : lines_) {
    if (!has_standby && ticks_ % kDoorsTicks == 0 && line.answers()) line.greet(is_open_only());
  }
  const auto may_be_nearer = [&](const Known& door) {
    return door.rtt ? *door.rtt + kWorthMoving < host_->rtt() : far;
  };
  std::vector<Known*> doors;
  for (Known& door : doors_) {
    if (is_open_only() && !door.via.empty()) continue;
    if (now - door.dialled_at > kDialAgainAfter && !is_in_use(door) && (!has_standby || may_be_nearer(door)))
      doors.push_back(&door);
  }
  std::ranges::stable_sort(doors, [&](const Known* a, const Known* b) {
    return host_ && !has_standby ? std::tie(a->cost, a->dialled_at) < std::tie(b->cost, b->dialled_at)
                                 : std::tie(a->dialled_at, a->cost) < std::tie(b->dialled_at, b->cost);
  });
  const bool hurry = far || tries_left_ > 0 || (!host_ && !refused_);
  doors.resize(
      std::min(doors.size(), hurry ? kLines : ticks_ % (has_standby ? kDoorsTicks : kSlowTicks) == 0));
  for (Known* door : doors) {
    if (lines_.size() >= kLines) break;
    door->dialled_at = now;
    ++dialled_;
    tries_left_ = std::max(tries_left_ - 1, 0);
    lines_
        .emplace_back(invitation_.secret, invitation_.deadline,
                      guest::Door{door->run.value_or(RunTag{}), {door->address}, door->via}, connections_,
                      now)
        .open_only = is_open_only();
  }
}

}  // namespace tidemesh::lab
