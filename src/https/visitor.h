#pragma once

#include "https/server.h"
#include "https/streams.h"

namespace tidemesh::https {

// One connection to the server, for as long as it is a stranger's. It gets one answer, or opens a WebSocket
// and shows that it has the invitation. Whatever is dear waits until the server gives it a turn.
class Server::Visitor : public std::enable_shared_from_this<Visitor> {
 public:
  enum class Stage : uint8_t { busy, wants_handshake, wants_to_write, gone };

  Visitor(Server& server, Tcp::socket socket, const Address& from, Instant now);

  void start();
  void shake_hands();
  // Sends up to that much of its answer, and says how much it was.
  size_t write(size_t most);
  void close();

  Stage stage() const { return stage_; }
  const Address& from() const { return from_; }
  Instant came_at() const { return came_at_; }
  // For the page, and has yet to get all of it.
  bool has_asked() const { return has_asked_; }
  bool is_overdue(Instant now) const;

 private:
  std::function<void(ErrorCode, size_t)> then(void (Visitor::*next)());
  std::function<void(ErrorCode)> after(void (Visitor::*next)());
  void wait_for_handshake();
  void read_request();
  void route();
  void answer(http::status status, std::string_view body = {}, http::response_header<> header = {});
  void write_more();
  void challenge();
  void take_opening(const Key& nonce, ByteView packet);

  Server& server_;  // it outlives every stage but the last
  Address from_;
  Instant came_at_;
  Stage stage_ = Stage::busy;
  bool has_asked_ = false;

  // Each takes the place of the one before.
  Tcp::socket socket_;
  std::shared_ptr<WebSocket> stream_;
  std::shared_ptr<PacketSocket> packets_;

  beast::flat_buffer input_;
  http::request_parser<http::empty_body> parser_;
  std::string header_;
  std::string_view unsent_header_;
  std::string_view unsent_body_;
};

}  // namespace tidemesh::https
