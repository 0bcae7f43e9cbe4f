#include "platform/stop_requests.h"

#include <mutex>

namespace tidemesh {
namespace {

std::mutex mutex;
std::function<void()> pass_on;  // to the one StopRequests that exists

// Runs on a thread of its own.
BOOL WINAPI on_console_event(DWORD event) {
  {
    const std::lock_guard lock{mutex};
    if (!pass_on) return false;
    pass_on();
  }
  // When its window is closed, the process ends as soon as this returns, and after 5 s if it has not.
  if (event != CTRL_C_EVENT && event != CTRL_BREAK_EVENT) Sleep(INFINITE);
  return true;
}

}  // namespace

struct StopRequests::State {};

StopRequests::StopRequests(asio::io_context& io, std::function<void()> on_request) {
  const std::lock_guard lock{mutex};
  pass_on = [&io, on_request] { asio::post(io, on_request); };
  [[maybe_unused]] static const bool handling = SetConsoleCtrlHandler(on_console_event, true);
}

StopRequests::~StopRequests() {
  const std::lock_guard lock{mutex};
  pass_on = nullptr;
}

}  // namespace tidemesh
