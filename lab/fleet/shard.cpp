#include "fleet/shard.h"

#include <sys/epoll.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/prefetch.h"
#include "fleet/parcel.h"

namespace tidemesh::lab {
namespace {

constexpr size_t kMostInMailbox = 64 << 10;
// About a millisecond's work, after which what is due must have its turn.
constexpr int kMaxBatchesPerTick = 16;

}  // namespace

void SwitchTally::merge(const SwitchTally& other) {
  delivered += other.delivered;
  dropped += other.dropped;
  lag.merge(other.lag);
}

Shard::Shard(const Scenario& scenario, const Cast& cast, std::span<const PeerIndex> peers, AddressPlan plan,
             std::vector<Fd> sockets, const TrueClock& clock, Dispatch dispatch)
    : plan_(plan),
      clock_(clock),
      dispatch_(std::move(dispatch)),
      sockets_(std::move(sockets)),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      lines_(cast.peers.size()) {
  for (const PeerIndex peer : peers) {
    const std::unique_ptr<Line>& first = lines_[cast.first_on_line_of(peer)];
    lines_[peer] = std::make_unique<Line>(Port{scenario, cast, peer, plan, first ? &first->port : nullptr},
                                          Stranger{scenario.seed, peer, plan});
    if (cast.peers[peer].guest) guests_.try_emplace(peer);
  }
  // The first socket is read at every tick anyway, and watching it would tax each sender.
  for (uint32_t i = 1; i < sockets_.size(); ++i) {
    epoll_event readable{EPOLLIN, {.u32 = i}};
    TM_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, sockets_[i].get(), &readable) == 0);
  }
}

void Shard::plug_in(PeerIndex peer, Cable& cable) {
  lines_[peer]->cable = &cable;
  cabled_.push_back(peer);
}

void Shard::tick() {
  read_sockets();
  read_cables();
  for (auto& [guest, sockets] : guests_) {
    for (const auto& [at, socket, to, bytes] : sockets.sent.take()) offer(guest, socket, at, to, bytes);
  }
  dispatch_(batch_);
  batch_.clear();
  empty_mailbox();
  const Duration now = clock_.now();
  flood(now);
  release(now);
}

void Shard::read_sockets() {
  const auto read = [&](uint32_t socket) {
    const std::span<const Received> batch = reader_.read(sockets_[socket]);
    for (const Received& received : batch) take_in(received, static_cast<uint16_t>(plan_.port + socket));
    return batch.size();
  };
  for (int batches = 1; read(0) == kBatchSize && batches < kMaxBatchesPerTick;) ++batches;
  if (sockets_.size() == 1) return;

  std::array<epoll_event, kBatchSize> ready;
  const int count = epoll_wait(epoll_.get(), ready.data(), ready.size(), 0);
  for (int i = 0; i < count; ++i) read(ready[i].data.u32);
}

void Shard::read_cables() {
  for (const PeerIndex peer : cabled_) {
    lines_[peer]->cable->to_switch.take(kMaxBatchesPerTick * kBatchSize, [&](const auto& to, ByteView bytes) {
      if (to.port < plan_.port || to.port >= plan_.port + sockets_.size()) return;
      const Duration sent_at = clock_.at(Instant{Duration{to.at_ns / 1000}});
      offer(peer, 0, std::max(sent_at, Duration{}), Address::v4(to.ip, to.port), bytes);
    });
  }
}

// The journey starts at the kernel's stamp, so the wait for this tick is part of the path's own delay.
void Shard::take_in(const Received& received, uint16_t to_port) {
  const std::optional<PeerIndex> sender = peer_bound_at(received.from);
  if (!sender || *sender >= lines_.size() || !lines_[*sender] || received.from.port != plan_.inside_port)
    return;
  offer(*sender, 0, std::max(clock_.at(received.at), Duration{}), Address::v4(received.to_ip, to_port),
        received.bytes);
}

void Shard::offer(PeerIndex sender, SocketIndex socket, Duration sent_at, const Address& to,
                  ByteView datagram) {
  Line& line = *lines_[sender];
  if (line.port.leaves_site(to)) line.offered.add(sent_at, datagram.size() + kPacketHeaderBytes);
  if (datagram.size() > kMaxCarriedBytes) return;
  const Duration on_air = line.port.on_air_at(sent_at);
  if (on_air == sent_at) return put_on_air(sender, socket, sent_at, to, datagram);
  hold(on_air, std::make_unique<Held>(Held{.envelope{.to = to},
                                           .datagram{datagram.begin(), datagram.end()},
                                           .stalled_at = sender,
                                           .socket = socket}));
}

void Shard::put_on_air(PeerIndex sender, SocketIndex socket, Duration now, const Address& to,
                       ByteView datagram) {
  for (const Envelope& envelope : lines_[sender]->port.send(now, to, datagram.size(), false, socket))
    batch_.push_back(std::make_unique<Held>(envelope, Bytes{datagram.begin(), datagram.end()}));
}

void Shard::post(std::span<std::unique_ptr<Held>> batch) {
  const std::lock_guard lock{mailbox_mutex_};
  if (mailbox_.size() < kMostInMailbox) {
    std::ranges::move(batch, std::back_inserter(mailbox_));
  } else {
    mailbox_overflows_ += batch.size();
  }
}

void Shard::empty_mailbox() {
  {
    const std::lock_guard lock{mailbox_mutex_};
    std::swap(mailbox_, batch_);
  }
  for (const auto& held : batch_) prefetch(held->envelope.due);
  for (auto& held : batch_) {
    const Duration due = held->envelope.due;
    hold(due, std::move(held));
  }
  batch_.clear();
}

void Shard::flood(Duration now) {
  for (const PeerIndex victim : flooded_) {
    Line& line = *lines_[victim];
    for (Duration due; (due = line.stranger.next_due()) <= now;) {
      auto held = std::make_unique<Held>(Held{.forged = true});
      held->envelope = line.stranger.forge(line.port.outside(), held->datagram);
      hold(due, std::move(held));
    }
  }
}

void Shard::hold(Duration until, std::unique_ptr<Held> held) {
  waiting_.push_back({until, turns_++, std::move(held)});
  std::push_heap(waiting_.begin(), waiting_.end(), std::greater{});
}

void Shard::release(Duration now) {
  while (!waiting_.empty() && waiting_.front().until <= now) {
    std::pop_heap(waiting_.begin(), waiting_.end(), std::greater{});
    Waiting next = std::move(waiting_.back());
    waiting_.pop_back();
    // Those near the top have waited long enough to have left the cache.
    for (const Waiting& soon : waiting_ | std::views::take(7)) prefetch(*soon.held);
    if (const Held& held = *next.held; held.stalled_at) {
      put_on_air(*held.stalled_at, held.socket, next.until, held.envelope.to,
                 held.datagram);  // for the next tick
    } else if (!held.past_last_mile) {
      cross_last_mile(std::move(next.held));
    } else if (guests_.contains(held.envelope.receiver)) {
      deliver_to_guest(next.until, *next.held);
    } else {
      prefetch(held.datagram.data(), held.datagram.size());
      due_.push_back(std::move(next));
    }
  }
  const int64_t wall_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  const Duration cabled_at = clock_.now();
  std::erase_if(due_, [&](const Waiting& each) {
    const bool is_cabled = deliver_by_cable(*each.held, wall_ns);
    if (is_cabled) tally_.lag.add(cabled_at - each.until);
    return is_cabled;
  });
  // Each goes out by the socket whose port it seems to come from.
  const auto from_port = [](const Waiting& waiting) { return waiting.held->envelope.from.port; };
  for (auto first = due_.begin(); first != due_.end();) {
    const auto limit = first + std::min<ptrdiff_t>(kBatchSize, due_.end() - first);
    const auto last =
        std::find_if(first, limit, [&](const Waiting& w) { return from_port(w) != from_port(*first); });
    deliver({first, last});
    first = last;
  }
  due_.clear();
}

void Shard::cross_last_mile(std::unique_ptr<Held> held) {
  Line& line = *lines_[held->envelope.receiver];
  // Not when it is posted, or its replay would cross an ocean in no time.
  if (!held->forged) line.stranger.overhear(held->envelope, held->datagram);
  if (!held->envelope.is_on_lan())
    line.inbound.add(held->envelope.due, held->datagram.size() + kPacketHeaderBytes);
  const auto arrival = line.port.receive(held->envelope, held->datagram);
  held->past_last_mile = true;
  if (arrival) hold(*arrival, std::move(held));
}

void Shard::deliver_to_guest(Duration at, Held& held) {
  const PeerIndex guest = held.envelope.receiver;
  if (const std::optional<SocketIndex> socket = lines_[guest]->port.socket_for(held.envelope))
    guests_.at(guest).received.push({at, *socket, held.envelope.from, std::move(held.datagram)});
  ++tally_.delivered;
}

// A node that has stopped reading loses what does not fit, as it would in its socket.
bool Shard::deliver_by_cable(const Held& held, int64_t wall_ns) {
  Cable* cable = lines_[held.envelope.receiver]->cable;
  if (!cable || !cable->is_polled) return false;
  const Address& from = held.envelope.from;
  cable->to_node.push({wall_ns, from.v4_ip(), from.port, static_cast<uint16_t>(held.datagram.size())},
                      held.datagram.data());
  ++tally_.delivered;
  return true;
}

void Shard::deliver(std::span<const Waiting> due) {
  const size_t socket = due.front().held->envelope.from.port - plan_.port;
  if (socket >= sockets_.size()) return;
  outgoing_.clear();
  for (const Waiting& waiting : due) {
    const Held& held = *waiting.held;
    outgoing_.push_back({held.envelope.from.v4_ip(), plan_.inside(held.envelope.receiver), held.datagram});
  }
  const size_t refused = send_all(sockets_[socket], outgoing_);
  tally_.dropped += refused;
  tally_.delivered += due.size() - refused;
  const Duration now = clock_.now();
  for (const Waiting& waiting : due) tally_.lag.add(now - waiting.until);
}

void Shard::apply(const Cue& cue) {
  Line& line = *lines_[cue.peer];
  if (const auto* link = get_if<cue::Link>(&cue.what)) line.port.set_link(clock_.now(), link->link);
  if (const auto* cut = get_if<cue::CutOff>(&cue.what)) line.port.cut_off(cut->peers);
  if (const auto* move = get_if<cue::MoveTo>(&cue.what)) line.port.move(move->place);
  if (const auto* flooding = get_if<cue::Flooding>(&cue.what)) {
    line.stranger.set_rate(clock_.now(), flooding->per_second);
    std::erase(flooded_, cue.peer);
    if (flooding->per_second > 0) flooded_.push_back(cue.peer);
  }
}

SwitchTally Shard::tally() const {
  SwitchTally tally = tally_;
  tally.dropped += mailbox_overflows_;
  for (const Fd& socket : sockets_) tally.dropped += overflow_count(socket);
  return tally;
}

}  // namespace tidemesh::lab
