// NAT-PMP (RFC 6886).

#include "daemon/router.h"

#include <natpmp.h>

#include "platform/inet.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

constexpr uint16_t kServerPort = 5351;

// A socket for each exchange, so that a late answer to one is not taken for that to the next.
class Exchange {
 public:
  // With no gateway, the library finds the default one.
  explicit Exchange(const std::optional<Address>& gateway)
      : open_(initnatpmp(&client_, gateway.has_value(), gateway ? htonl(gateway->v4_ip()) : 0) == 0) {}
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange() { closenatpmp(&client_); }

  std::optional<Address> gateway() const {
    return open_ ? std::optional{Address::v4(ntohl(client_.gateway), kServerPort)} : std::nullopt;
  }
  bool speaks_another_version() const { return result_ == NATPMP_ERR_UNSUPPORTEDVERSION; }

  std::optional<natpmpresp_t> ask_address() {
    return answer_to(open_ ? sendpublicaddressrequest(&client_) : -1, NATPMP_RESPTYPE_PUBLICADDRESS);
  }
  std::optional<natpmpresp_t> ask_mapping(uint16_t inside, uint16_t outside, std::chrono::seconds lease) {
    const auto seconds = static_cast<uint32_t>(lease.count());
    return answer_to(
        open_ ? sendnewportmappingrequest(&client_, NATPMP_PROTOCOL_UDP, inside, outside, seconds) : -1,
        NATPMP_RESPTYPE_UDPPORTMAPPING);
  }

 private:
  std::optional<natpmpresp_t> answer_to(int sent, uint16_t type) {
    natpmpresp_t answer{};
    result_ = sent < 0 ? sent : NATPMP_TRYAGAIN;
    for (int i = 0; i < HomeRouter::kPolls && result_ == NATPMP_TRYAGAIN; ++i) {
      Awaited router{.fd = client_.s};
      wait_for({&router, 1}, HomeRouter::kPoll);
      result_ = readnatpmpresponseorretry(&client_, &answer);
      if (result_ != 0 || answer.type == type) continue;
      // The library repeats a request after 250 ms, so a slow router answers the last one twice.
      client_.has_pending_request = 1;
      result_ = NATPMP_TRYAGAIN;
    }
    return result_ == 0 ? std::optional{answer} : std::nullopt;
  }

  natpmp_t client_{};
  bool open_;
  int result_ = 0;
};

class NatPmp final : public HomeRouter {
 public:
  NatPmp(const Address& gateway, const Address& inside) : gateway_(gateway), inside_(inside) {}

  const char* protocol() const override { return pcp_ ? pcp_->protocol() : "NAT-PMP"; }

  std::optional<Grant> map(const std::optional<Address>& held) override {
    if (pcp_) return pcp_->map(held);
    Exchange exchange{gateway_};
    const auto address = exchange.ask_address();
    // A router that has only PCP must say so (RFC 6887, 9), so a silent one costs no second wait.
    if (exchange.speaks_another_version()) return (pcp_ = pcp_router(gateway_, inside_))->map(held);
    // A router that has restarted can then give the same port again (3.3).
    const auto mapping =
        address ? exchange.ask_mapping(inside_.port, held.value_or(inside_).port, kLease) : std::nullopt;
    if (!address || !mapping) return std::nullopt;
    return Grant{Address::v4(ntohl(address->pnu.publicaddress.addr.s_addr),
                             mapping->pnu.newportmapping.mappedpublicport),
                 std::chrono::seconds{mapping->pnu.newportmapping.lifetime}};
  }

  void unmap(const Address& held) override {
    if (pcp_) return pcp_->unmap(held);
    Exchange{gateway_}.ask_mapping(inside_.port, 0, 0s);
  }

 private:
  Address gateway_;
  Address inside_;
  std::unique_ptr<HomeRouter> pcp_;
};

}  // namespace

std::optional<Address> default_gateway() { return Exchange{std::nullopt}.gateway(); }

std::unique_ptr<HomeRouter> nat_pmp_router(const Address& gateway, const Address& inside) {
  return std::make_unique<NatPmp>(gateway, inside);
}

}  // namespace tidemesh
