#include "relay/mixes.h"

namespace tidemesh {
namespace {

// A mix fails if two of its frames have lost something. At 2% loss this allows three typical frames.
constexpr float kMostRisk = 0.15f;
constexpr size_t kMaxHeldMixes = 32;

void add_into(Bytes& sum, ByteView part) {
  if (sum.size() < part.size()) sum.resize(part.size());
  std::transform(part.begin(), part.end(), sum.begin(), sum.begin(), std::bit_xor<uint8_t>{});
}

}  // namespace

void MixWriter::add(ByteView symbol_record) {
  Reader in{symbol_record};
  const ByteView payload = std::get<Symbol>(*read_media_record(in)).payload;
  Writer{headers_}.bytes(symbol_record.first(symbol_record.size() - payload.size()));
  add_into(sum_, payload);
  ++parts_;
}

Bytes MixWriter::record() const {
  Bytes record;
  record.reserve(1 + headers_.size() + sum_.size());
  Writer out{record};
  write_mix(out, parts_, headers_, sum_);
  return record;
}

void Mixer::add(Instant now, Peer to, const Spare& spare) {
  OpenMix& mix = open_[to];
  if (mix.writer.parts() > 0 && mix.risk + spare.risk > kMostRisk) send(now, to, mix);

  mix.writer.add(spare.record);
  mix.risk += spare.risk;
  mix.leave_by = std::min(mix.leave_by, spare.leave_by);
  mix.expires = std::max(mix.expires, spare.expires);
  if (mix.writer.parts() == kMaxMixParts) send(now, to, mix);
  next_wake_ = std::min(next_wake_, mix.leave_by);
}

void Mixer::handle_timeout(Instant now) {
  next_wake_ = kNever;
  for (auto& [to, mix] : open_) {
    if (mix.leave_by <= now) send(now, to, mix);
    next_wake_ = std::min(next_wake_, mix.leave_by);
  }
}

void Mixer::send(Instant now, Peer to, OpenMix& mix) {
  // It has used up its slack in waiting, so it goes with the most pressing.
  context_.uplink.send(now, {to, Parcel::Purpose::parity, now - context_.deadline / 4, mix.expires,
                             share(mix.writer.record())});
  mix = {};
}

void Unmixer::add(Instant now, Peer from, const Mix& mix) {
  Held held{from, now, mix.parts, {mix.sum.begin(), mix.sum.end()}};
  if (mixes_.size() < kMaxHeldMixes) {
    mixes_.push_back(std::move(held));
  } else {
    waste(held);
  }
}

std::optional<Unmixer::Found> Unmixer::poll() {
  for (auto mix = mixes_.begin(); mix != mixes_.end();) {
    take_out_known_parts(*mix);
    if (mix->parts.size() > 1) {
      ++mix;
      continue;
    }
    Held last = std::move(*mix);
    mix = mixes_.erase(mix);
    if (last.parts.empty()) {
      waste(last);
      continue;
    }
    scratch_ = std::move(last.sum);
    Symbol symbol = last.parts.front();
    symbol.payload = ByteView{scratch_}.first(Layout{symbol.frame.sealed_bytes}.symbol_bytes);
    symbol.asked_for = true;  // it was held back, and says nothing of how long pushed symbols take
    return Found{last.from, symbol};
  }
  return std::nullopt;
}

// Null unless the frame is done, and still held.
const Assembly* Unmixer::frame_of(const Symbol& part) const {
  const StreamFrames* frames = streams_.find(part.frame.stream);
  const FrameSlot* slot = frames ? frames->slots.find(part.frame.number) : nullptr;
  if (!slot || !slot->done || !slot->assembly) return nullptr;
  return slot->assembly->header() == part.frame ? &*slot->assembly : nullptr;
}

void Unmixer::take_out_known_parts(Held& mix) {
  // Most mixes are not needed, and then there is no sum to work out.
  if (std::ranges::all_of(mix.parts, [&](const Symbol& part) { return frame_of(part); })) {
    mix.parts.clear();
    return;
  }
  for (auto part = mix.parts.begin(); part != mix.parts.end();) {
    const Assembly* assembly = frame_of(*part);
    if (!assembly) {
      ++part;
      continue;
    }
    scratch_.resize(assembly->layout().symbol_bytes);
    assembly->generation(part->generation).encode(part->coefficients, scratch_);
    add_into(mix.sum, scratch_);
    part = mix.parts.erase(part);
  }
}

void Unmixer::waste(const Held& mix) {
  counters_.media_bytes_received += mix.sum.size();
  counters_.useless_bytes_received += mix.sum.size();
}

}  // namespace tidemesh
