#include "phone/registration.h"

#include <netinet/tcp.h>

#include <utility>

namespace tidemesh::phone {
namespace {

// A provider that restarts may have forgotten the bridge, and nothing says so.
constexpr uint32_t kExpirySeconds = 60;
constexpr uint32_t kRenewAtPercent = 50;
// Shorter than NATs remember a flow.
constexpr Duration kProviderPingGap = 15s;
// The library would wait for up to half an hour.
constexpr Duration kRetryGap = 3s;
// Providers block an address that keeps failing to log in.
constexpr Duration kRetryGapIfRefused = 60s;
// By itself the kernel would try a dead connection for 15 minutes, and the library would go on using it.
constexpr unsigned kUnacknowledgedMs = 12'000;

// Negative for UDP, and once the connection is closed.
int socket_of(const sip_msg* message) { return tcp_conn_fd(sip_msg_tcpconn(message)); }

// This end of the way to the provider, as both see it. The provider sends calls back along the registered
// one.
std::string flow_of(const sip_msg& response) {
  pl address{};
  pl port{};
  msg_param_decode(&response.via.params, "received", &address);
  msg_param_decode(&response.via.params, "rport", &port);
  return fmt::format("{} {} {}", sa_port(&response.dst), text_of(address), text_of(port));
}

}  // namespace

Registration::Registration(sip* stack, Account& account, Outputs outputs)
    : stack_(stack),
      account_(account),
      out_(std::move(outputs)),
      secret_user_(fmt::format("{}-{:016x}", account.user, rand_u64())) {
  retry_.start(0s);
}

bool Registration::is_from_provider(const sip_msg& request) const {
  return request.tp == account_.transport && ((provider_ && sa_cmp(&request.src, &*provider_, SA_ALL)) ||
                                              text_of(request.uri.user).starts_with(secret_user_));
}

void Registration::begin() {
  const std::string registrar = "sip:" + account_.domain;
  const std::string own = fmt::format("sip:{}@{}", account_.user, account_.domain);
  // The library goes on trying to take the last one back, which must not end this one.
  const std::string contact = fmt::format("{}-{}", secret_user_, ++attempts_);
  const char* route = account_.route.c_str();
  const Result<> sent =
      make(pings_, sip_dialog_alloc, registrar.c_str(), registrar.c_str(), nullptr, own.c_str(), &route, 1u)
          .and_then([&] {
            return make(registration_, sipreg_register, stack_, registrar.c_str(), own.c_str(), nullptr,
                        own.c_str(), kExpirySeconds, contact.c_str(), &route, 1u, 0,
                        kHandler<&Account::give_credentials>, &account_, false,
                        kHandler<&Registration::take_response>, this, nullptr, nullptr);
          });
  if (!sent) return note_failure(sent.error().message, kRetryGap);
  sipreg_set_rwait(registration_.get(), kRenewAtPercent);
}

void Registration::take_response(int error, const sip_msg* response) {
  if (response == nullptr || error != 0) {
    // Something on the way may acknowledge what it does not pass on.
    if (const int socket = socket_of(accepted_.get()); socket >= 0 && error == ETIMEDOUT)
      shutdown(socket, SHUT_RDWR);
    const bool may_lack_tls = !provider_ && account_.transport == SIP_TRANSP_TLS;
    const char* why = error == EDESTADDRREQ ? "its name is not found" : std::strerror(error);
    return note_failure(
        fmt::format("{}{}", why,
                    may_lack_tls ? "; it must offer TLS with a valid certificate, or see --transport" : ""),
        kRetryGap);
  }
  const uint16_t code = response->scode;
  if (code >= 300) {
    const std::string why = fmt::format("it answers with status {}", code);
    const bool is_refused = code == 401 || code == 403 || code == 404 || code == 407;
    if (!is_refused || provider_)
      return note_failure(why, is_refused ? kRetryGapIfRefused : kProviderPingGap);
    return out_.give_up(fmt::format("{} refuses the account or its password: {}", account_.domain, why));
  }
  if (const int socket = socket_of(response); socket >= 0)
    setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedMs, sizeof kUnacknowledgedMs);
  accepted_.reset(static_cast<sip_msg*>(mem_ref(const_cast<sip_msg*>(response))));
  provider_ = response->src;
  flow_ = flow_of(*response);
  retry_.stop();
  ping_.start(kProviderPingGap);
  const std::string news = fmt::format("taking the calls of {}@{}", account_.user, account_.domain);
  if (std::exchange(news_, news) != news) out_.report(news);
}

void Registration::note_failure(const std::string& why, Duration retry_after) {
  ping_.stop();
  retry_.start(retry_after);
  const std::string news = fmt::format("still trying to register with {} ({})", account_.domain, why);
  if (std::exchange(news_, news) != news) out_.report(news);
}

void Registration::ping() {
  ping_.start(kProviderPingGap);
  ping_under_way_.give_up();
  sip_drequestf(&ping_under_way_.request, stack_, true, "OPTIONS", pings_.get(), 0, nullptr, nullptr,
                kHandler<&Registration::take_pong>, this, kNoBody);
}

// Some providers never answer these, so silence says nothing.
void Registration::take_pong(int error, const sip_msg* response) {
  if (response != nullptr ? flow_of(*response) != flow_ : error != ETIMEDOUT) retry_.start(0s);
}

}  // namespace tidemesh::phone
