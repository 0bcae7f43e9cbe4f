#include "keys/key_ring.h"

#include "keys/own_keys.h"

namespace tidemesh {
namespace {

// For a source that is late to switch, as one in a busy browser can be.
constexpr Duration kSlack = 1s;

}  // namespace

std::vector<const MediaKey*> KeyRing::Source::checked_after(KeyNumber number) const {
  std::vector<const MediaKey*> found;
  for (auto each = keys.upper_bound(number); each != keys.end() && each->first <= checked; ++each)
    found.push_back(&each->second.key);
  return found;
}

const KeyRing::Source* KeyRing::find(const PeerId& source, RunTag run) const {
  const auto found = sources_.find(run);
  return found != sources_.end() && found->second.id == source ? &found->second : nullptr;
}

bool KeyRing::has(const PeerId& source, RunTag run, KeyNumber number) const {
  const Source* known = find(source, run);
  return known != nullptr && known->keys.contains(number);
}

bool KeyRing::add(Instant now, const PeerId& source, const MediaKey& key) {
  if (has(source, key.run, key.number)) return true;
  if (!key.is_by(source, secret_)) return false;
  if (find(source, key.run) == nullptr) sources_.insert_or_assign(key.run, Source{source});
  std::map<KeyNumber, Held>& keys = sources_.at(key.run).keys;
  keys.emplace(key.number, Held{key, Aead{key.secret}, now});
  if (keys.size() > kMostOfOneSource) keys.erase(keys.begin());
  return true;
}

bool KeyRing::decrypt(const PeerId& source, StreamId stream, FrameNumber number, PlainFrame& frame) {
  if (frame.key_number == 0) return true;
  if (!has(source, run_of(stream), frame.key_number)) return false;
  Held& held = sources_.at(run_of(stream)).keys.at(std::exchange(frame.key_number, 0));
  frame.audience = held.key.audience;
  mask_frame(held.cipher, track_of(stream), number, frame.data);
  return true;
}

void KeyRing::tidy(Instant now) {
  for (auto& [run, source] : sources_) {
    std::map<KeyNumber, Held>& keys = source.keys;
    while (keys.size() > 1 && now > std::next(keys.begin())->second.since + kKeyLead + deadline_ + kSlack)
      keys.erase(keys.begin());
  }
}

}  // namespace tidemesh
