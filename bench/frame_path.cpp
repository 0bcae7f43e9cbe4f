// What one frame costs on its way through a node: coding, sealing and playout.

#include <benchmark/benchmark.h>

#include "coding/generation.h"
#include "playout/playout.h"
#include "wire/frame_seal.h"

namespace tidemesh {
namespace {

// Speech, a usual video frame, a key frame, and the largest generation.
const std::vector<int64_t> kFrameBytes{103, 1'600, 10'000, kMaxGenerationSymbols* kMaxSymbolBytes};

Generation source_of(size_t frame_bytes) {
  Random random{1};
  Bytes frame(frame_bytes);
  for (uint8_t& byte : frame) byte = static_cast<uint8_t>(random());
  const Layout layout{frame_bytes};
  return {layout.symbols, layout.symbol_bytes, frame};
}

void recode(benchmark::State& state) {
  const Generation source = source_of(state.range(0));
  Random random{2};
  Bytes symbol(Layout(state.range(0)).symbol_bytes);
  for (auto _ : state) benchmark::DoNotOptimize(source.recode(random, symbol));
}
BENCHMARK(recode)->ArgsProduct({kFrameBytes});

// A whole frame, its allocation included, with its first `lost` symbols replaced by spare ones.
void decode(benchmark::State& state, size_t lost) {
  const Layout layout(state.range(0));
  const Generation source = source_of(state.range(0));
  std::vector<std::pair<Coefficients, Bytes>> symbols;
  for (size_t i = 0; i < layout.symbols; ++i) {
    symbols.emplace_back(coefficients_from_seed(static_cast<uint16_t>(lost + i), layout.symbols),
                         Bytes(layout.symbol_bytes));
    source.encode(symbols.back().first, symbols.back().second);
  }
  for (auto _ : state) {
    Generation decoder{layout.symbols, layout.symbol_bytes};
    for (const auto& [coefficients, payload] : symbols) decoder.absorb(coefficients, payload);
    benchmark::DoNotOptimize(decoder.data().data());
  }
}
BENCHMARK_CAPTURE(decode, none_lost, 0)->ArgsProduct({kFrameBytes});
BENCHMARK_CAPTURE(decode, one_lost, 1)->ArgsProduct({kFrameBytes});
BENCHMARK_CAPTURE(decode, all_coded, kMaxGenerationSymbols)->ArgsProduct({kFrameBytes});

void open_seal(benchmark::State& state) {
  FrameSeal seal{{}, {}, {}};
  const Bytes sealed = seal.seal(0, {.data = Bytes(state.range(0))});
  for (auto _ : state) benchmark::DoNotOptimize(seal.open(0, sealed));
}
BENCHMARK(open_seal)->ArgsProduct({kFrameBytes});

void play_in_order(benchmark::State& state) {
  constexpr uint8_t kCameras = 40;
  std::deque<Event> events;
  Playout playout{events, 150ms, Instant{}};
  uint32_t count = 0;
  for (auto _ : state) {
    const uint8_t camera = count % kCameras;
    const StreamId stream = stream_of(RunTag{camera + 1u}, Track::video);
    playout.offer(Instant{}, {{{camera}}, stream, count++ / kCameras, {}, Instant{}, Instant{150ms}}, 33ms);
    events.pop_front();
  }
}
BENCHMARK(play_in_order);

}  // namespace
}  // namespace tidemesh
