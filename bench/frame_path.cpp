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

void seal(benchmark::State& state) {
  const Identity source{Seed{}};
  FrameSeal seal{{}, source.id(), {}};
  const PlainFrame frame{.data = Bytes(state.range(0))};
  for (auto _ : state) benchmark::DoNotOptimize(seal.seal(source, 0, frame));
}
BENCHMARK(seal)->ArgsProduct({kFrameBytes});

// Frames of many sources in turn. With 2,000 of them each table is out of every cache, as on a busy machine.
void open_seal(benchmark::State& state) {
  constexpr FrameNumber kFramesEach = 16;
  const auto sources = static_cast<size_t>(state.range(1));
  std::vector<FrameSeal> seals;
  std::vector<Bytes> sealed;
  for (size_t at = 0; at < sources; ++at) {
    const Identity source{Seed{static_cast<uint8_t>(at), static_cast<uint8_t>(at >> 8)}};
    FrameSeal& seal = seals.emplace_back(Seed{}, source.id(), StreamId{});
    for (FrameNumber number = 0; number < kFramesEach; ++number) {
      sealed.push_back(seal.seal(source, number, {.data = Bytes(state.range(0))}));
    }
    seal.open(kFramesEach - 1, sealed.back()).value();
  }
  size_t count = 0;
  for (auto _ : state) {
    const size_t at = count % sources;
    const FrameNumber number = count++ / sources % kFramesEach;
    benchmark::DoNotOptimize(seals[at].open(number, sealed[at * kFramesEach + number]));
  }
}
BENCHMARK(open_seal)->ArgsProduct({kFrameBytes, {40}})->Args({1'600, 2'000});

void make_table(benchmark::State& state) {
  const Identity source{Seed{}};
  for (auto _ : state) benchmark::DoNotOptimize(make_verifier(source.id()));
}
BENCHMARK(make_table);

void check_with_libsodium(benchmark::State& state) {
  const Identity source{Seed{}};
  const Bytes message(68);
  const Signature signature = source.sign(message);
  for (auto _ : state) benchmark::DoNotOptimize(is_signed_by(source.id(), message, signature));
}
BENCHMARK(check_with_libsodium);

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
