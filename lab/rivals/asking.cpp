#include "rivals/asking.h"

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr int kMostAsks = 4;
constexpr Duration kRoundTripMargin = 5ms;

}  // namespace

void Asking::expect_rest(Instant now, const Stream& stream, FrameNumber number, Frame& frame) {
  if (rules_.ask_after)
    remind(std::max(now, frame.sent_at + stream.age) + *rules_.ask_after, stream, number, frame);
}

void Asking::expect_neighbours(Stream& stream, FrameNumber number, Instant sent_at, Duration interval) {
  const auto expect = [&](FrameNumber other, Instant its_sent_at) {
    const auto [entry, is_new] = stream.frames.try_emplace(other, Frame{its_sent_at});
    if (is_new) remind(its_sent_at + stream.age + *rules_.ask_after, stream, other, entry->second);
  };
  if (rules_.ask_after && interval < context_.deadline) {
    if (stream.newest_expected < number) expect(number - 1, sent_at - interval);
    expect(number + 1, sent_at + interval);
  }
  stream.newest_expected = std::max(stream.newest_expected.value_or(0), number + 1);
}

void Asking::remind(Instant at, const Stream& stream, FrameNumber number, Frame& frame) {
  frame.ask_at = at;
  reminders_.emplace(at, stream.id, number);
}

void Asking::handle_timeout(Instant now, const FlatMap<StreamId, Stream>& streams) {
  while (next_wake() <= now) {
    const auto [at, id, number] = reminders_.top();
    reminders_.pop();
    Stream* stream = streams.find(id);
    if (!stream) continue;
    const auto frame = stream->frames.find(number);
    if (frame == stream->frames.end() || frame->second.ask_at != at || frame->second.complete()) continue;
    ask(now, *stream, number, frame->second);
  }
}

void Asking::ask(Instant now, const Stream& stream, FrameNumber number, Frame& frame) {
  const Duration left = frame.sent_at + usable(context_.deadline) - now;
  std::vector<std::pair<Duration, Peer>> in_reach;
  for (const Parent& parent : stream.parents) {
    if (parent.depth == kNoDepth) continue;
    const Duration rtt = context_.mesh.link(*parent.peer).rtt;
    if (rtt < left) in_reach.emplace_back(rtt, *parent.peer);
  }
  if (in_reach.empty() || frame.asks == kMostAsks) return;
  std::ranges::sort(in_reach);
  const auto [rtt, peer] = in_reach[frame.asks++ % in_reach.size()];

  Ask request{stream.id, number};
  for (size_t i = 0; frame.assembly && i < frame.assembly->layout().generations; ++i) {
    request.ranks.push_back(static_cast<uint8_t>(frame.assembly->generation(i).rank()));
  }
  Bytes record;
  Writer out{record};
  write_ask(out, request);
  context_.uplink.send_control(now, peer, record);
  ++context_.counters.repair_requests;
  // With no time to wait for the answer and then ask again, ask again without waiting.
  const bool last_round = left < 2 * (rtt + kRoundTripMargin);
  remind(now + kRoundTripMargin + (last_round ? 0ms : rtt), stream, number, frame);
}

}  // namespace tidemesh::lab
