#include "meeting/outbox.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

constexpr double kShareOfUplink = 0.04;
constexpr Rate kLeastPace = Rate::from_kbps(16);
constexpr Rate kMostPace = Rate::from_kbps(1000);  // a newcomer's downlink takes this beside its media
// A burst holds the uplink for 4 ms. Even the weakest member can pass an order to all its partners at once.
constexpr Duration kBurst = 100ms;
constexpr double kLeastBurstBytes = 4000;
// By priority. Orders have room for the roll of a meeting of 600, to each partner.
constexpr std::array<Duration, 3> kLongestQueue{4s, 1s, 500ms};
constexpr double kLeastQueueBytes = 8000;
constexpr size_t kHeaderBytes = kIpv4UdpBytes + kMaxDatagramBytes - kMaxLetterBytes;
static_assert(kMaxLetterBytes >= kMaxChatBytes + kMaxLabelBytes + 128, "the longest entry must fit");

}  // namespace

Rate Outbox::pace() const {
  return std::clamp(mesh_.self().strength * kShareOfUplink, kLeastPace, kMostPace);
}

void Outbox::send(Peer to, const Message& message, Priority priority) {
  const auto rank = static_cast<size_t>(priority);
  Queue& queue = queues_[rank];
  if (static_cast<double>(queue.bytes) > std::max(pace().bytes_in(kLongestQueue[rank]), kLeastQueueBytes))
    return;
  const Bytes bytes = encode(message);
  queue.bytes += bytes.size();
  Item* last = queue.items.empty() ? nullptr : &queue.items.back();
  if (last && last->to == to && last->bytes.size() + bytes.size() <= kMaxLetterBytes) {
    Writer{last->bytes}.bytes(bytes);
  } else {
    queue.items.push_back({to, bytes});
  }
}

bool Outbox::has_history_for(Peer peer) const { return contains(queues_.back().items, peer, &Item::to); }

void Outbox::forget(Peer peer) {
  for (Queue& queue : queues_) {
    std::erase_if(queue.items, [&](const Item& item) { return item.to == peer; });
    queue.bytes = 0;
    for (const Item& item : queue.items) queue.bytes += item.bytes.size();
  }
}

void Outbox::flush(Instant now) {
  const double burst = std::max(pace().bytes_in(kBurst), kLeastBurstBytes);
  credit_bytes_ = std::min(credit_bytes_ + pace().bytes_in(now - std::exchange(filled_at_, now)), burst);
  for (Queue& queue : queues_) {
    for (; credit_bytes_ >= 0 && !queue.items.empty(); queue.items.pop_front()) {
      Item& item = queue.items.front();
      queue.bytes -= item.bytes.size();
      credit_bytes_ -= static_cast<double>(item.bytes.size() + kHeaderBytes);
      counters_.meeting_bytes_sent += item.bytes.size() + kHeaderBytes;
      mesh_.post(item.to, std::move(item.bytes));
    }
  }
}

Instant Outbox::next_wake() const {
  if (std::ranges::all_of(queues_, [](const Queue& queue) { return queue.items.empty(); })) return kNever;
  return credit_bytes_ >= 0 ? filled_at_ : filled_at_ + pace().time_for(-credit_bytes_) + 1ms;
}

}  // namespace tidemesh::meeting
