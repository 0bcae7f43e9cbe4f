#include "run/guest_user.h"

#include "run/webrtc_connection.h"
#include "sim/machine.h"

namespace tidemesh::lab {
namespace {

constexpr uint64_t kGuestDraws = 0x6775657374;

}  // namespace

GuestUser::GuestUser(const Scenario& scenario, const Cast& cast, PeerIndex peer, GuestSockets& sockets,
                     User::Desk& desk)
    : peer_(peer),
      spec_(cast.peers[peer]),
      clock_(spec_.clock),
      sockets_(sockets),
      desk_(desk),
      random_(scramble(scenario.seed ^ kGuestDraws) + peer),
      identity_(draw_seed(random_)),
      certificate_(identity_),
      application_(scenario, cast, peer, notes_, options_) {}

void GuestUser::open_page(Disk disk, std::string_view invitation) {
  if (disk == Disk::empty) identity_ = draw_seed(random_);
  invitation_ = Invitation::parse(invitation).value_or(invitation_);
  awake_from_ = true_time();
  const auto connect = [this](const guest::Door& door) {
    return std::make_unique<WebrtcConnection>(invitation_, certificate_, door, random_());
  };
  connections_.emplace(connect, spec_.udp_blocked);
  browser_.emplace(*connections_, identity_, random_(), invitation_, spec_.name, clock_.reading(awake_from_));
  browser_->consent_to_pods(spec_.pod, spec_.offer());
  browser_->extend(spec_.extension);
  desk_.news.push_back(fact::Identity{peer_, browser_->id()});
  renew_watch();
  if (filming_) application_.set_camera(awake_from_, true);
}

void GuestUser::apply(const Cue::What& cue) {
  if (holds_alternative<cue::Quit>(cue) && browser_) {
    browser_->leave();
    take_turn({});
  }
  if (holds_alternative<cue::Kill>(cue) || holds_alternative<cue::Quit>(cue)) {
    hang_up();
  } else if (holds_alternative<cue::CameraOn>(cue) || holds_alternative<cue::CameraOff>(cue)) {
    filming_ = holds_alternative<cue::CameraOn>(cue);
    if (browser_) application_.set_camera(true_time(), filming_);
  } else if (const auto* watching = get_if<cue::Watching>(&cue)) {
    watching_ = *watching;
    renew_watch();
  }
}

void GuestUser::renew_watch() {
  if (!browser_) return;
  const Watch watch = desk_.watch_of(watching_);
  if (std::exchange(watch_sent_, watch) != watch) application_.watch(true_time(), watch);
}

void GuestUser::hang_up() {
  browser_.reset();
  connections_.reset();
  application_.disconnect();
  watch_sent_.reset();
  frozen_ = filming_ = false;
}

void GuestUser::tend(Duration now) {
  if (frozen_) awake_from_ = now;
  if (!browser_ || frozen_) return;
  const std::vector<GuestSockets::Packet> received = sockets_.received.take();
  if (!received.empty() || application_.next_request() <= now ||
      std::min(browser_->next_wake(), connections_->next_wake()) <= clock_.reading(now)) {
    take_turn(received);
  }
}

// The clock is read again before anything leaves, so that the page's own work counts against its frames.
void GuestUser::take_turn(std::span<const GuestSockets::Packet> received) {
  const Duration now = true_time();
  const Instant reading = clock_.reading(now);
  for (const auto& [at, socket, from, bytes] : received) {
    desk_.lag.add(now - std::max(at, awake_from_));
    connections_->handle_datagram(reading, socket, from, bytes);
  }
  const auto date = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
  const Duration dated_at = true_time();
  browser_->set_wall_clock(clock_.reading(dated_at), date + clock_.wall_reading(dated_at) - dated_at);
  browser_->read(reading);
  application_.hand_over(now, *browser_);
  browser_->handle_timeout(reading);
  for (Datagram out; const std::optional<SocketIndex> socket = connections_->poll_transmit(reading, out);)
    sockets_.sent.push({true_time(), *socket, out.to, {out.view().begin(), out.view().end()}});
  application_.take_events(true_time(), *browser_);
}

Duration GuestUser::true_time() { return latest_ = std::max(latest_, desk_.clock.now()); }

}  // namespace tidemesh::lab
