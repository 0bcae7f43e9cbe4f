#include "daemon/node_loop.h"

#include <spdlog/spdlog.h>

#include <boost/container/static_vector.hpp>

#include "files/files.h"
#include "mesh/mesh.h"
#include "platform/clock.h"
#include "platform/scheduling.h"

namespace tidemesh {
namespace {

// A flood must not keep timers and clients waiting.
constexpr size_t kMaxDatagramsPerTurn = 512;
constexpr Duration kReportHandoverEvery = 2s;
// Beyond the node's own, in case that never ends.
constexpr Duration kLeavePatience =
    meeting::OrderCustody::kLongestWait + meeting::Handover::kLongestWait + 2s;
// Nor must a connection that never pauses keep the node waiting.
constexpr Duration kLongestBetweenTurns = 1ms;
// A wait does not count time asleep, so this bounds how long a node overlooks that its lid was closed.
constexpr Duration kLongestWait = 250ms;
// Two readings that are further apart than this had a wait for the core between them.
constexpr Duration kOneMoment = 500us;
constexpr Duration kReadWorkEvery = 10ms;

}  // namespace

NodeLoop::NodeLoop(asio::io_context& io, UdpSocket socket, NodeConfig config, Duration batch)
    : io_(io),
      socket_(std::move(socket)),
      node_(std::move(config), host_now()),
      hub_(node_, {.now = host_now,
                   .on_request = [this] { turn_soon(); },
                   .leave = [this] { leave(); },
                   .api_lead = api_lead,
                   .read_date = [this] { read_wall_clock(); }}),
      guests_(
          io, socket_.bound(), node_, [this] { turn_soon(); },
          [this](const MinutesRequest& request) { return hub_.make_minutes(request, minutes::For::guest); }),
      batch_(batch),
      metronome_(io, [this](Duration late) { on_beat(late); }),
      wake_rule_(host_now()) {}

Result<> NodeLoop::open_web_door(const DoorName& name, const https::Certificate::Files& files,
                                 size_t most_guests) {
  return WebDoor::open({io_, socket_.bound(), node_, guests_, most_guests, [this] { turn_soon(); }}, name,
                       files)
      .map([this](std::unique_ptr<WebDoor> door) { web_door_ = std::move(door); });
}

void NodeLoop::keep_tunnel_ready(https::Tunnel::Config config,
                                 std::function<void(const std::vector<Address>&)> on_doors) {
  const auto on_datagram = [this](const Address& from, MutableBytes bytes) {
    const Instant now = host_now();
    node_.handle_datagram(now, now, from, bytes);
    turn_soon();
  };
  tunnel_.emplace(io_, std::move(config),
                  https::Tunnel::Owner{on_datagram, std::move(on_doors),
                                       std::bind_front(&Mesh::has_link_at, &node_.mesh())},
                  host_now());
}

Instant NodeLoop::next_wake() const {
  return std::min(
      {turn_by_, node_.next_wake(), guests_.next_wake(), web_door_ ? web_door_->next_wake() : kNever});
}

void NodeLoop::run(const std::function<void(Instant)>& after_turn) {
  ask_for_prompt_turns();
  for (turn(); !node_.has_left() && host_now() < give_up_at_; turn()) {
    after_turn(host_now());
    if (give_up_at_ != kNever) report_handover(host_now());
    const bool batching = wake_rule_.batching();
    metronome_.set_period(batching ? batch_.length() : 0s);
    if (batching) {
      socket_.stop_watching();
      wait_for_beat();
    } else {
      socket_.watch(io_, [this] { turn_soon(); });
      wait(std::min(next_wake() - host_now(), kLongestWait));
    }
  }
  if (!node_.check_handed_over()) return;
  if (node_.meeting().history().handover().is_last_holder())
    spdlog::info("no other member stays, so some chat and visits may be only here until this node is back");
  if (const size_t files = node_.files().count_only_copies())
    spdlog::info("too few members have {} of your files; this node passes them on when it is back", files);
}

void NodeLoop::leave() {
  const Instant now = host_now();
  give_up_at_ = give_up_at_ == kNever ? now + kLeavePatience : now;
  hub().engines().leave(now);
  node_.leave(now);
  if (now < give_up_at_ && !node_.check_orders_held())
    spdlog::info("waiting until another member holds the latest orders; Ctrl-C now stops at once");
  if (now < give_up_at_ && node_.files().is_handing_over(now))
    spdlog::info("waiting until other members have a file that is being sent; Ctrl-C now stops at once");
  turn_soon();
}

void NodeLoop::report_handover(Instant now) {
  const meeting::Handover& handover = node_.meeting().history().handover();
  if (!handover.has_begun()) return;
  report_at_ = std::min(report_at_, now + kReportHandoverEvery);
  if (now < report_at_) return;
  report_at_ = now + kReportHandoverEvery;
  spdlog::info("handing over the chat and visits, {} entries so far; Ctrl-C now stops at once",
               handover.entries_fetched());
}

void NodeLoop::turn() {
  node_.expect_turn();
  read_wall_clock();
  // Datagrams before timers: after a stall, what waits in the socket shows that the peers were not silent.
  const size_t datagrams = receive();
  const Instant now = host_now();
  if (now >= node_.next_wake()) node_.handle_timeout(now);
  guests_.tend(now);
  if (nat64_.poll(now)) socket_.set_nat64(nat64_.found());
  if (tunnel_) tunnel_->tend(now);
  transmit();
  if (web_door_) web_door_->serve_strangers(host_now());
  // What follows may ask for another: a held frame that is published now has yet to be sent.
  turn_wanted_ = datagrams >= kMaxDatagramsPerTurn;
  deliver_events();
  hub_.flush();

  batch_.stretch_to(node_.batches_between_turns());
  wake_rule_.on_turn(now, datagrams, batch_.length());
  own_work_.end_turn(host_now());
  if (now >= work_read_at_ + kReadWorkEvery) report_work(now);
}

// By the thread's own time. A wait for a busy machine's core is no measure of what more guests would cost.
void NodeLoop::report_work(Instant now) {
  work_read_at_ = now;
  const Duration worked = thread_processor_time();
  node_.guests().note_turn(worked - std::exchange(worked_, worked));
}

void NodeLoop::read_wall_clock() {
  const Instant before = host_now();
  const auto wall = std::chrono::system_clock::now().time_since_epoch();
  if (host_now() - before >= kOneMoment) return;
  node_.set_wall_clock(before, std::chrono::floor<Duration>(wall));
  node_.meeting().notice_sleep(before, static_cast<meeting::Date>(std::max<int64_t>(wall / 1ms, 0)));
}

size_t NodeLoop::receive() {
  size_t count = 0;
  for (bool more = true; more && count < kMaxDatagramsPerTurn;) {
    const std::span<const UdpSocket::Arrival> arrivals = socket_.receive();
    const Instant now = host_now();
    // Only a browser sends more.
    const auto may_be_members = [](ByteView bytes) { return bytes.size() <= kWideDatagramBytes; };
    boost::container::static_vector<Address, UdpSocket::kBatch> senders;
    for (const UdpSocket::Arrival& arrival : arrivals) {
      if (may_be_members(arrival.bytes)) node_.expect_datagram(arrival.bytes);
      senders.push_back(arrival.from);
    }
    guests_.expect_datagrams({senders.data(), senders.size()});
    for (const auto& [from, at, bytes] : arrivals) {
      if ((tunnel_ && tunnel_->handle_datagram(now, from, bytes)) ||
          (web_door_ && web_door_->handle_datagram(from, bytes)))
        continue;
      if (!guests_.handle_datagram(now, at, from, bytes) && may_be_members(bytes))
        node_.handle_datagram(now, at, from, bytes);
    }
    count += arrivals.size();
    more = arrivals.size() == UdpSocket::kBatch;
  }
  return count;
}

void NodeLoop::transmit() {
  for (size_t polled = outbox_.size(); polled == outbox_.size();) {
    const Instant now = host_now();
    // The node's turn may come to nothing, and so end the guests' wait for theirs.
    bool is_for_guest = false;
    const auto poll_guests = [&](Datagram& out) {
      return (web_door_ && web_door_->poll_transmit(now, out)) ||
             (is_for_guest = guests_.poll_transmit(now, out));
    };
    const auto poll = [&](Datagram& out) {
      out.through_nat64 = nat64_.found().has_value();
      if (tunnel_ && tunnel_->has_probe() && node_.guests().has_turn(now)) {
        tunnel_->take_probe(out);
        node_.guests().count_sent(now, out.packet_bytes(), false);
        return true;
      }
      return poll_guests(out) || node_.poll_transmit(now, out) || poll_guests(out);
    };
    size_t count = 0;
    for (polled = 0; polled < outbox_.size() && poll(outbox_[count]); ++polled) {
      const bool may_go_aside = std::exchange(is_for_guest, false);
      const bool from_fresh_port = std::exchange(outbox_[count].from_fresh_port, false);
      if (tunnel_ && tunnel_->divert(outbox_[count])) continue;
      if (may_go_aside && (to_guests_ ? *to_guests_ : to_guests_.emplace(socket_)).take(outbox_[count]))
        continue;
      if (from_fresh_port) {
        socket_.send_from_fresh_port(outbox_[count]);
      } else {
        ++count;
      }
    }
    socket_.send(std::span{outbox_}.first(count));
    if (count > 0) node_.report_send_delay(host_now() - now);
  }
  if (const Duration waited = to_guests_ ? to_guests_->flush() : Duration{}; waited > 0s)
    node_.report_send_delay(waited);
}

void NodeLoop::deliver_events() {
  const ApiClock& clock = hub_.api_clock();
  while (std::optional<Event> event = node_.poll_event()) {
    if (auto* frame = std::get_if<PlayFrame>(&*event)) {
      frame->sent_at = clock.to_api(frame->sent_at);
      frame->play_by = clock.to_api(frame->play_by);
    }
    hub_.deliver(*event);
  }
}

void NodeLoop::on_beat(Duration late) {
  batch_.on_turn(late);
  node_.report_turn(own_work_.wait_in(host_now(), late));
  turn_soon();
}

void NodeLoop::serve_ready() {
  const Instant until = host_now() + kLongestBetweenTurns;
  while (io_.poll_one() > 0 && host_now() < until) {
  }
}

void NodeLoop::wait_for_beat() {
  if (turn_wanted_) serve_ready();
  while (!turn_wanted_) io_.run_one();
}

// This is epoll's own timeout, in whole milliseconds. A timer would cost two more system calls in every turn.
void NodeLoop::wait(Duration longest) {
  if (turn_wanted_ || longest <= 0s) {
    serve_ready();  // clients and signals get their go even from a node that is never idle
    return;
  }
  const auto until = std::chrono::steady_clock::now() + longest;
  while (!turn_wanted_ && io_.run_one_until(until) > 0) {
  }
}

}  // namespace tidemesh
