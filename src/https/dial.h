#pragma once

#include "platform/asio.h"

#include "https/packet_socket.h"
#include "https/proxy.h"

namespace tidemesh::https {

// One try at opening a WebSocket to a web door. Destroying it gives up.
class Dial {
 public:
  using Outcome = Result<std::shared_ptr<PacketSocket>>;

  Dial(asio::io_context& io, const DoorName& door, const std::optional<Proxy>& proxy);
  Dial(const Dial&) = delete;
  ~Dial();

  // Nothing until it is over. Call it a few times a second.
  std::optional<Outcome> poll();
  // Once it has succeeded: the door's nameplate, or nothing.
  std::string nameplate() const;

 private:
  class Steps;
  std::shared_ptr<Steps> steps_;
};

}  // namespace tidemesh::https
