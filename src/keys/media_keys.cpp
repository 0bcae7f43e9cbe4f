#include "keys/media_keys.h"

#include "base/overloaded.h"
#include "route/stream_route.h"

namespace tidemesh {
namespace {

constexpr Duration kTidyEvery = 1s;
constexpr Duration kReceiptMayWait = 15ms;
// A deadline's worth of all that the largest call plays.
constexpr size_t kMostKept = 1024;
// Beyond the round trip in which the orders should have come. The second word makes up for a loss.
constexpr std::array kWithheldAfter{50ms, 100ms};

}  // namespace

MediaKeys::MediaKeys(const DeliveryContext& context, Delivery& delivery, meeting::Meeting& meeting,
                     Instant now)
    : context_(context),
      delivery_(delivery),
      meeting_(meeting),
      is_carried_(delivery.carry_keys(*this)),
      barriers_(meeting.log()),
      ring_(context.secret, context.deadline),
      giver_(context_, delivery, meeting, ring_),
      search_(context_, delivery, ring_),
      courier_(context_, delivery, meeting, ring_),
      tidying_(kTidyEvery, now) {}

const meeting::BarrierNames* MediaKeys::barriers() {
  must_check_ |= barriers_.follow_log();
  return is_carried_ ? &barriers_.names() : nullptr;
}

void MediaKeys::follow_orders(Instant now, bool is_sending) {
  const meeting::BarrierNames* in_force = barriers();
  if (in_force == nullptr) return;
  Mesh& mesh = context_.mesh;
  const Listeners listeners = is_sending ? Listeners::of(meeting_.placement(), mesh.self().id) : Listeners{};
  if (const auto lead = schedule_.poll(now, *in_force, is_sending, meeting_.lapsed(), listeners)) {
    MediaKey key{mesh.self().run, ++own_number_, mesh.draw_secret(), *in_force, listeners.audience};
    key.sign(mesh.identity(), context_.secret);
    own_.add(key, now + *lead);
    take(now, mesh.self().id, key);
  }
  if (!std::exchange(must_check_, false)) return;
  for (auto& [run, source] : ring_.sources()) check(now, run, source);
}

bool MediaKeys::encrypt(Instant now, Track own, FrameNumber number, PlainFrame& frame) {
  if (own_.audience(now) != meeting_.placement().audience_of(context_.mesh.self().id)) return false;
  own_.encrypt(now, own, number, frame);
  return true;
}

void MediaKeys::expect(Instant now, const DeliveredFrame& frame) {
  const KeyNumber number = frame.frame.key_number;
  if (number == 0 || ring_.has(frame.signer, run_of(frame.stream), number)) return;
  if (!courier_.expect(now, frame.signer, run_of(frame.stream), number))
    search_.look_for(now, frame.signer, frame.stream, number);
}

bool MediaKeys::take(Instant now, const PeerId& source, const MediaKey& key) {
  if (!ring_.add(now, source, key)) return false;
  check(now, key.run, ring_.sources().at(key.run));
  courier_.note_key(now, key);
  release_kept(now);
  return true;
}

void MediaKeys::check(Instant now, RunTag run, KeyRing::Source& source) {
  must_check_ |= barriers_.follow_log();
  const KeyNumber before = source.checked;
  for (auto each = source.keys.upper_bound(before); each != source.keys.end(); ++each) {
    if (barriers_.covers(each->second.key.barriers)) source.checked = each->first;
  }
  if (source.checked != before) giver_.spread(now, run);
}

bool MediaKeys::handle_record(Instant now, Peer from, Reader& in) {
  const std::optional<KeyRecord> record = read_key_record(in);
  if (!record) return false;
  context_.uplink.run_errand(now, from, Errand::routing, [&] {
    std::visit(Overloaded{[&](const GivenKeys& given) { handle(now, from, given); },
                          [&](const KeyWithheld& withheld) { handle(now, from, withheld); },
                          [&](const ClosedKey& closed) { courier_.handle(now, from, closed); },
                          [&](const ClosedKeyWant& want) { courier_.handle(now, from, want); },
                          [&](const SealedKeys& sealed) { handle(now, sealed); },
                          [&](const auto& other) { giver_.handle(now, from, other); }},
               *record);
  });
  return true;
}

void MediaKeys::handle(Instant now, Peer from, const GivenKeys& given) {
  const MediaKey& last = given.keys.back();
  const Member* source = context_.mesh.participant(last.run);
  if (source == nullptr) return;
  Budgets& budgets = context_.mesh.budgets();
  for (const MediaKey& key : given.keys) {
    if (ring_.has(source->id, key.run, key.number)) continue;
    // It costs what an announcement does: one signature.
    if (!budgets.allows(now, from, Errand::announcement)) return;
    budgets.charge(now, from, Errand::announcement, 0);
    if (!take(now, source->id, key)) return;
    if (ring_.find(source->id, key.run)->checked >= key.number) continue;
    for (const Duration after : kWithheldAfter)
      giver_.warn_at(now + context_.mesh.link(from).rtt + after, {key.run, key.number});
  }
  const KeyRing::Source& held = *ring_.find(source->id, last.run);
  KeyReceipt receipt{last.run, last.number};
  // Gossip brings the orders too, but can take longer than a key's lead.
  if (held.checked < held.newest().number && giver_.has_subscribers(last.run))
    receipt.lacking = barriers_.lacking(held.newest().barriers);
  context_.uplink.send_control(now, from, encode(receipt), receipt.lacking.empty() ? kReceiptMayWait : 0ms);
}

void MediaKeys::handle(Instant now, Peer from, const KeyWithheld& withheld) {
  const Member* source = context_.mesh.participant(withheld.run);
  for (const Track track : kTracks) {
    const StreamRoute* route = delivery_.route_of(stream_of(withheld.run, track));
    if (source != nullptr && route != nullptr && route->takes_from(from))
      search_.look_for(now, source->id, route->id, withheld.number);
  }
}

void MediaKeys::handle(Instant now, const SealedKeys& sealed) {
  const std::optional<GivenKeys> given = courier_.handle(now, sealed);
  const Member* source = context_.mesh.participant(sealed.run);
  for (const MediaKey& key : given ? given->keys : std::vector<MediaKey>{}) {
    if (key.run == sealed.run) take(now, source->id, key);
  }
}

bool MediaKeys::decrypt_or_keep(Instant now, Instant play_by, DeliveredFrame& frame) {
  if (ring_.decrypt(frame.signer, frame.stream, frame.number, frame.frame)) return true;
  if (play_by < now) return false;
  ++tally_.waited;
  if (kept_.size() == kMostKept) {
    kept_.pop_front();
    ++tally_.lost;
  }
  kept_.push_back({play_by, std::move(frame)});
  return false;
}

void MediaKeys::release_kept(Instant now) {
  if (kept_.empty()) return;
  for (Kept& each : std::exchange(kept_, {})) {
    DeliveredFrame& frame = each.frame;
    if (each.play_by < now) {
      ++tally_.lost;
    } else if (ring_.decrypt(frame.signer, frame.stream, frame.number, frame.frame)) {
      decrypted_.push_back(std::move(frame));
    } else {
      kept_.push_back(std::move(each));
    }
  }
}

void MediaKeys::handle_timeout(Instant now) {
  giver_.handle_timeout(now);
  search_.handle_timeout(now);
  courier_.handle_timeout(now);
  if (!tidying_.due(now)) return;
  ring_.tidy(now);
  giver_.tidy();
  courier_.tidy(now);
  release_kept(now);
  // A guest's first key comes before it is admitted, and it may wait for long. Its host has it renewed.
  std::erase_if(ring_.sources(), [&](const auto& each) {
    return context_.mesh.participant(each.first) == nullptr &&
           now > each.second.keys.rbegin()->second.since + 2 * kKeyRenewal;
  });
}

}  // namespace tidemesh
