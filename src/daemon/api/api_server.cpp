#include "daemon/api/api_server.h"

#include <spdlog/spdlog.h>

#include <boost/asio/write.hpp>

#include "client/client.h"
#include "daemon/api/api_session.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

using Socket = LocalListener::Socket;

constexpr size_t kMaxClients = 64;

}  // namespace

// Lives for as long as a read or a write of its own is under way.
class ApiServer::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Socket socket, Hub& hub) : socket_(std::move(socket)) {
    socket_.non_blocking(true);
    session_.emplace(hub, [this] { write(); });
  }

  void read() {
    socket_.async_read_some(asio::buffer(input_),
                            [this, self = shared_from_this()](ErrorCode error, size_t count) {
                              if (error || !session_) return finish();
                              session_->feed({input_.data(), count});
                              read();
                            });
  }

  void close() {
    session_.reset();
    ErrorCode ignored;
    socket_.close(ignored);
  }

 private:
  void finish() {
    if (session_) session_->finish();
    write();
    close();
  }

  void write() {
    if (writing_ || !session_) return;
    session_->take_output(output_);
    ErrorCode error;
    // Nearly always the socket takes it all, and the loop is spared a completion to run.
    const size_t written = output_.empty() ? 0 : socket_.write_some(asio::buffer(output_), error);
    if (written < output_.size()) return write_slowly(written);
    // This ends the read, which closes the connection; the session may not be destroyed from here.
    if (session_->ended()) socket_.shutdown(Socket::shutdown_both, error);
  }

  void write_slowly(size_t from) {
    writing_ = true;
    asio::async_write(socket_, asio::buffer(output_) + from,
                      [this, self = shared_from_this()](ErrorCode error, size_t) {
                        writing_ = false;
                        // After a failure the read goes on to the end of what the client sent, and closes.
                        if (!error) write();
                      });
  }

  Socket socket_;
  std::optional<ApiSession> session_;
  std::array<uint8_t, 16 * 1024> input_;
  Bytes output_;
  bool writing_ = false;
};

ApiServer::ApiServer(asio::io_context& io, Hub& hub)
    : hub_(hub), listener_(io, [this](Socket socket) { take(std::move(socket)); }) {}

ApiServer::~ApiServer() {
  for (const auto& weak : connections_) {
    if (const auto connection = weak.lock()) connection->close();
  }
}

Result<> ApiServer::listen(const std::filesystem::path& path, bool no_room_for_folder) {
  if (!fits_a_socket(path)) {
    return fail("the path {} is too long for a socket; choose a shorter one with --socket", path.string());
  }
  if (Client::connect(path))
    return fail("another node answers at {}; stop it, or choose another --socket", path.string());
  const ErrorCode error = listener_.listen(path);
  if (error == boost::system::errc::no_space_on_device || (error && no_room_for_folder)) {
    spdlog::warn(
        "there is no room for {}, so `tidemesh status` and other tools cannot reach this node; free some "
        "space and restart it",
        path.string());
    return {};
  }
  if (error)
    return fail("cannot make the socket {} ({}); choose another path with --socket", path.string(),
                error.message());
  return {};
}

void ApiServer::take(Socket socket) {
  std::erase_if(connections_, [](const auto& weak) { return weak.expired(); });
  if (connections_.size() < kMaxClients) {
    const auto connection = std::make_shared<Connection>(std::move(socket), hub_);
    connections_.push_back(connection);
    connection->read();
  } else {
    Bytes refusal;
    api::encode(api::Refused{api::type_of(api::Hello{}), "this node has too many clients; close one"},
                refusal);
    ErrorCode ignored;
    socket.write_some(asio::buffer(refusal), ignored);
  }
}

}  // namespace tidemesh
