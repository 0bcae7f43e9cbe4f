#pragma once

#include "platform/asio.h"

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <filesystem>
#include <functional>
#include <memory>

namespace tidemesh {

// On a port that no other program shares, and that is free again as soon as this process dies. Throws, as
// Asio does.
asio::ip::tcp::acceptor listen_tcp(asio::io_context& io, const asio::ip::tcp::endpoint& where);

// Takes connections from this user's own programs, which find it by a path: see connect_locally().
class LocalListener {
 public:
  using Socket = asio::generic::stream_protocol::socket;

  LocalListener(asio::io_context& io, std::function<void(Socket)> take);
  ~LocalListener();

  // Replaces what a killed listener left at `path`, but never another kind of file.
  ErrorCode listen(const std::filesystem::path& path);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidemesh
