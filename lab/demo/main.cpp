#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "demo/demo.h"

namespace {

// Drawing and encoding one speaker at 360 lines takes 0.06 of a core, and the browser needs its share too.
constexpr size_t kFullSizeSpeakersPerCore = 4;

volatile std::sig_atomic_t interrupted = 0;

}  // namespace

int main(int argc, char** argv) {
  using namespace tidemesh;
  using namespace tidemesh::lab;

  DemoOptions options;
  Showing showing{.interrupted = [] { return interrupted != 0; }};
  double seconds = isatty(STDOUT_FILENO) ? 3600 : 30;

  CLI::App app{"Holds a small meeting of real nodes on an emulated lossy network, for you to join.",
               "tidemesh-demo"};
  app.option_defaults()->always_capture_default();
  app.add_option("--speakers", options.speakers, "Synthetic speakers; 40 fill the grid")
      ->check(CLI::Range(0, 60));
  app.add_option("--guests", options.guests, "Nodes with a page, each for one person")
      ->check(CLI::Range(1, 8));
  app.add_option("--offices", options.offices, "Well-connected members with no camera")
      ->check(CLI::Range(1, 30));
  app.add_flag("--strict-nat", options.strict_nat, "Guests reach each other only through a relay");
  app.add_option("--loss", options.loss, "Share of datagrams lost on every path")
      ->check(CLI::Range(0.0, 0.5));
  app.add_option("--deadline-ms", options.deadline_ms, "The meeting's deadline");
  app.add_option("--seconds", seconds, "How long: 3600 on a terminal, otherwise 30")
      ->check(CLI::Range(1, 3600));
  app.add_flag("--json", showing.json, "Begin with one line that tells a program where the nodes are");
  CLI11_PARSE(app, argc, argv);
  showing.length = from_seconds(seconds);
  if (options.speakers > kFullSizeSpeakersPerCore * usable_cores()) showing.height_px = 180;

  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, [](int) { interrupted = 1; });
  showing.niceness = getpriority(PRIO_PROCESS, 0);
  claim_resources();
  const Result<> held = run_demo(options, showing);
  if (!held) fmt::print(stderr, "tidemesh-demo: {}\n", held.error().message);
  return held ? 0 : 1;
}
