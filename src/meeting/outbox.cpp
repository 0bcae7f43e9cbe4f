#include "meeting/outbox.h"

#include "base/algorithms.h"
#include "meeting/spreading.h"

namespace tidemesh::meeting {
namespace {

constexpr double kShareOfUplink = 0.04;
constexpr double kHurriedShare = 0.2;  // at 4%, a line of 600 kbit/s took over 2 s to catch up after a cut
// For a backlog of history that has stood for so long on an uplink with no media. A strength is coarse, and
// may be a guess.
constexpr double kIdleShare = 0.4;
constexpr Duration kIdleAfter = 2s;
constexpr Duration kBacklogEndsAfter = 1s;  // a walk pauses for a round trip now and then
constexpr Rate kLeastPace = Rate::from_kbps(16);
constexpr Rate kMostPace = Rate::from_kbps(1000);  // a newcomer's downlink takes this beside its media
// A burst holds the uplink for 4 ms. Even the weakest member can pass an order to all its partners at once.
constexpr Duration kBurst = 100ms;
constexpr double kLeastBurstBytes = 4000;
constexpr Duration kAMoment = 50ms;
// By priority.
constexpr std::array<Duration, 6> kLongestQueue{1s, 1s, 1s, 500ms, 500ms, 1s};
constexpr double kLeastQueueBytes = 8000;
// For each member. Four rolls of the largest meeting; and what it asks for in a few round trips.
constexpr size_t kMostOrdersPassedOn = 2048;
constexpr size_t kMostOrdersFetched = 128;
// By lane: when all are busy, each gets bytes in inverse proportion to this.
constexpr std::array<double, 8> kCostOfAByte{1, 1, 1, 2, 4, 12, 12, 2};
constexpr size_t kHeaderBytes = kIpv4UdpBytes + kMaxDatagramBytes - kMaxLetterBytes;
static_assert(kMaxLetterBytes >= kMaxChatBytes + kMaxLabelBytes + 128, "the longest entry must fit");

}  // namespace

Rate Outbox::usual_pace() const {
  return std::clamp(mesh_.self().strength * (hurried_ ? kHurriedShare : kShareOfUplink), kLeastPace,
                    kMostPace * static_cast<double>(downlinks_));
}

Rate Outbox::pace() const {
  return std::max(usual_pace(), std::min(mesh_.self().strength * kIdleShare,
                                         kMostPace * static_cast<double>(hurried_askers_)));
}

void Outbox::note_backlog(Instant now, size_t askers, bool is_large_vote) {
  // Each member takes a third of the most pace in ballots, and a strong node has dozens of thin partners.
  downlinks_ = is_large_vote ? std::max<size_t>(askers, 1) : 1;
  // A member who only watches needs its uplink too, to ask for repair in time.
  const uint64_t media_bytes = counters_.sent_symbol_bytes + counters_.sent_parity_bytes +
                               counters_.sent_repair_bytes + counters_.sent_guest_bytes +
                               counters_.media_bytes_received;
  if (std::exchange(media_bytes_, media_bytes) != media_bytes) media_at_ = now;
  if (askers > 0 && now > backlog_at_ + kBacklogEndsAfter) backlog_since_ = now;
  if (askers > 0) backlog_at_ = now;
  hurried_askers_ = has_backlog(now) && now >= media_at_ + kIdleAfter ? std::max<size_t>(askers, 1) : 0;
}

bool Outbox::has_backlog(Instant now) const {
  return now >= backlog_since_ + kIdleAfter && now <= backlog_at_ + kBacklogEndsAfter;
}

bool Outbox::send(Peer to, const Message& message, Priority priority) {
  const auto rank = static_cast<size_t>(priority);
  Queue& queue = queues_[rank];
  if (static_cast<double>(queue.bytes) > std::max(pace().bytes_in(kLongestQueue[rank]), kLeastQueueBytes))
    return false;
  const Bytes bytes = encode(message);
  queue.bytes += bytes.size();
  Item* last = queue.items.empty() ? nullptr : &queue.items.back();
  if (last && last->to == to && last->bytes.size() + bytes.size() <= kMaxLetterBytes) {
    Writer{last->bytes}.bytes(bytes);
  } else {
    queue.items.push_back({to, bytes});
  }
  return true;
}

void Outbox::send_at_once(Peer to, const Message& message) {
  Bytes bytes = encode(message);
  counters_.meeting_bytes_sent += bytes.size() + kHeaderBytes;
  mesh_.post(to, std::move(bytes));
}

void Outbox::push_order(Peer to, const Entry& order, bool own) {
  // A summary that still waits would tell a newcomer that it lacks nothing. Whoever asked will ask again.
  if (urgency_of(order) == Urgency::barrier) {
    queues_[static_cast<size_t>(Priority::order)] = {};
    mesh_.recall_letters();
  }
  (urgency_of(order) == Urgency::bulk ? certificates_ : urgent_)
      .add(to, order, urgency_of(order), own ? SIZE_MAX : kMostOrdersPassedOn);
}

void Outbox::repeat_order(Peer to, const Entry& order) {
  // It would go ahead of its own roll, which nobody else may have yet.
  if (order.as<Closing>() && !urgent_.empty()) return;
  urgent_.add(to, order, urgency_of(order), kMostOrdersPassedOn);
}

void Outbox::send_order(Peer to, const Entry& order, Urgency urgency) {
  fetched_.add(to, order, urgency, kMostOrdersFetched);
}

bool Outbox::is_backed_up(Priority priority) const {
  return static_cast<double>(queues_[static_cast<size_t>(priority)].bytes) >
         std::max(credit_bytes_, 0.0) + pace().bytes_in(kAMoment);
}

bool Outbox::has_history_for(Peer peer) const {
  return contains(queues_[queue_of(Lane::history)].items, peer, &Item::to);
}

void Outbox::forget_orders_for(Peer peer) {
  for (OwedOrders* orders : {&urgent_, &certificates_, &fetched_}) orders->forget(peer);
}

void Outbox::forget(Peer peer) {
  forget_orders_for(peer);
  for (Queue& queue : queues_) {
    std::erase_if(queue.items, [&](const Item& item) { return item.to == peer; });
    queue.bytes = 0;
    for (const Item& item : queue.items) queue.bytes += item.bytes.size();
  }
}

size_t Outbox::queue_of(Lane lane) {
  return lane == Lane::talk ? 0 : 1 + static_cast<size_t>(lane) - static_cast<size_t>(Lane::own);
}

bool Outbox::is_waiting(Lane lane) const {
  if (lane == Lane::urgent) return !urgent_.empty();
  if (lane == Lane::fetched) return !fetched_.empty();
  if (lane == Lane::certificates) return !certificates_.empty();
  return !queues_[queue_of(lane)].items.empty();
}

std::optional<Outbox::Lane> Outbox::next_lane() const {
  if (is_waiting(Lane::urgent)) return Lane::urgent;
  std::optional<size_t> next;
  for (size_t lane = 0; lane < kSharingLanes; ++lane) {
    if (is_waiting(static_cast<Lane>(lane)) && (!next || lead_bytes_[lane] < lead_bytes_[*next])) next = lane;
  }
  return next ? std::optional{static_cast<Lane>(*next)} : std::nullopt;
}

Outbox::Item Outbox::take(Lane lane) {
  Item item{};
  if (lane == Lane::urgent || lane == Lane::certificates || lane == Lane::fetched) {
    OwedOrders& orders = lane == Lane::urgent ? urgent_ : lane == Lane::fetched ? fetched_ : certificates_;
    item.to = orders.take_letter(filled_at_, item.bytes);
    return item;
  }
  Queue& queue = queues_[queue_of(lane)];
  item = std::move(queue.items.front());
  queue.items.pop_front();
  queue.bytes -= item.bytes.size();
  return item;
}

void Outbox::charge(Lane lane, double bytes) {
  credit_bytes_ -= bytes;
  const auto place = static_cast<size_t>(lane);
  if (place >= kSharingLanes) return;
  // It was the furthest behind of those that wait. One that has been idle saves nothing up.
  const double least = lead_bytes_[place];
  for (double& lead : lead_bytes_) lead = std::max(lead - least, 0.0);
  // People wait for the list of guests, and nobody for the badges that come with it.
  const bool goes_ahead = lane == Lane::archive && mesh_.heads() > kLargeMeeting;
  lead_bytes_[place] = bytes * kCostOfAByte[place] / (goes_ahead ? 3 : 1);
}

void Outbox::flush(Instant now) {
  const double burst = std::max(usual_pace().bytes_in(kBurst), kLeastBurstBytes);
  credit_bytes_ = std::min(credit_bytes_ + pace().bytes_in(now - std::exchange(filled_at_, now)), burst);
  for (std::optional<Lane> lane; credit_bytes_ >= 0 && (lane = next_lane());) {
    Item item = take(*lane);
    if (item.bytes.empty()) continue;
    charge(*lane, static_cast<double>(item.bytes.size() + kHeaderBytes));
    counters_.meeting_bytes_sent += item.bytes.size() + kHeaderBytes;
    mesh_.post(item.to, std::move(item.bytes), *lane == Lane::urgent, *lane == Lane::talk);
  }
}

Instant Outbox::next_wake() const {
  if (!next_lane()) return kNever;
  return credit_bytes_ >= 0 ? filled_at_ : filled_at_ + pace().time_for(-credit_bytes_) + 1ms;
}

}  // namespace tidemesh::meeting
