// tidemesh-record, which `tidemesh record` and `tidemesh publish ADDRESS` run. It is a program of its own so
// that a node loads no codecs.

#include <csignal>

#include "client/within_reach.h"
#include "platform/output.h"
#include "recorder/av.h"
#include "recorder/ingest.h"
#include "recorder/record.h"

namespace tidemesh {
namespace {

std::atomic<bool> stop = false;

// They are as media/publish.cpp and media/record.cpp give them.
Result<> run(std::span<char*> arguments) {
  const char* variable = std::getenv(media::StreamAddress::kVariable);
  const Result<media::StreamAddress> address =
      media::StreamAddress::parse(variable != nullptr ? variable : "", media::kSourceSchemes);
  const std::string_view second = arguments[1];
  if ((arguments.size() == 3 || second.empty()) && !address) return tl::unexpected{address.error()};
  if (arguments.size() == 3)
    return recorder::ingest(arguments[0], *address, second == "accept",
                            Rate::from_kbps(std::atoi(arguments[2])), stop);
  media::RecordOptions options{second, arguments[2] == std::string_view{"grid"}, std::atoi(arguments[3])};
  if (second.empty()) options.address = *address;
  return recorder::record(arguments[0], options, stop);
}

}  // namespace
}  // namespace tidemesh

int main(int argc, char** argv) {
  if (argc != 4 && argc != 5) {
    fmt::print(stderr, "tidemesh-record: run it as `tidemesh record`\n");
    return 2;
  }
  const auto ask_to_stop = [](int) { tidemesh::stop = true; };
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, ask_to_stop);
  // Under nohup, closing the terminal is no request.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) std::signal(SIGHUP, ask_to_stop);
  av_log_set_level(AV_LOG_QUIET);
  const auto done = tidemesh::with_checked_output([&] { return tidemesh::run({argv + 1, argv + argc}); });
  if (!done) std::fprintf(stderr, "tidemesh: %s\n", done.error().message.c_str());
  std::fflush(stdout);
  std::_Exit(done ? 0 : tidemesh::exit_code_of(done.error()));  // a decoder may still be at work
}
