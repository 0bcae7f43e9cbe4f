#include "run/usrsctp_association.h"

#include <usrsctp.h>

#include <memory>
#include <mutex>
#include <shared_mutex>
#include <utility>

#include "base/check.h"

namespace tidemesh::lab {
namespace {

constexpr uint16_t kPort = 5000;
constexpr uint32_t kBinaryMessage = 53;
constexpr uint32_t kFirstTimeoutMs = 1000;  // RFC 9260, 16
constexpr uint32_t kFirstWindowPackets = 10;
constexpr auto kTimerTick = 10ms;

void set_option(struct socket* socket, int level, int name, const auto& value) {
  TM_CHECK(usrsctp_setsockopt(socket, level, name, &value, sizeof value) == 0);
}

}  // namespace

// The library's own locks do not keep a timer from an association that is being closed, so timers, openings
// and closings each run alone. Packets must not: the threads would spend their time handing the lock round.
struct Usrsctp {
  Usrsctp() {
    usrsctp_init_nothreads(0, on_packet, nullptr);
    usrsctp_sysctl_set_sctp_ecn_enable(0);
    usrsctp_sysctl_set_sctp_auto_asconf(0);
    usrsctp_sysctl_set_sctp_rto_initial_default(kFirstTimeoutMs);
    // As in dcSCTP, which Chromium and Firefox now use. This library's limit on bursts would also shrink the
    // window.
    usrsctp_sysctl_set_sctp_initial_cwnd(kFirstWindowPackets);
    usrsctp_sysctl_set_sctp_max_burst_default(0);
  }

  static Usrsctp& get() {
    static Usrsctp library;
    return library;
  }

  static int on_packet(void* address, void* bytes, size_t size, uint8_t, uint8_t) {
    auto& self = *static_cast<UsrsctpAssociation*>(address);
    self.packets_.emplace_back(static_cast<uint8_t*>(bytes), static_cast<uint8_t*>(bytes) + size);
    self.has_packet_ = true;
    return 0;
  }

  static int on_message(struct socket*, sctp_sockstore, void* bytes, size_t size, sctp_rcvinfo info,
                        int flags, void* owner) {
    auto& self = *static_cast<UsrsctpAssociation*>(owner);
    const std::unique_ptr<void, decltype(&free)> owned{bytes, free};
    if (!bytes) return 1;
    if (flags & MSG_NOTIFICATION) {
      const bool up = static_cast<const sctp_assoc_change*>(bytes)->sac_state == SCTP_COMM_UP;
      if (up) self.open_ = true;
      if (!up) self.ended_ = true;
      return 1;
    }
    Writer{self.partial_}.bytes({static_cast<uint8_t*>(bytes), size});
    if (flags & MSG_EOR) self.messages_.push_back({info.rcv_sid, std::exchange(self.partial_, {})});
    return 1;
  }

  std::shared_mutex mutex;
  std::optional<Instant> timed_until;
};

UsrsctpAssociation::UsrsctpAssociation(Duration lifetime) : lifetime_(lifetime) {
  const std::lock_guard lock{Usrsctp::get().mutex};
  usrsctp_register_address(this);
  socket_ = usrsctp_socket(AF_CONN, SOCK_STREAM, IPPROTO_SCTP, Usrsctp::on_message, nullptr, 0, this);
  TM_CHECK(socket_ && usrsctp_set_non_blocking(socket_, 1) == 0);
  set_option(socket_, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1});
  set_option(socket_, IPPROTO_SCTP, SCTP_NODELAY, 1);
  set_option(socket_, IPPROTO_SCTP, SCTP_EVENT, sctp_event{.se_type = SCTP_ASSOC_CHANGE, .se_on = 1});
  set_option(socket_, IPPROTO_SCTP, SCTP_PEER_ADDR_PARAMS,
             sctp_paddrparams{.spp_pathmtu = webrtc::kMaxPacketBytes - webrtc::kPacketHeaderBytes,
                              .spp_flags = SPP_PMTUD_DISABLE});
  sockaddr_conn address{.sconn_family = AF_CONN, .sconn_port = htons(kPort), .sconn_addr = this};
  TM_CHECK(usrsctp_bind(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0);
  usrsctp_connect(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address);
}

UsrsctpAssociation::~UsrsctpAssociation() {
  const std::lock_guard lock{Usrsctp::get().mutex};
  usrsctp_close(socket_);
  usrsctp_deregister_address(this);
}

void UsrsctpAssociation::handle_timeouts(Instant now) {
  Usrsctp& library = Usrsctp::get();
  const std::lock_guard lock{library.mutex};
  const Instant before = library.timed_until.value_or(now);
  const auto elapsed = kTimerTick * std::max<int64_t>((now - before) / kTimerTick, 0);
  library.timed_until = before + elapsed;
  if (elapsed > 0ms) usrsctp_handle_timers(static_cast<uint32_t>(elapsed.count()));
}

void UsrsctpAssociation::handle_packet(ByteView packet) {
  const std::shared_lock lock{Usrsctp::get().mutex};
  usrsctp_conninput(this, packet.data(), packet.size(), 0);
  flush();
}

Bytes UsrsctpAssociation::take_packet() {
  const std::shared_lock lock{Usrsctp::get().mutex};
  Bytes packet = std::move(packets_.front());
  packets_.pop_front();
  has_packet_ = !packets_.empty();
  return packet;
}

void UsrsctpAssociation::send(webrtc::Message message) {
  unsent_.push_back(std::move(message));
  const std::shared_lock lock{Usrsctp::get().mutex};
  flush();
}

void UsrsctpAssociation::flush() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    const webrtc::Message& message = unsent_.front();
    sctp_sendv_spa how{.sendv_flags = SCTP_SEND_SNDINFO_VALID,
                       .sendv_sndinfo = {.snd_sid = message.channel, .snd_ppid = htonl(kBinaryMessage)}};
    if (message.expires != kNever) {
      how.sendv_flags |= SCTP_SEND_PRINFO_VALID;
      how.sendv_sndinfo.snd_flags = SCTP_UNORDERED;
      how.sendv_prinfo = {SCTP_PR_SCTP_TTL, static_cast<uint32_t>(lifetime_ / 1ms)};
    }
    if (usrsctp_sendv(socket_, message.bytes.data(), message.bytes.size(), nullptr, 0, &how, sizeof how,
                      SCTP_SENDV_SPA, 0) < 0 &&
        errno == EWOULDBLOCK)
      return;
  }
}

std::optional<webrtc::Message> UsrsctpAssociation::poll_message() {
  if (messages_.empty()) return std::nullopt;
  webrtc::Message message = std::move(messages_.front());
  messages_.pop_front();
  return message;
}

// As in Firefox, what the library has taken no longer counts.
size_t UsrsctpAssociation::buffered_bytes() const {
  size_t bytes = 0;
  for (const webrtc::Message& message : unsent_) bytes += message.bytes.size();
  return bytes;
}

}  // namespace tidemesh::lab
