#pragma once

#include "daemon/asio.h"

#include <boost/asio/local/stream_protocol.hpp>
#include <filesystem>
#include <memory>

#include "daemon/hub.h"

namespace tidemesh {

// Carries sessions over a Unix socket that only this user can open.
class ApiServer {
 public:
  ApiServer(asio::io_context& io, Hub& hub) : hub_(hub), acceptor_(io), pause_(io) {}
  ~ApiServer();

  // Replaces a socket that a killed node left behind, but never a live one or another kind of file.
  Result<> listen(const std::filesystem::path& path);

 private:
  class Connection;
  void accept();

  Hub& hub_;
  asio::local::stream_protocol::acceptor acceptor_;
  asio::steady_timer pause_;
  std::filesystem::path path_;
  std::vector<std::weak_ptr<Connection>> connections_;
};

}  // namespace tidemesh
