#include "phone/bridge.h"

#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "client/client.h"
#include "phone/caller_file.h"
#include "phone/registration.h"
#include "phone/sip_call.h"
#include "phone/sip_message.h"
#include "phone/strangers.h"
#include "wire/phone_pin.h"

namespace tidemesh::phone {
namespace {

constexpr Duration kReconnectGap = 500ms;
constexpr Duration kTimeForGoodbyes = 2s;
constexpr Duration kSweepGap = 50ms;
constexpr uint32_t kHashBuckets = 128;

void log_news(const std::string& news) { spdlog::info("{}", news); }

// It is a secret, so it stays out of the log.
void print_pin(const std::string& pin) {
  std::ignore = std::printf("callers key in the PIN %s\n", in_threes(pin).c_str());
  std::ignore = std::fflush(stdout);
}

Seed draw_seed() {
  Seed seed;
  rand_bytes(seed.data(), seed.size());
  return seed;
}

// libre does not hand out its connections, so this is the one moment to tell the server its name (SNI).
void name_server(const SSL* connection, int moment, int) {
  if (moment != SSL_CB_HANDSHAKE_START || SSL_is_server(connection) == 1) return;
  auto* own = const_cast<SSL*>(connection);
  SSL_set_tlsext_host_name(own, X509_VERIFY_PARAM_get0_host(SSL_get0_param(own), 0));
}

// By itself libre takes any certificate.
void trust_only(SSL_CTX* context, const std::string& name) {
  SSL_CTX_set_default_verify_paths(context);
  SSL_CTX_set_info_callback(context, name_server);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  TM_CHECK(X509_VERIFY_PARAM_set1_host(SSL_CTX_get0_param(context), name.c_str(), name.size()) == 1);
}

// Gives the switchboard its sockets and its clock.
class Bridge {
 public:
  Bridge(std::filesystem::path api_socket, Client node, Account account, Prompts prompts, CallerFile& file,
         CallerBook book, const std::atomic<bool>& stop)
      : api_socket_(std::move(api_socket)),
        account_(std::move(account)),
        stop_(stop),
        file_(file),
        board_(std::move(prompts), std::move(book), draw_seed(),
               {.tell_node = [this](const api::Request& request) { is_node_lost_ |= !node_->send(request); },
                .send_sound = [this](CallId id, ByteView packet) { calls_.at(id).send(packet); },
                .hang_up = [this](CallId id) { calls_.erase(id); },
                .report = log_news,
                .show_pin = print_pin},
               api_now()) {
    use_node(std::move(node));
  }

  Result<> run() {
    if (const Result<> open = open_stack(); !open)
      return fail("cannot listen for calls ({}); see --sip-address", open.error().message);
    const auto give_up = [this](const std::string& why) { outcome_ = fail("{}", why); };
    registration_.emplace(stack_.get(), account_, Registration::Outputs{log_news, give_up});
    tick_.start(0s);
    if (account_.transport != SIP_TRANSP_UDP) sweep_.start(kSweepGap);
    re_main(nullptr);
    sip_close(stack_.get(), true);
    const Result<> saved = file_.finish(board_.book());
    return outcome_ ? saved : outcome_;
  }

 private:
  Result<> open_stack() {
    std::array<sa, 8> name_servers{};
    auto count = static_cast<uint32_t>(name_servers.size());
    if (dns_srv_get(nullptr, 0, name_servers.data(), &count) != 0) count = 0;
    return make(dns_, dnsc_alloc, nullptr, name_servers.data(), count)
        .and_then([&] { return make(tls_, tls_alloc, TLS_METHOD_SSLV23, nullptr, nullptr); })
        .and_then([&] {
          trust_only(tls_openssl_context(tls_.get()), account_.server_name);
          return make(
              stack_, sip_alloc, dns_.get(), kHashBuckets, kHashBuckets, kHashBuckets, "Tidemesh",
              +[](void*) { re_cancel(); }, nullptr);
        })
        .and_then([&] {
          return outcome_of(sip_transp_add(stack_.get(), account_.transport, &account_.local, tls_.get()));
        })
        .and_then([&] {
          sa own{};
          const int error = sip_transp_laddr(stack_.get(), &own, account_.transport, &account_.local);
          strangers_ = Strangers{sa_port(&own)};
          return outcome_of(error);
        })
        .and_then([&] {
          return make(all_requests_, sip_listen, stack_.get(), true, kHandler<&Bridge::drops>, this);
        })
        .and_then([&] {
          return make(sessions_, sipsess_listen, stack_.get(), int{kHashBuckets},
                      kHandler<&Bridge::take_call>, this);
        })
        .and_then([&] {
          return make(other_requests_, sip_listen, stack_.get(), true, kHandler<&Bridge::answer_other>, this);
        })
        .and_then([&] {
          return make(
              stray_responses_, sip_listen, stack_.get(), false, +[](const sip_msg*, void*) { return true; },
              nullptr);
        });
  }

  bool drops(const sip_msg* request) {
    const bool is_providers =
        (registration_ && registration_->is_from_provider(*request)) ||
        std::ranges::any_of(calls_, [&](const auto& each) { return each.second.is_meant_by(*request); });
    if (is_providers) strangers_.trust(*request);
    return !is_providers && !strangers_.may_answer(api_now(), *request);
  }

  void sweep() {
    strangers_.sweep(api_now());
    sweep_.start(kSweepGap);
  }

  // The library would print whatever nobody takes, with the secret name in it.
  bool answer_other(const sip_msg* request) {
    const auto reply = [&](uint16_t code, const char* reason) {
      sip_replyf(stack_.get(), request, code, reason, "%s%s", kAllowHeader, kNoBody);
      return true;
    };
    const std::string_view method = text_of(request->met);
    if (method == "OPTIONS") return reply(200, "OK");
    return method == "CANCEL" ? reply(481, "Transaction Does Not Exist") : reply(501, "Not Implemented");
  }

  void take_call(const sip_msg* invite) {
    const auto refuse = [&](uint16_t code, const char* reason, const std::string& headers = "") {
      sip_treplyf(nullptr, nullptr, stack_.get(), invite, false, code, reason, "%s%s", headers.c_str(),
                  kNoBody);
    };
    if (!registration_ || !registration_->is_from_provider(*invite)) {
      sip_reply(stack_.get(), invite, 403, "Forbidden");
      return;
    }
    if (!board_.has_room()) return refuse(486, "Busy Here");
    if (const std::optional<std::string> unmet = unmet_requirement(*invite)) {
      spdlog::warn("a call is refused: it requires an extension of SIP that the bridge lacks");
      return refuse(420, "Bad Extension", fmt::format("Unsupported: {}\r\n", *unmet));
    }
    const std::optional<std::string_view> offer = sdp_in(*invite);
    if (!offer) {
      spdlog::warn("a call is refused: its body holds no SDP");
      return refuse(415, "Unsupported Media Type", "Accept: application/sdp, multipart/mixed\r\n");
    }
    const CallId id = ++last_call_;
    SipCall& call =
        calls_.try_emplace(id, id, stack_.get(), board_, [this, id] { end_call(id); }).first->second;
    const Result<> answered = call.answer(sessions_.get(), *invite, *offer, account_);
    if (answered) return;
    spdlog::warn("a call is refused: {}", answered.error().message);
    end_call(id);
    refuse(488, "Not Acceptable Here");
  }

  void end_call(CallId id) {
    board_.end_call(id);
    calls_.erase(id);
  }

  void use_node(Client node) {
    fd_listen(node_.emplace(std::move(node)).fd(), FD_READ, kHandler<&Bridge::read_node>, this);
    is_node_lost_ = false;
    board_.note_connected();
  }

  void read_node(int /*flags*/) {
    is_node_lost_ |= !node_->pump();
    while (const std::optional<api::Notice> notice = node_->next()) board_.handle(api_now(), *notice);
    if (!is_node_lost_) return;
    spdlog::warn("the node has stopped; callers hold until it is back");
    board_.note_disconnected(api_now());
    fd_close(node_->fd());
    node_.reset();
    reconnect_.start(kReconnectGap);
  }

  void reconnect() {
    Result<Client> node = Client::connect(api_socket_);
    if (!node) return reconnect_.start(kReconnectGap);
    spdlog::info("the node is back");
    use_node(std::move(*node));
  }

  void tick() {
    if (stop_ || !outcome_) return say_goodbyes();
    if (node_) read_node(0);
    board_.handle_timeout(api_now());
    if (const Result<> saved = file_.tend(api_now(), board_.book()); !saved)
      spdlog::warn("{}; the bridge keeps trying", saved.error().message);
    tick_.start(board_.next_wake() - api_now());
  }

  void say_goodbyes() {
    while (!calls_.empty()) end_call(calls_.begin()->first);
    registration_.reset();
    sessions_.reset();
    sip_close(stack_.get(), false);
    exit_.start(kTimeForGoodbyes);
  }

  std::filesystem::path api_socket_;
  Account account_;
  const std::atomic<bool>& stop_;
  std::optional<Client> node_;
  bool is_node_lost_ = false;
  CallerFile& file_;
  Switchboard board_;
  Owned<dnsc> dns_;
  Owned<tls> tls_;
  Owned<sip> stack_;
  Strangers strangers_{0};
  Owned<sip_lsnr> all_requests_;
  Owned<sipsess_sock> sessions_;
  Owned<sip_lsnr> other_requests_;
  Owned<sip_lsnr> stray_responses_;
  std::optional<Registration> registration_;
  std::map<CallId, SipCall> calls_;
  CallId last_call_ = 0;
  Result<> outcome_;
  Timer tick_{[this] { tick(); }};
  Timer sweep_{[this] { sweep(); }};
  Timer reconnect_{[this] { reconnect(); }};
  Timer exit_{re_cancel};
};

}  // namespace

Result<> run_bridge(const std::filesystem::path& api_socket, const media::PhoneOptions& options,
                    const std::atomic<bool>& stop) {
  dbg_init(DBG_EMERG, DBG_NONE);  // or any stranger's packet would be logged
  Result<Account> account = outcome_of(libre_init()).and_then([&] { return Account::from(options); });
  if (!account) return tl::unexpected{account.error()};
  Result<Client> node = Client::connect(api_socket);
  if (!node) return tl::unexpected{node.error()};
  Result<CallerFile> file = CallerFile::open(options.state, account->user);
  Result<CallerBook> book = file.and_then(&CallerFile::read);
  if (!book) return tl::unexpected{book.error()};
  return speak_prompts(options.languages).and_then([&](Prompts prompts) {
    return Bridge{
        api_socket, std::move(*node), std::move(*account), std::move(prompts), *file, std::move(*book), stop}
        .run();
  });
}

}  // namespace tidemesh::phone
