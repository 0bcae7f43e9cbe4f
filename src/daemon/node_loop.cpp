#include "daemon/node_loop.h"

#include "client/clock.h"

namespace tidemesh {
namespace {

constexpr Duration kLoadWindow = 100ms;
// Batching begins where it at least halves the wake-ups.
constexpr int kWakesPerBatch = 2;
// A flood must not keep timers and clients waiting.
constexpr size_t kMaxDatagramsPerTurn = 512;
constexpr Duration kLeavePatience = 2s;
// The timer does not count time asleep, so this bounds how long a node overlooks that its lid was closed.
constexpr Duration kLongestWait = 250ms;

}  // namespace

NodeLoop::NodeLoop(asio::io_context& io, UdpSocket socket, NodeConfig config, Duration batch)
    : io_(io),
      socket_(std::move(socket)),
      node_(std::move(config), host_now()),
      hub_(node_, {.now = host_now, .on_request = [this] { turn_soon(); }, .leave = [this] { leave(); }}),
      batch_(batch),
      readable_(io),
      timer_(io),
      load_since_(host_now()) {
  turn_soon();
}

NodeLoop::~NodeLoop() { watch_socket(false); }

void NodeLoop::turn_soon() {
  if (std::exchange(turn_posted_, true)) return;
  asio::post(io_, [this] {
    turn_posted_ = false;
    turn();
  });
}

void NodeLoop::leave() {
  if (give_up_at_ != kNever) return;
  give_up_at_ = host_now() + kLeavePatience;
  node_.leave(host_now());
  turn_soon();
}

void NodeLoop::turn() {
  // Datagrams before timers: after a stall, what waits in the socket shows that the peers were not silent.
  const size_t datagrams = receive();
  const Instant now = host_now();
  if (now >= node_.next_wake()) node_.handle_timeout(now);
  transmit();
  while (const std::optional<Event> event = node_.poll_event()) hub_.deliver(*event);
  hub_.flush();

  if (node_.has_left() || now >= give_up_at_) return io_.stop();
  if (datagrams >= kMaxDatagramsPerTurn) turn_soon();
  weigh_load(now, datagrams);
  watch_socket(!batching_);
  wake_at(batching_ ? now + batch_ : std::min(node_.next_wake(), now + kLongestWait));
}

size_t NodeLoop::receive() {
  size_t count = 0;
  for (bool more = true; more && count < kMaxDatagramsPerTurn;) {
    const std::span<const UdpSocket::Arrival> arrivals = socket_.receive();
    const Instant now = host_now();
    for (const auto& [from, at, bytes] : arrivals) node_.handle_datagram(now, at, from, bytes);
    count += arrivals.size();
    more = arrivals.size() == UdpSocket::kBatch;
  }
  return count;
}

void NodeLoop::transmit() {
  for (size_t count = outbox_.size(); count == outbox_.size();) {
    const Instant now = host_now();
    for (count = 0; count < outbox_.size() && node_.poll_transmit(now, outbox_[count]);) ++count;
    socket_.send(std::span{outbox_}.first(count));
  }
}

void NodeLoop::weigh_load(Instant now, size_t datagrams) {
  load_wakes_ += std::max<size_t>(datagrams, 1);
  if (now - load_since_ < kLoadWindow) return;
  batching_ = batch_ * static_cast<int64_t>(load_wakes_) > (now - load_since_) * kWakesPerBatch;
  load_since_ = now;
  load_wakes_ = 0;
}

// Asio keeps a descriptor in its epoll set, where every datagram wakes it, until the descriptor is released.
void NodeLoop::watch_socket(bool wanted) {
  if (!wanted) {
    if (readable_.is_open()) readable_.release();
    awaiting_socket_ = false;
    return;
  }
  if (std::exchange(awaiting_socket_, true)) return;
  if (!readable_.is_open()) readable_.assign(socket_.fd());
  readable_.async_wait(readable_.wait_read, [this](ErrorCode cancelled) {
    if (cancelled) return;
    awaiting_socket_ = false;
    turn();
  });
}

// A timer that is due sooner is left alone: a spare turn costs less than setting it again at every turn.
void NodeLoop::wake_at(Instant when) {
  if (when >= timer_due_) return;
  timer_due_ = when;
  const Instant now = host_now();
  timer_.expires_after(std::max(when, now) - now);
  timer_.async_wait([this](ErrorCode cancelled) {
    if (cancelled) return;
    timer_due_ = kNever;
    turn();
  });
}

}  // namespace tidemesh
