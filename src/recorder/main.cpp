// tidemesh-record, which `tidemesh record` runs. It is a program of its own so that a node loads no codecs.

#include <csignal>

#include "client/within_reach.h"
#include "platform/output.h"
#include "recorder/av.h"
#include "recorder/record.h"

namespace {

std::atomic<bool> stop = false;

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) {
    fmt::print(stderr, "tidemesh-record: run it as `tidemesh record`\n");
    return 2;
  }
  const auto ask_to_stop = [](int) { stop = true; };
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, ask_to_stop);
  // Under nohup, closing the terminal is no request.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) std::signal(SIGHUP, ask_to_stop);
  av_log_set_level(AV_LOG_QUIET);
  const auto done = tidemesh::with_checked_output([&] {
    return tidemesh::recorder::record(
        argv[1], {.file = argv[2], .grid = argv[3] == std::string_view{"grid"}, .height = std::atoi(argv[4])},
        stop);
  });
  if (!done) std::fprintf(stderr, "tidemesh: %s\n", done.error().message.c_str());
  std::fflush(stdout);
  std::_Exit(done ? 0 : tidemesh::exit_code_of(done.error()));  // a decoder may still be at work
}
