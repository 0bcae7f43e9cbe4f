#pragma once

#include "platform/asio.h"

#include <functional>
#include <memory>

namespace tidemesh {

// While this exists, Ctrl-C, closing the terminal and a service manager's request do not end the process, but
// call `on_request` from `io`.
class StopRequests {
 public:
  StopRequests(asio::io_context& io, std::function<void()> on_request);
  ~StopRequests();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidemesh
