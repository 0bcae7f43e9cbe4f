#include "daemon/api/http_server.h"

// Boost 1.74 uses <utility> without including it.
#include <utility>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/websocket.hpp>

#include "daemon/api/api_session.h"
#include "daemon/api/hub.h"
#include "daemon/api/metrics.h"
#include "daemon/api/page_access.h"
#include "daemon/api/page_files.h"
#include "https/tcp_stream.h"
#include "platform/listeners.h"
#include "platform/tcp_peer.h"
#include "session/overview_json.h"

namespace tidemesh {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using Tcp = asio::ip::tcp;
using Response = http::response<http::string_body>;

constexpr size_t kMaxConnections = 64;
constexpr Duration kRequestPatience = 10s;
constexpr Duration kAcceptRetry = 100ms;
// Below the ports that Linux hands out by itself.
constexpr int kFirstPort = 20'000, kPortCount = 12'000, kPortAttempts = 20;
constexpr size_t kReadBytes = 64 * 1024;
constexpr const char* kPlainText = "text/plain; charset=utf-8";
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

// Without a hub it is the start page.
struct Site {
  PageKeys keys;
  Hub* hub = nullptr;
  HttpServer::Form form;
  uint16_t port = 0;
};

const char* content_type(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  return name.ends_with(".svg") ? "image/svg+xml" : kPlainText;
}

Response response_of(http::status status, std::string_view body, const char* type = kPlainText) {
  Response response{status, 11, std::string{body}};
  response.set(http::field::content_type, type);
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy", kContentSecurityPolicy);
  response.set("Cross-Origin-Resource-Policy", "same-origin");
  response.set("Referrer-Policy", "no-referrer");
  response.set("X-Content-Type-Options", "nosniff");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

Response opener() {
  Response response = response_of(http::status::ok, opener_page(), content_type(".html"));
  response.set("Content-Security-Policy", opener_policy());
  // With none, the browser would hide the form's origin too.
  response.set("Referrer-Policy", "same-origin");
  return response;
}

std::string metrics_of(Hub& hub) {
  const Result<api::Overview> overview = answer_overview(hub.host().now(), hub.node(), hub.node().id(), {});
  return render_metrics(hub.status()) + (overview ? render_overview_metrics(overview->json) : "");
}

PageRequest describe(const http::request<http::string_body>& request) {
  const auto view = [](auto text) { return std::string_view{text.data(), text.size()}; };
  PageRequest described{.target = view(request.target()),
                        .host = view(request[http::field::host]),
                        .websocket = boost::beast::websocket::is_upgrade(request),
                        .is_post = request.method() == http::verb::post,
                        // A WebSocket's request has no Sec-Fetch headers.
                        .is_from_browser = request.count("Sec-Fetch-Mode") > 0 ||
                                           view(request[http::field::user_agent]).starts_with("Mozilla/"),
                        .is_for_a_tab = request["Sec-Fetch-Dest"] == "document"};
  if (request.count(http::field::origin) > 0) described.origin = view(request[http::field::origin]);
  return described;
}

// Answers one request and closes, or becomes a WebSocket that carries one session. What is under way on its
// socket keeps it alive.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Tcp::socket socket, Site site)
      : stream_(std::move(socket)), patience_(stream_.get_executor()), site_(std::move(site)) {}

  void start() {
    patience_.expires_after(kRequestPatience);
    patience_.async_wait([self = shared_from_this()](error_code cancelled) {
      if (!cancelled) self->close();
    });
    parser_.body_limit(site_.form ? HttpServer::kMaxFormBytes : 0);
    https::open_budget(stream_);
    https::read_head(stream_.next_layer(), head_, parser_, then([this](size_t) { route(); }));
  }

  void close() {
    error_code ignored;
    socket().close(ignored);
    patience_.cancel();
    session_.reset();
  }

  bool has_session() const { return session_.has_value(); }

 private:
  Tcp::socket& socket() { return stream_.next_layer().socket(); }

  // A completion handler that closes on an error, and does nothing once closed: the hub may be gone by then.
  std::function<void(error_code, size_t)> then(std::function<void(size_t)> next) {
    return [self = shared_from_this(), next = std::move(next)](error_code error, size_t bytes) {
      error || !self->socket().is_open() ? self->close() : next(bytes);
    };
  }

  void route() {
    const PageRequest request = describe(request_);
    if (const std::optional<std::string> proof = answer_challenge(request, site_.keys, site_.port))
      return respond(response_of(http::status::ok, *proof));
    const Result<Admitted> admitted = admit(request, site_.keys);
    if (!admitted) return respond(response_of(http::status::forbidden, admitted.error().message));
    const auto [name, access] = *admitted;
    // Whoever held this port while the node was stopped may have been sent the address.
    if (name != "metrics" && is_from_another_user(static_cast<int>(socket().native_handle()))) {
      return respond(response_of(http::status::forbidden,
                                 "This page is only for the user who runs Tidemesh. Open it, or forward its "
                                 "port, as that user."));
    }
    if (access == Access::opener) return respond(opener());
    if (access != Access::all &&
        (name == "api" || name == "form" || name == "index.html" || name == "start.html"))
      return respond(response_of(http::status::forbidden, "Open the page in a tab of its own."));
    if (name == "api" && request.websocket && site_.hub) return upgrade();
    if (name == "form" && request.is_post && site_.form) return read_form();
    respond(answer(name));
  }

  void read_form() {
    if (parser_.chunked()) return respond(response_of(http::status::length_required, "Give its length."));
    https::budget_of(stream_).trust();
    http::async_read(stream_.next_layer(), head_, parser_, then([this](size_t) { take_form(); }));
  }

  void take_form() {
    site_.form(request_.body(), [self = shared_from_this()](const Result<std::string>& reply) {
      self->respond(reply ? response_of(http::status::ok, *reply)
                          : response_of(http::status::bad_request, reply.error().message));
    });
  }

  void respond(Response response) {
    response_ = std::move(response);
    http::async_write(socket(), response_, then([this](size_t) { close(); }));
  }

  Response answer(std::string_view name) const {
    if (request_.method() != http::verb::get &&
        (request_.method() != http::verb::post || name != "index.html"))
      return response_of(http::status::method_not_allowed, "Use GET.");
    if (name == "metrics" && site_.hub) return response_of(http::status::ok, metrics_of(*site_.hub));
    if (name == "index.html" && !site_.hub) name = "start.html";
    const std::optional<std::string_view> file = page_file(name) ? page_file(name) : effect_file(name);
    if (!file) return response_of(http::status::not_found, "There is no such page.");
    if (name != "index.html" && name != "start.html")
      return response_of(http::status::ok, *file, content_type(name));
    Response page =
        response_of(http::status::ok, tie_to_run(std::string{*file}, site_.keys), content_type(name));
    // Another document of this origin may have opened the tab, and must not reach into it.
    page.set("Cross-Origin-Opener-Policy", "noopener-allow-popups");
    return page;
  }

  void upgrade() {
    error_code ignored;
    socket().set_option(Tcp::no_delay{true}, ignored);
    stream_.binary(true);
    stream_.auto_fragment(false);
    auto opened = then([this](size_t) {
      patience_.cancel();
      https::budget_of(stream_).trust();
      session_.emplace(*site_.hub, [this] { write(); });
      input_.resize(kReadBytes);
      read();
    });
    stream_.async_accept(request_, [opened](error_code error) { opened(error, 0); });
  }

  void read() {
    stream_.async_read_some(asio::buffer(input_), then([this](size_t bytes) {
                              session_->feed(ByteView{input_}.first(bytes));
                              read();
                            }));
  }

  void write() {
    if (writing_) return;
    session_->take_output(output_);
    if (!output_.empty()) {
      writing_ = true;
      stream_.async_write(asio::buffer(output_), then([this](size_t) {
                            writing_ = false;
                            write();
                          }));
    } else if (session_->ended()) {
      // The session may be the caller, so it cannot be destroyed here.
      asio::post(stream_.get_executor(), [self = shared_from_this()] { self->close(); });
    }
  }

  boost::beast::websocket::stream<https::TcpStream, /*deflateSupported=*/false> stream_;
  asio::steady_timer patience_;
  Site site_;
  boost::beast::flat_buffer head_;
  http::request_parser<http::string_body> parser_;
  const http::request<http::string_body>& request_ = parser_.get();
  Response response_;
  std::optional<ApiSession> session_;
  Bytes input_;
  Bytes output_;
  bool writing_ = false;
};

class Listener : public HttpServer {
 public:
  Listener(Tcp::acceptor acceptor, Site site)
      : acceptor_(std::move(acceptor)), retry_(acceptor_.get_executor()), site_(std::move(site)) {
    site_.port = acceptor_.local_endpoint().port();
    accept();
  }

  ~Listener() override {
    for (const auto& weak : connections_) {
      if (const auto connection = weak.lock()) connection->close();
    }
  }

  std::string url() const override {
    return fmt::format("http://127.0.0.1:{}/{}/", site_.port, site_.keys.address);
  }

 private:
  void accept() {
    acceptor_.async_accept([this, alive = std::weak_ptr{alive_}](error_code error, Tcp::socket socket) {
      if (alive.expired()) return;
      if (!error) take(std::move(socket));
      // An error such as running out of files would otherwise spin the loop that the meeting runs on.
      retry_.expires_after(error ? kAcceptRetry : Duration{});
      retry_.async_wait([this, alive](error_code) {
        if (!alive.expired()) accept();
      });
    });
  }

  void take(Tcp::socket socket) {
    std::erase_if(connections_, [](const auto& weak) { return weak.expired(); });
    if (connections_.size() >= kMaxConnections && !close_oldest_stranger()) return;
    const auto connection = std::make_shared<Connection>(std::move(socket), site_);
    connections_.push_back(connection);
    connection->start();
  }

  // So that idle connections from somebody without the token cannot lock the user out.
  bool close_oldest_stranger() {
    const auto oldest =
        std::ranges::find_if(connections_, [](auto& weak) { return !weak.lock()->has_session(); });
    if (oldest == connections_.end()) return false;
    oldest->lock()->close();
    connections_.erase(oldest);
    return true;
  }

  Tcp::acceptor acceptor_;
  asio::steady_timer retry_;
  Site site_;
  std::vector<std::weak_ptr<Connection>> connections_;      // oldest first
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // handlers can outlive the server
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(asio::io_context& io, Hub& hub,
                                                      std::optional<uint16_t> port, std::string token,
                                                      std::string key, Form form) {
  const int first = port.value_or(kFirstPort + Reader{hub.node().id().key}.u32() % kPortCount);
  for (int attempt = 0;; ++attempt) {
    try {
      Tcp::acceptor acceptor =
          listen_tcp(io, {asio::ip::address_v4::loopback(), static_cast<uint16_t>(first + attempt)});
      return std::make_unique<Listener>(
          std::move(acceptor), Site{PageKeys::draw(std::move(token), std::move(key)), &hub, std::move(form)});
    } catch (const boost::system::system_error& error) {
      if (!port && attempt < kPortAttempts) continue;
      return fail("cannot serve the page on port {} ({}); choose another with --page-port", first,
                  error.code().message());
    }
  }
}

Result<std::unique_ptr<HttpServer>> HttpServer::start(asio::io_context& io, Form form, std::string token) {
  try {
    return std::make_unique<Listener>(listen_tcp(io, {asio::ip::address_v4::loopback(), 0}),
                                      Site{.keys = PageKeys::draw(token, token), .form = std::move(form)});
  } catch (const boost::system::system_error& error) {
    return fail("cannot serve the start page ({}); use `tidemesh join INVITATION`", error.code().message());
  }
}

}  // namespace tidemesh
