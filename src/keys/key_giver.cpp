#include "keys/key_giver.h"

#include "route/stream_route.h"

namespace tidemesh {
namespace {

constexpr Duration kHurryFor = 1500ms;
// A gateway may be a round trip of 250 ms away, so its key is repeated without waiting for the receipt.
constexpr Duration kRepeatAfter = 60ms;
constexpr Duration kLongestRepeat = 150ms;
// For a frame to the same viewer, whose datagram it can share.
constexpr Duration kWaitForCompany = 15ms;
// Every source changes its key at once, and control records go ahead of frames.
constexpr double kShareOfUplink = 0.2;
constexpr Duration kBurst = 20ms;
constexpr Rate kLeastPace = Rate::from_kbps(100);
constexpr size_t kHeaderBytes = 50;

}  // namespace

const KeyRing::Source* KeyGiver::source_of(RunTag run) const {
  const Member* source = context_.mesh.participant(run);
  return source != nullptr ? ring_.find(source->id, run) : nullptr;
}

bool KeyGiver::subscribes(const Taker& taker) const {
  return std::ranges::any_of(kTracks, [&](Track track) {
    const StreamRoute* route = delivery_.route_of(stream_of(taker.first, track));
    return route != nullptr && (route->subscriber(taker.second) != nullptr ||
                                contains(route->lan_subscribers, taker.second, &LanSubscriber::peer));
  });
}

bool KeyGiver::has_subscribers(RunTag run) const {
  return std::ranges::any_of(kTracks, [&](Track track) {
    const StreamRoute* route = delivery_.route_of(stream_of(run, track));
    return route != nullptr && (route->passed_on() || route->guests > 0);
  });
}

size_t KeyGiver::give(Instant now, const Taker& taker, KeyNumber after, Duration may_wait) {
  const auto [run, to] = taker;
  const KeyRing::Source* source = source_of(run);
  if (source == nullptr) return 0;
  GivenKeys given;
  for (const MediaKey* key : source->checked_after(after)) {
    if (!is_closed(key->audience)) given.keys.push_back(*key);
  }
  if (given.keys.empty() || meeting_.standing(context_.mesh.member(to).id) != meeting::Standing::admitted)
    return 0;
  const Bytes record = encode(given);
  context_.uplink.send_control(now, to, record, may_wait);
  return record.size();
}

void KeyGiver::remind(Instant now, Peer to, RunTag run, Duration may_wait) {
  const KeyRing::Source* source = source_of(run);
  if (source == nullptr) return;
  const auto known = takers_.find({run, to});
  const KeyNumber has = known != takers_.end() ? known->second.has : 0;
  if (has < source->checked && subscribes({run, to})) give(now, {run, to}, has, may_wait);
}

std::map<Peer, bool> KeyGiver::subscribers_of(RunTag run) const {
  std::map<Peer, bool> subscribers;
  for (const Track track : kTracks) {
    const StreamRoute* route = delivery_.route_of(stream_of(run, track));
    if (route == nullptr) continue;
    for (const Subscriber& each : route->subscribers)
      subscribers[each.peer] |= each.terms.trunk || each.terms.dependents > 1;
    for (const LanSubscriber& each : route->lan_subscribers) subscribers.emplace(each.peer, false);
  }
  return subscribers;
}

void KeyGiver::spread(Instant now, RunTag run) {
  for (const auto& [peer, is_gateway] : subscribers_of(run))
    hurry(now, {run, peer}, is_gateway ? for_gateways_ : for_viewers_);
  handle_timeout(now);
}

void KeyGiver::warn(Instant now, const KeyWithheld& key) {
  const KeyRing::Source* source = source_of(key.run);
  if (source == nullptr || source->checked >= key.number) return;
  const Bytes record = encode(key);
  for (const auto& [peer, is_gateway] : subscribers_of(key.run))
    context_.uplink.send_control(now, peer, record, kWaitForCompany);
}

void KeyGiver::hurry(Instant now, const Taker& taker, Queue& queue) {
  Progress& progress = takers_[taker];
  progress.hurry_until = now + kHurryFor;
  if (!std::exchange(progress.is_queued, true)) queue.emplace(now, taker);
}

void KeyGiver::handle_timeout(Instant now) {
  work_off(now, for_gateways_);
  work_off(now, for_viewers_);
  while (!warnings_.empty() && warnings_.begin()->first <= now)
    warn(now, warnings_.extract(warnings_.begin()).mapped());
}

void KeyGiver::work_off(Instant now, Queue& queue) {
  const bool is_urgent = &queue == &for_gateways_;
  while (!queue.empty() && queue.begin()->first <= now && pace_.has(now)) {
    const Taker taker = queue.extract(queue.begin()).mapped();
    Progress& progress = takers_.at(taker);
    const size_t bytes =
        now < progress.hurry_until ? give(now, taker, progress.has, is_urgent ? 0ms : kWaitForCompany) : 0;
    progress.is_queued = bytes > 0;
    if (bytes == 0) continue;
    const Rate pace = std::max(context_.uplink.capacity() * kShareOfUplink, kLeastPace);
    pace_.spend(now, pace.time_for(static_cast<double>(bytes + kHeaderBytes)), kBurst);
    const Duration answer = is_urgent ? 0ms : context_.mesh.link(taker.second).rtt;
    queue.emplace(now + std::min(answer + kRepeatAfter, kLongestRepeat), taker);
  }
}

Instant KeyGiver::next_wake() const {
  Instant due = kNever;
  for (const Queue* queue : {&for_gateways_, &for_viewers_}) {
    if (!queue->empty()) due = std::min(due, queue->begin()->first);
  }
  return std::min(std::max(due, pace_.next()), warnings_.empty() ? kNever : warnings_.begin()->first);
}

// One that lacks orders is given the key again, so that it says so again if they are lost.
void KeyGiver::handle(Instant now, Peer from, const KeyReceipt& receipt) {
  const KeyRing::Source* source = source_of(receipt.run);
  if (source == nullptr || !subscribes({receipt.run, from})) return;
  for (const meeting::EntryId name : receipt.lacking) meeting_.send_order(now, from, name);
  if (!receipt.lacking.empty()) return;
  KeyNumber& has = takers_[{receipt.run, from}].has;
  has = std::max(has, std::min(receipt.number, source->checked));
}

void KeyGiver::handle(Instant now, Peer from, const KeyWant& want) {
  give(now, {want.run, from}, want.number - 1, 0ms);
}

void KeyGiver::tidy() {
  std::erase_if(takers_, [&](const auto& each) { return !each.second.is_queued && !subscribes(each.first); });
}

void KeyGiver::forget(Peer peer) {
  std::erase_if(takers_, [&](const auto& each) { return each.first.second == peer; });
  for (Queue* queue : {&for_gateways_, &for_viewers_})
    std::erase_if(*queue, [&](const auto& each) { return each.second.second == peer; });
}

}  // namespace tidemesh
