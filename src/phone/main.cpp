// tidemesh-phone, which `tidemesh phone` runs. It is a program of its own so that no node reads SIP.

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "phone/bridge.h"

namespace {

std::atomic<bool> stop = false;

}  // namespace

int main(int argc, char** argv) {
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { stop = true; });
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tidemesh"));
  spdlog::set_pattern("%T %l: %v");
  const auto done =
      tidemesh::media::parse_phone_options(argc == 3 ? argv[2] : "").and_then([&](const auto& options) {
        return tidemesh::phone::run_bridge(argv[1], options, stop);
      });
  if (!done) std::fprintf(stderr, "tidemesh: %s\n", done.error().message.c_str());
  return done ? 0 : 1;
}
