#include "https/server.h"

#include <fmt/format.h>

#include "base/algorithms.h"
#include "https/visitor.h"
#include "platform/clock.h"
#include "platform/tcp_endpoint.h"

namespace tidemesh::https {
namespace {

constexpr Duration kSweepGap = 100ms;
// A flood waits in the system's queue, where it costs the node nothing.
constexpr Duration kAcceptSpacing = 2ms;
constexpr Duration kAcceptBurst = 100ms;
// A handshake takes up to a millisecond of the thread that carries the meeting.
constexpr Duration kHandshakeSpacing = 10ms;
constexpr int kHandshakesAtOnce = 4;
// With a usual chain of certificates, and the opening of a WebSocket.
constexpr size_t kHandshakeBytes = 5000;
// Of the room that the node has for guests.
constexpr double kHandshakesShare = 0.1;
constexpr double kPagesShare = 0.3;
// No frame waits for longer behind one piece of the page.
constexpr Duration kLongestPiece = 2ms;
constexpr size_t kSegmentBytes = 1200;
constexpr size_t kMostPieceBytes = 64 << 10;
constexpr Rate kLeastRoom = Rate::from_kbps(50);

std::string tag_of(std::string_view page) {
  const Mac hash = mac_of({}, {reinterpret_cast<const uint8_t*>(page.data()), page.size()});
  return fmt::format("W/\"{:02x}\"", fmt::join(hash, ""));
}

}  // namespace

Server::Server(Tcp::acceptor acceptor, Certificate certificate, Site site, Upload& upload, const Seed& seed,
               Owner owner)
    : acceptor_(std::move(acceptor)),
      pause_(acceptor_.get_executor()),
      certificate_(std::move(certificate)),
      site_(std::move(site)),
      page_tag_(tag_of(site_.page)),
      upload_(upload),
      nonces_(seed),
      owner_(std::move(owner)),
      chores_(kSweepGap, host_now()) {
  accept();
}

Server::~Server() {
  for (const auto& [rank, visitor] : visitors_) visitor->close();
}

void Server::accept() {
  acceptor_.async_accept([this, alive = std::weak_ptr{alive_}](ErrorCode error, Tcp::socket socket) {
    if (alive.expired()) return;
    const Instant now = host_now();
    if (!error) take(now, std::move(socket));
    // After an error, such as having no descriptor left, trying again at once would spin.
    accepting_.spend(now, error ? 2 * kAcceptBurst : kAcceptSpacing, kAcceptBurst);
    pause_.expires_after(accepting_.next() - now);
    pause_.async_wait([this, alive](ErrorCode) {
      if (!alive.expired()) accept();
    });
  });
}

void Server::take(Instant now, Tcp::socket socket) {
  ErrorCode error;
  const Address from = address_of(socket.remote_endpoint(error));
  if (error) return;
  if (visitors_.size() >= kMostStrangers) sweep(now);
  if (visitors_.size() >= kMostStrangers) make_room();
  const auto visitor = std::make_shared<Visitor>(*this, std::move(socket), from, now);
  visitors_.emplace(crowding_.around(from), visitor);
  crowding_.add(from);
  visitor->start();
}

// The most crowded network loses one: if it can, the one that has had the longest to ask for something.
void Server::make_room() {
  auto loser = visitors_.begin();
  std::tuple<Crowding::Counts, bool, Duration> worst{};
  for (auto at = visitors_.begin(); at != visitors_.end(); ++at) {
    const Visitor& visitor = *at->second;
    const Duration came = visitor.came_at().time_since_epoch();
    const std::tuple own{crowding_.around(visitor.from()), !visitor.has_asked(),
                         visitor.has_asked() ? came : -came};
    if (own > worst) std::tie(worst, loser) = std::tie(own, at);
  }
  loser->second->close();
  crowding_.remove(loser->second->from());
  visitors_.erase(loser);
}

void Server::sweep(Instant now) {
  std::erase_if(visitors_, [&](const auto& each) {
    Visitor& visitor = *each.second;
    if (visitor.stage() != Visitor::Stage::gone && !visitor.is_overdue(now)) return false;
    visitor.close();
    crowding_.remove(visitor.from());
    return true;
  });
}

void Server::note_work() {
  wake_at_ = kLongAgo;
  owner_.on_work();
}

void Server::tend(Instant now) {
  if (chores_.due(now)) {
    certificate_.tend(now);
    sweep(now);
  }
  if (now < wake_at_) return;
  wake_at_ = kNever;
  for (const auto& [rank, visitor] : visitors_) {
    const Visitor::Stage stage = visitor->stage();
    if (stage == Visitor::Stage::busy || stage == Visitor::Stage::gone) continue;
    const Allowance& ration = stage == Visitor::Stage::wants_handshake ? handshakes_ : writing_;
    if (ration.has(now) && upload_.has_turn(now)) {
      give_turn(now, *visitor);
    } else {
      wake_at_ = std::min(wake_at_, ration.next());
    }
  }
}

void Server::give_turn(Instant now, Visitor& visitor) {
  const Rate room = std::max(upload_.room(), kLeastRoom);
  if (visitor.stage() == Visitor::Stage::wants_handshake) {
    const Duration cost = std::max(from_ms(to_ms(kHandshakeSpacing) * certificate_.in_use().signing_cost),
                                   (room * kHandshakesShare).time_for(kHandshakeBytes));
    handshakes_.spend(now, cost, cost * kHandshakesAtOnce);
    upload_.count_sent(now, kHandshakeBytes);
    return visitor.shake_hands();
  }
  const size_t piece = visitor.write(
      std::clamp(static_cast<size_t>(room.bytes_in(kLongestPiece)), kSegmentBytes, kMostPieceBytes));
  const size_t bytes = piece + divide_up(piece, kSegmentBytes) * PacketSocket::kHeaderBytes;
  writing_.spend(now, (room * kPagesShare).time_for(static_cast<double>(bytes)), kLongestPiece);
  upload_.count_sent(now, bytes);
}

}  // namespace tidemesh::https
