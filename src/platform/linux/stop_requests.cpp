#include "platform/stop_requests.h"

#include <boost/asio/signal_set.hpp>
#include <csignal>

namespace tidemesh {

struct StopRequests::State {
  asio::signal_set signals;
  std::function<void()> on_request;

  void await() {
    signals.async_wait([this](ErrorCode cancelled, int) {
      if (cancelled) return;
      on_request();
      await();
    });
  }
};

StopRequests::StopRequests(asio::io_context& io, std::function<void()> on_request)
    : state_(new State{{io, SIGTERM, SIGINT}, std::move(on_request)}) {
  // Under nohup, closing the terminal is no request.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) state_->signals.add(SIGHUP);
  state_->await();
}

StopRequests::~StopRequests() = default;

}  // namespace tidemesh
