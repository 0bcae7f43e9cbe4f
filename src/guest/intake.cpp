#include "guest/intake.h"

namespace tidemesh::guest {
namespace {

// Speech or a thumbnail, with their signatures.
constexpr Rate kMostForOthers = Rate::from_kbps(256);
// One frame in five, of speech and both pictures.
constexpr Duration kRequestGap = 50ms;
constexpr int kRequestsAtOnce = 10;

}  // namespace

std::optional<PlainFrame> Intake::open(Instant now, const Seed& secret, const meeting::Pass& pass,
                                       Duration deadline, Duration extension, const Publish& published) {
  const auto& [track, number, sealed] = published;
  auto found = tracks_.find(track);
  if (found == tracks_.end())
    found = tracks_.emplace(track, Incoming{{secret, pass.who, stream_of(pass.run, track)}}).first;
  Incoming& incoming = found->second;
  if (incoming.numbers.seen(number)) return std::nullopt;
  // Before the signature, which costs far more.
  const bool allowed = track == Track::video ? rate && rate->admit(now, sealed.size())
                                             : incoming.policer.admit(now, sealed.size(), kMostForOthers);
  std::optional<PlainFrame> frame = allowed ? incoming.seal.open(number, sealed) : std::nullopt;
  // A guest's guess at this clock errs on the early side, so a frame from the future is a lie. Only the one
  // way of writing a header can be passed on, and another would bring this node the blame.
  if (!frame || frame->sent_at > now + extension || number == UINT32_MAX ||
      incoming.seal.reseal(number, *frame) != sealed)
    return std::nullopt;
  const Duration age = now - frame->sent_at;
  if (track != Track::speech) {
    const uint64_t next = incoming.numbers.end();
    uplink.add(now, {.first_age = age + extension - symbols.time_to_whole(),
                     .age = age + extension,
                     .bytes = sealed.size(),
                     .lost_before = next > 0 && number > next ? number - next : 0,
                     .is_video = track == Track::video});
  }
  incoming.numbers.insert(number);
  if (age > deadline || (incoming.begun.seen(number) && !head_start.confirm(published))) return std::nullopt;
  if (frame->info.key && key_frames.contains(track)) key_frames.at(track).key_frame_sent();
  // One that is older reaches few of its viewers.
  if (frame->info.key && track == Track::video && age < deadline / 2) key_frame_overdue_at = kNever;
  return frame;
}

bool Intake::may_ask_again(Instant now) {
  if (uplink.repair_factor() == 0 || !requests_.has(now)) return false;
  requests_.spend(now, kRequestGap, kRequestGap * kRequestsAtOnce);
  return true;
}

std::optional<PlainFrame> Intake::peek(Instant now, Duration deadline, const Publish& begun,
                                       const std::function<bool(const PlainFrame&)>& allows) {
  const auto found = tracks_.find(begun.track);
  if (found == tracks_.end() || found->second.numbers.seen(begun.number) ||
      found->second.begun.seen(begun.number))
    return std::nullopt;
  std::optional<PlainFrame> claim = found->second.seal.peek(begun.number, begun.sealed);
  if (!claim || claim->sent_at > now || claim->sent_at < now - deadline || !allows(*claim))
    return std::nullopt;
  found->second.begun.insert(begun.number);
  return claim;
}

}  // namespace tidemesh::guest
