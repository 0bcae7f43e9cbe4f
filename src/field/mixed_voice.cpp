#include "field/mixed_voice.h"

#include <utility>

#include "base/algorithms.h"
#include "base/playback.h"
#include "media/opus.h"

namespace tidemesh::field {
namespace {

constexpr int kSampleRate = 16'000;
constexpr size_t kMostSpeakersNamed = 3;
// Capture times are the steadier. But speech that was old when it was handed in, as another field line's is,
// has not missed its place.
constexpr Duration kMostLead = 100ms;
constexpr Duration kUsualPacket = 20ms;

// A longer packet is handed in that much later.
Instant place_of(const PlayFrame& frame) {
  return frame.sent_at - std::min(frame.info.capture_lead, kMostLead) +
         media::opus_duration(frame.data).value_or(kUsualPacket) - kUsualPacket;
}

}  // namespace

MixedVoice::MixedVoice(Instant now, Duration lag)
    : lag_(lag),
      next_((now - lag).time_since_epoch() / kFrameLength),
      start_(start_of(next_)),
      mixer_(kSampleRate),
      outputs_(sound::Encoder{{kSampleRate, kVoiceRate}}, kSampleRate) {}

void MixedVoice::add(PlayFrame frame) {
  const std::pair key{frame.stream, frame.number};
  const auto fed = fed_.find(frame.stream);
  if (frame.info.codec == Codec::opus && (fed == fed_.end() || fed->second < frame.number))
    waiting_.emplace(key, std::move(frame));
}

void MixedVoice::advance(std::span<const PeerId> listeners) {
  feed_mixer(start_of(++next_));
  latest_ = mixer_.take(static_cast<size_t>(mixer_.samples_in(kFrameLength)));
  if (!latest_.parts.empty())
    outputs_.encode(latest_, [&](const PeerId& id) { return contains(listeners, id); });
}

// One more frame's worth than is needed, so that a packet which is dated a little late still follows on.
void MixedVoice::feed_mixer(Instant until) {
  fed_.clear();
  std::erase_if(waiting_, [&](const auto& each) {
    const PlayFrame& frame = each.second;
    const auto fed = fed_.find(frame.stream);
    const bool follows_on = fed != fed_.end() && fed->second + 1 == frame.number;
    if (place_of(frame) >= until + (follows_on ? kFrameLength : 0ms)) return false;
    mixer_.add(frame.source, mixer_.samples_in(place_of(frame) - start_), frame.data, frame.sent_at - start_);
    fed_[frame.stream] = frame.number;
    return true;
  });
}

Bytes MixedVoice::frame_for(const PeerId& listener) const {
  if (latest_.parts.size() == latest_.parts.count(listener)) return {};
  std::vector<PeerId> speakers = mixer_.speakers();
  std::erase_if(speakers, [&](const PeerId& id) { return id == listener || !latest_.parts.contains(id); });
  speakers.resize(std::min(speakers.size(), kMostSpeakersNamed));
  Bytes frame;
  Writer out{frame};
  out.varint(static_cast<uint32_t>(next_ - 1));
  out.u8(static_cast<uint8_t>(speakers.size()));
  for (const PeerId& id : speakers) out.u32(static_cast<uint32_t>(short_id(id)));
  out.bytes(outputs_.packet_for(listener));
  return frame;
}

}  // namespace tidemesh::field
