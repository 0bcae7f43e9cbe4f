#include "https/dial.h"

#include <fmt/format.h>

#include <future>
#include <list>
#include <thread>

#include "https/nameplate.h"
#include "https/streams.h"
#include "platform/authorities.h"
#include "platform/clock.h"

namespace tidemesh::https {
namespace {

using Endpoints = std::vector<Tcp::endpoint>;

constexpr Duration kNextAddressAfter = 250ms;  // as RFC 8305 advises

// Reading the authorities takes tens of milliseconds.
asio::ssl::context make_client_context() {
  asio::ssl::context context{asio::ssl::context::tls_client};
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.native_handle(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_default_verify_paths(context.native_handle());
  for (const Bytes& der : further_authorities()) {
    const uint8_t* start = der.data();
    X509* authority = d2i_X509(nullptr, &start, static_cast<long>(der.size()));
    if (authority) X509_STORE_add_cert(SSL_CTX_get_cert_store(context.native_handle()), authority);
    X509_free(authority);
  }
  return context;
}

// On a thread that leaving need not wait for.
std::future<Endpoints> look_up(const DoorName& name) {
  std::packaged_task task{[name] {
    asio::io_context io;
    ErrorCode ignored;
    const auto found = Tcp::resolver{io}.resolve(name.host, std::to_string(name.port), ignored);
    return Endpoints{found.begin(), found.end()};
  }};
  std::future<Endpoints> coming = task.get_future();
  std::thread{std::move(task)}.detach();
  return coming;
}

bool is_ready(const auto& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

}  // namespace

class Dial::Steps : public std::enable_shared_from_this<Steps> {
 public:
  Steps(asio::io_context& io, DoorName door, std::optional<Proxy> proxy)
      : io_(io), door_(std::move(door)), proxy_(std::move(proxy)) {}

  std::optional<Outcome> poll() {
    if (is_ready(endpoints_) && is_ready(context_)) begin();
    if (!untried_.empty() && host_now() >= next_try_at_) try_next_address();
    return std::exchange(outcome_, {});
  }

  std::string nameplate() const { return std::string{welcome_[kNameplateField]}; }

  void give_up() {
    end_race();
    if (stream_) tcp().close();
  }

 private:
  TcpStream& tcp() { return beast::get_lowest_layer(*stream_); }
  std::string authority() const { return fmt::format("{}:{}", door_.host, door_.port); }

  std::function<void(ErrorCode)> then(const char* failure, void (Steps::*next)()) {
    return [self = shared_from_this(), failure, next](ErrorCode error) {
      if (!error) return (*self.*next)();
      if (budget_of(*self->stream_).is_exceeded()) error = asio::error::message_size;
      const long verdict = SSL_get_verify_result(self->stream_->next_layer().native_handle());
      self->outcome_ = verdict == X509_V_OK
                           ? fail("{} ({})", failure, error.message())
                           : fail("its certificate is refused ({})", X509_verify_cert_error_string(verdict));
    };
  }
  auto then_whatever(const char* failure, void (Steps::*next)()) {
    return [go_on = then(failure, next)](ErrorCode error, const auto&) { go_on(error); };
  }

  void begin() {
    asio::ssl::context context = context_.get();
    untried_ = endpoints_.get();
    if (untried_.empty()) {
      outcome_ = fail("the DNS does not know {}", proxy_ ? proxy_->name.host : door_.host);
      return;
    }
    stream_ = std::make_shared<WebSocket>(io_, context);
  }

  // Those that were tried before go on, since an address that drops packets never says so.
  void try_next_address() {
    next_try_at_ = host_now() + kNextAddressAfter;
    const auto socket = racing_.emplace(racing_.end(), io_);
    socket->async_connect(untried_.front(), [self = shared_from_this(), socket](ErrorCode error) {
      if (!self->racing_.empty()) self->take_connection(socket, error);
    });
    untried_.erase(untried_.begin());
  }

  void take_connection(std::list<Tcp::socket>::iterator socket, ErrorCode error) {
    if (error) {
      racing_.erase(socket);
      if (!untried_.empty()) try_next_address();
      if (racing_.empty())
        outcome_ = fail("{} does not answer ({})", proxy_ ? "the proxy" : "it", error.message());
      return;
    }
    tcp().socket() = std::move(*socket);
    end_race();
    open_budget(*stream_);
    proxy_ ? ask_proxy() : shake_hands();
  }

  void end_race() {
    untried_.clear();
    racing_.clear();
  }

  void ask_proxy() {
    request_ = {http::verb::connect, authority(), 11};
    request_.set(http::field::host, authority());
    if (proxy_ && !proxy_->authorization.empty())
      request_.set(http::field::proxy_authorization, proxy_->authorization);
    http::async_write(tcp(), request_, then_whatever("the proxy hung up", &Steps::hear_proxy));
  }

  void hear_proxy() {
    answer_.skip(true);
    read_head(tcp(), input_, answer_, then_whatever("the proxy hung up", &Steps::heed_proxy));
  }

  void heed_proxy() {
    const unsigned status = answer_.get().result_int();
    if (status / 100 == 2) return shake_hands();
    outcome_ = fail("the proxy refuses with status {}{}", status,
                    status == 407 ? "; give --proxy http://USER:PASSWORD@HOST:PORT" : "");
  }

  void shake_hands() {
    SSL* native = stream_->next_layer().native_handle();
    SSL_ctrl(native, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, door_.host.data());
    SSL_set1_host(native, door_.host.c_str());
    stream_->next_layer().async_handshake(asio::ssl::stream_base::client,
                                          then("TLS failed", &Steps::upgrade));
  }

  void upgrade() {
    stream_->async_handshake(welcome_, authority(), "/socket", then("it takes no WebSocket", &Steps::finish));
  }
  void finish() { outcome_ = carry_packets(std::move(stream_)); }

  asio::io_context& io_;
  DoorName door_;
  std::optional<Proxy> proxy_;
  std::future<Endpoints> endpoints_ = look_up(proxy_ ? proxy_->name : door_);
  std::future<asio::ssl::context> context_ = std::async(std::launch::async, make_client_context);
  Endpoints untried_;
  std::list<Tcp::socket> racing_;
  Instant next_try_at_ = kLongAgo;
  std::shared_ptr<WebSocket> stream_;
  http::request<http::empty_body> request_;
  beast::flat_buffer input_;
  http::response_parser<http::empty_body> answer_;
  beast::websocket::response_type welcome_;
  std::optional<Outcome> outcome_;
};

Dial::Dial(asio::io_context& io, const DoorName& door, const std::optional<Proxy>& proxy)
    : steps_(std::make_shared<Steps>(io, door, proxy && proxy->serves(door) ? proxy : std::nullopt)) {}

Dial::~Dial() { steps_->give_up(); }

std::optional<Dial::Outcome> Dial::poll() { return steps_->poll(); }

std::string Dial::nameplate() const { return steps_->nameplate(); }

}  // namespace tidemesh::https
