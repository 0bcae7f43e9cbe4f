#include "phone/keypad.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace tidemesh::phone {
namespace {

using Way = KeyPresses::Way;

constexpr size_t kEventBytes = 4;
constexpr size_t kEventsKept = 16;
// An event's duration has 16 bits. This leaves room for its last few packets to be lost.
constexpr uint16_t kNearlyFull = 0xe000;
// The shortest pause between two tones is 40 ms, so it holds a whole one of these.
constexpr size_t kToneStep = kNarrowband / 100;
constexpr double kFadedBy = 10;  // of the tone's power

}  // namespace

Keypad::Keypad(std::function<void(char)> press) : press_(std::move(press)) {
  TM_CHECK(make(tones_, dtmf_dec_alloc, unsigned{kNarrowband}, 1U, kHandler<&Keypad::note_tone>, this));
}

void Keypad::report(Instant now, Way way, char key) {
  if (presses_.is_new(now, way, key)) press_(key);
}

// All packets of one press carry the time of its beginning. The library's reader goes by their end marks
// instead, and so takes two like digits for one if those are lost.
void Keypad::take_event(Instant now, uint32_t timestamp, ByteView payload) {
  const std::optional<char> key = payload.size() < kEventBytes ? std::nullopt : key_of_event(payload[0]);
  if (!key) return;
  has_had_events_ = true;
  const Event event{timestamp, payload[0], static_cast<uint16_t>(payload[2] << 8 | payload[3]),
                    (payload[1] & 0x80) != 0};
  const auto known = std::ranges::find_if(
      events_, [&](const Event& each) { return each.timestamp == timestamp && each.code == event.code; });
  if (known != events_.end()) {
    known->duration = std::max(known->duration, event.duration);
    known->has_ended |= event.has_ended;
    return presses_.hold(now, Way::event);
  }
  // A key that is held for longer than an event can last goes on in another (RFC 4733, 2.5.1.3).
  const Event* last = events_.empty() ? nullptr : &events_.back();
  const bool goes_on = last != nullptr && last->code == event.code && !last->has_ended &&
                       last->duration >= kNearlyFull && timestamp - last->timestamp <= UINT16_MAX + 1U;
  if (events_.size() == kEventsKept) events_.erase(events_.begin());
  events_.push_back(event);
  if (!goes_on) report(now, Way::event, *key);
}

// A voice or an echo can pass for a tone, so a line that has sent events is not listened to.
void Keypad::take_sound(Instant now, LineCodec codec, ByteView packet) {
  if (has_had_events_) return;
  std::vector<int16_t> samples;
  if (codec == LineCodec::opus) {
    if (!opus_) opus_.emplace(kNarrowband);
    for (const float sample : opus_->decode(packet))
      samples.push_back(static_cast<int16_t>(std::clamp(sample, -1.F, 1.F) * INT16_MAX));
  } else {
    samples = expand_g711(codec, packet);
  }
  for (size_t at = 0; at < samples.size(); at += kToneStep)
    take_samples(now, std::span{samples}.subspan(at, std::min(kToneStep, samples.size() - at)));
}

// The library finds a tone again after a lost packet, so a press ends only when its sound does.
void Keypad::take_samples(Instant now, std::span<const int16_t> samples) {
  const double power = std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0) /
                       static_cast<double>(samples.size());
  if (power * kFadedBy <= tone_power_) sounding_.reset();
  if (sounding_) presses_.hold(now, Way::tone);
  dtmf_dec_probe(tones_.get(), samples.data(), samples.size());
  const std::optional<char> key = std::exchange(found_tone_, std::nullopt);
  if (!key || std::exchange(sounding_, key) == key) return;
  tone_power_ = power;
  report(now, Way::tone, *key);
}

}  // namespace tidemesh::phone
