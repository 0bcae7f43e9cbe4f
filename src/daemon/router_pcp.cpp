// PCP's one request that maps a port (RFC 6887, 7 and 11), for which Debian has no library.
//
// Only IPv4 is asked for. Members punch through a firewall for IPv6 as they do through a NAT, and a door must
// have IPv4 to serve everybody, so a pinhole would add little.

#include "daemon/router.h"

#include <algorithm>

#include "base/random.h"
#include "daemon/store/state_folder.h"
#include "platform/socket_address.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

constexpr uint8_t kVersion = 2;
constexpr uint8_t kMap = 1;
constexpr uint8_t kAnswer = 0x80;
constexpr size_t kNonceBytes = 12;
constexpr size_t kLongestMessage = 1100;
constexpr int kPollsForARepeat = 3;

class Pcp final : public HomeRouter {
 public:
  Pcp(const Address& gateway, const Address& inside) : gateway_(gateway), inside_(inside) {}

  const char* protocol() const override { return "PCP"; }
  std::optional<Grant> map(const std::optional<Address>& held) override {
    return ask(held.value_or(Address::v4(0, inside_.port)), kLease);
  }
  void unmap(const Address& /*held*/) override { ask(Address::v4(0, 0), 0s); }

 private:
  std::optional<Grant> ask(const Address& wanted, std::chrono::seconds lease) const {
    const Fd socket = open_udp(AF_INET);
    const SocketAddress server = to_socket_address(gateway_, AF_INET);
    if (!socket || connect(socket.get(), &server.any, sizeof server.v4) != 0) return std::nullopt;
    const Bytes request = write_request(wanted, lease);
    std::array<uint8_t, kLongestMessage> answer{};
    for (int i = 0; i < kPolls; ++i) {
      if (i % kPollsForARepeat == 0) send_some(socket.get(), request);
      Awaited router{.fd = socket.get()};
      wait_for({&router, 1}, kPoll);
      const auto size = static_cast<size_t>(std::max<ptrdiff_t>(receive_some(socket.get(), answer), 0));
      if (const auto grant = read_grant(ByteView{answer}.first(size))) return grant;
    }
    return std::nullopt;
  }

  Bytes write_request(const Address& wanted, std::chrono::seconds lease) const {
    Bytes request{kVersion, kMap, 0, 0};
    Writer out{request};
    out.u32(htonl(static_cast<uint32_t>(lease.count())));
    out.bytes(inside_.ip);
    out.bytes(nonce());
    out.u32(htonl(uint32_t{IPPROTO_UDP} << 24));
    out.u16(htons(inside_.port));
    out.u16(htons(wanted.port));
    out.bytes(wanted.ip);
    return request;
  }

  std::optional<Grant> read_grant(ByteView answer) const {
    Reader in{answer};
    const bool succeeded =
        std::ranges::equal(in.bytes(2), Bytes{kVersion, kAnswer | kMap}) && in.u16() >> 8 == 0;
    Grant grant{.lasts = std::chrono::seconds{ntohl(in.u32())}};
    in.bytes(16);  // the router's epoch, and nothing
    const bool is_ours = std::ranges::equal(in.bytes(kNonceBytes), nonce());
    in.bytes(6);  // the protocol and the inside port
    grant.outside.port = ntohs(in.u16());
    in.fill(grant.outside.ip);
    return in.ok() && succeeded && is_ours ? std::optional{grant} : std::nullopt;
  }

  // A router renews or closes a mapping only for whoever shows the same again.
  static ByteView nonce() {
    static const Seed drawn = fresh_seed();
    return ByteView{drawn}.first(kNonceBytes);
  }

  Address gateway_;
  Address inside_;
};

}  // namespace

std::unique_ptr<HomeRouter> pcp_router(const Address& gateway, const Address& inside) {
  return std::make_unique<Pcp>(gateway, inside);
}

}  // namespace tidemesh
