// One frame to a generation, or several? The built-in traces cross one lossy hop through the real coder.
// Plain symbols leave at once, and a generation's spare ones follow its last frame. It prints the table in
// journal/generation-size.md.

#include <fmt/core.h>

#include <algorithm>

#include "coding/generation.h"
#include "scenario/trace.h"

namespace tidemesh {
namespace {

constexpr size_t kSealBytes = 23;
constexpr size_t kPasses = 100;
constexpr double kLoss = 0.02;
constexpr double kFrameIntervalMs = 1000.0 / 30;

// Loses kLoss of all symbols, in runs whose mean length is `run`; independently if that is 1.
struct Hop {
  double run;
  Random random{1};
  bool losing = false;

  bool loses() {
    if (run == 1) return random.chance(kLoss);
    return losing = random.chance(losing ? 1 - 1 / run : kLoss / run / (1 - kLoss));
  }
};

struct Totals {
  double frames = 0;
  double lost = 0;
  double waited = 0;  // recovered, but only once a later frame had been sent
  double longest_wait_ms = 0;
  double frame_bytes = 0;
  double spare_bytes = 0;
};

void send_generation(std::span<const Layout> frames, size_t spares, Hop& hop, Totals& totals) {
  size_t size = 0;
  size_t longest = 0;  // a spare symbol is as long as the longest that it mixes
  for (const Layout& frame : frames) {
    size += frame.symbols;
    longest = std::max(longest, frame.symbol_bytes);
    totals.frame_bytes += static_cast<double>(frame.symbols * frame.symbol_bytes);
  }
  totals.frames += static_cast<double>(frames.size());
  totals.spare_bytes += static_cast<double>(spares * longest);

  Generation decoder{size, 1};  // only the rank matters here, so one byte stands for each payload
  uint16_t seed = 0;
  const auto send = [&](size_t count) {
    size_t arrived = 0;
    for (const size_t end = seed + count; seed < end; ++seed) {
      if (hop.loses()) continue;
      decoder.absorb(coefficients_from_seed(seed, size), Bytes{0});
      ++arrived;
    }
    return arrived == count;
  };
  std::vector<size_t> damaged;
  for (size_t i = 0; i < frames.size(); ++i) {
    if (!send(frames[i].symbols)) damaged.push_back(i);
  }
  send(spares);
  for (const size_t i : damaged) {
    const double wait_ms = static_cast<double>(frames.size() - 1 - i) * kFrameIntervalMs;
    totals.lost += !decoder.complete();
    totals.waited += decoder.complete() && wait_ms > 0;
    totals.longest_wait_ms = std::max(totals.longest_wait_ms, wait_ms);
  }
}

Totals measure(std::span<const Layout> frames, size_t frames_per_generation, size_t spares, double run) {
  Hop hop{run};
  Totals totals;
  for (size_t pass = 0; pass < kPasses; ++pass) {
    for (std::span<const Layout> rest = frames; !rest.empty();) {
      size_t count = 0;
      for (size_t size = 0; count < std::min(frames_per_generation, rest.size()); ++count) {
        if ((size += rest[count].symbols) > kMaxGenerationSymbols) break;
      }
      send_generation(rest.first(count), spares, hop, totals);
      rest = rest.subspan(count);
    }
  }
  return totals;
}

void print_table() {
  std::vector<Layout> frames;
  const std::vector<lab::TracePtr> traces = lab::find_traces("mixed", {}, 30).value();
  for (const lab::TracePtr& trace : traces) {
    for (const lab::TraceFrame& frame : trace->frames) frames.emplace_back(frame.bytes + kSealBytes);
  }
  fmt::print("| frames | spares | extra bytes | lost | waited | longest wait | lost, in runs of 3 |\n");
  fmt::print("| --- | --- | --- | --- | --- | --- | --- |\n");
  for (const size_t length : {1, 2, 4, 8}) {
    for (size_t spares = length == 1 ? 0 : 1; spares <= 3; ++spares) {
      const Totals even = measure(frames, length, spares, 1);
      const Totals bursty = measure(frames, length, spares, 3);
      fmt::print("| {} | {} | {:.0f}% | {:.3f}% | {:.1f}% | {:.0f} ms | {:.2f}% |\n", length, spares,
                 100 * even.spare_bytes / even.frame_bytes, 100 * even.lost / even.frames,
                 100 * even.waited / even.frames, even.longest_wait_ms, 100 * bursty.lost / bursty.frames);
    }
  }
}

}  // namespace
}  // namespace tidemesh

int main() { tidemesh::print_table(); }
