#include "field/answers.h"

namespace tidemesh::field {
namespace {

// A page dates a frame a third of a second past its coming.
constexpr Duration kLongestWait = 2s;
constexpr size_t kMostWaiting = 32;

// From the low 16 bits of its milliseconds.
Instant read_due(Reader& in, Instant now) {
  const auto clock = std::chrono::floor<std::chrono::milliseconds>(now);
  return clock + 1ms * static_cast<int16_t>(in.u16() - clock.time_since_epoch().count());
}

}  // namespace

void Answers::add(Instant now, ByteView packet) {
  for (const parity_stream::Receiver::Frame& each : packets_.unpack(packet)) {
    Reader in{each.bytes};
    Answer answer{read_due(in, now), std::min(in.u8(), kSilentLevel), {}};
    if (!in.empty())
      answer.frame = {
          Track::speech, static_cast<FrameNumber>(in.varint()), {in.rest().begin(), in.rest().end()}};
    if (in.ok() && answer.due <= now + kLongestWait && waiting_.size() < kMostWaiting)
      waiting_.push_back(std::move(answer));
  }
}

std::optional<Answers::Answer> Answers::poll(Instant now) {
  if (now < next_due()) return std::nullopt;
  Answer answer = std::move(waiting_.front());
  waiting_.pop_front();
  return answer;
}

}  // namespace tidemesh::field
