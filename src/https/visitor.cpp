#include "https/visitor.h"

#include <sstream>

#include "https/nameplate.h"

namespace tidemesh::https {
namespace {

constexpr Duration kRequestPatience = 10s;
// The page takes 14 s at 128 kbit/s, and a crowd may be ahead of it.
constexpr Duration kDownloadPatience = 120s;
constexpr size_t kStrangersBytesInASecond = Budget::kLongestHead;

bool accepts_gzip(beast::string_view encodings) {
  for (const auto& [name, parameters] : http::ext_list{encodings}) {
    const auto refuses = [](const auto& each) {
      return beast::iequals(each.first, "q") &&
             each.second.find_first_not_of("0.") == beast::string_view::npos;
    };
    if (beast::iequals(name, "gzip")) return std::none_of(parameters.begin(), parameters.end(), refuses);
  }
  return false;
}

}  // namespace

Server::Visitor::Visitor(Server& server, Tcp::socket socket, const Address& from, Instant now)
    : server_(server), from_(from), came_at_(now), socket_(std::move(socket)) {}

std::function<void(ErrorCode, size_t)> Server::Visitor::then(void (Visitor::*next)()) {
  return [self = shared_from_this(), next](ErrorCode error, size_t) {
    if (self->stage_ != Stage::gone) error ? self->close() : (*self.*next)();
  };
}

std::function<void(ErrorCode)> Server::Visitor::after(void (Visitor::*next)()) {
  return [go_on = then(next)](ErrorCode error) { go_on(error, 0); };
}

void Server::Visitor::start() {
  ErrorCode ignored;
  std::ignore = socket_.set_option(Tcp::no_delay{true}, ignored);
  socket_.async_wait(Tcp::socket::wait_read, after(&Visitor::wait_for_handshake));
}

void Server::Visitor::wait_for_handshake() {
  ErrorCode ignored;
  if (socket_.available(ignored) == 0) return close();
  stage_ = Stage::wants_handshake;
  server_.note_work();
}

void Server::Visitor::shake_hands() {
  stage_ = Stage::busy;
  stream_ = std::make_shared<WebSocket>(std::move(socket_), *server_.certificate_.in_use().context);
  open_budget(*stream_);
  budget_of(*stream_).pace_reading(kStrangersBytesInASecond);
  stream_->next_layer().async_handshake(asio::ssl::stream_base::server, after(&Visitor::read_request));
}

void Server::Visitor::read_request() {
  budget_of(*stream_).announce_write(0);
  read_head(stream_->next_layer(), input_, parser_, then(&Visitor::route));
}

void Server::Visitor::route() {
  const http::request<http::empty_body>& request = parser_.get();
  const beast::string_view path = request.target().substr(0, request.target().find('?'));
  if (path == "/socket" && beast::websocket::is_upgrade(request)) {
    stream_->set_option(beast::websocket::stream_base::decorator(
        [plate = server_.site_.nameplate](beast::websocket::response_type& welcome) {
          welcome.set(kNameplateField, plate);
        }));
    return stream_->async_accept(request, after(&Visitor::challenge));
  }
  if (path != "/") return answer(http::status::not_found);
  http::response_header<> header;
  if (request.method() != http::verb::get && request.method() != http::verb::head) {
    header.set(http::field::allow, "GET, HEAD");
    return answer(http::status::method_not_allowed, {}, header);
  }
  header.set(http::field::etag, server_.page_tag_);
  header.set(http::field::cache_control, "no-cache");
  header.set(http::field::vary, "Accept-Encoding");
  if (request[http::field::if_none_match] == server_.page_tag_)
    return answer(http::status::not_modified, {}, header);
  header.set(http::field::content_type, "text/html; charset=utf-8");
  // The page holds the rest of its policy.
  header.set("Content-Security-Policy", "frame-ancestors 'none'");
  header.set("X-Content-Type-Options", "nosniff");
  const bool takes_gzip = accepts_gzip(request[http::field::accept_encoding]);
  if (takes_gzip) header.set(http::field::content_encoding, "gzip");
  answer(http::status::ok, takes_gzip ? server_.site_.gzipped_page : server_.site_.page, header);
}

void Server::Visitor::answer(http::status status, std::string_view body, http::response_header<> header) {
  header.result(status);
  header.set(http::field::connection, "close");
  if (status != http::status::not_modified)
    header.set(http::field::content_length, std::to_string(body.size()));
  unsent_header_ = header_ = (std::ostringstream{} << header).str();
  unsent_body_ = parser_.get().method() == http::verb::head ? "" : body;
  has_asked_ = !unsent_body_.empty();
  write_more();
}

size_t Server::Visitor::write(size_t most) {
  stage_ = Stage::busy;
  std::string_view& unsent = unsent_header_.empty() ? unsent_body_ : unsent_header_;
  const std::string_view piece = unsent.substr(0, most);
  unsent.remove_prefix(piece.size());
  budget_of(*stream_).announce_write(piece.size());
  asio::async_write(stream_->next_layer(), asio::buffer(piece), then(&Visitor::write_more));
  return piece.size();
}

void Server::Visitor::write_more() {
  if (unsent_header_.empty() && unsent_body_.empty()) {
    has_asked_ = false;
    return stream_->next_layer().async_shutdown(after(&Visitor::close));
  }
  stage_ = Stage::wants_to_write;
  server_.note_work();
}

void Server::Visitor::challenge() {
  const Key nonce = server_.nonces_.next();
  packets_ = carry_packets(stream_);
  packets_->hand_to({[this, nonce](ByteView packet) { take_opening(nonce, packet); }});
  packets_->send(nonce);
}

void Server::Visitor::take_opening(const Key& nonce, ByteView packet) {
  const std::optional<Caller> caller = read_opening(server_.site_.secret, server_.site_.name, nonce, packet);
  if (!caller) return close();
  stage_ = Stage::gone;
  stream_.reset();
  packets_->trust();
  server_.owner_.on_caller(from_, *caller, std::move(packets_));
}

bool Server::Visitor::is_overdue(Instant now) const {
  return now - came_at_ > (has_asked_ ? kDownloadPatience : kRequestPatience);
}

void Server::Visitor::close() {
  stage_ = Stage::gone;
  ErrorCode ignored;
  std::ignore = socket_.close(ignored);
  if (stream_) beast::get_lowest_layer(*stream_).close();
}

}  // namespace tidemesh::https
