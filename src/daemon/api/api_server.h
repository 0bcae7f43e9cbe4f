#pragma once

#include <filesystem>
#include <memory>

#include "daemon/api/hub.h"
#include "platform/listeners.h"

namespace tidemesh {

// Carries sessions over a local socket that only this user can open.
class ApiServer {
 public:
  ApiServer(asio::io_context& io, Hub& hub);
  ~ApiServer();

  // Replaces a socket that a killed node left behind, but never a live one or another kind of file.
  Result<> listen(const std::filesystem::path& path, bool no_room_for_folder = false);

 private:
  class Connection;
  void take(LocalListener::Socket socket);

  Hub& hub_;
  LocalListener listener_;
  std::vector<std::weak_ptr<Connection>> connections_;
};

}  // namespace tidemesh
