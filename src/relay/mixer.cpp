#include "relay/mixer.h"

#include "receive/mix.h"

namespace tidemesh {
namespace {

// Beyond the way to the ward: its clock's uncertainty, and queues. A frame that it can no longer play only
// makes a mix harder to solve.
constexpr Duration kArrivalMargin = 3ms;
// Behind more than this, a mix would push out the very symbols that it is meant to protect.
constexpr Duration kLongestBacklog = 25ms;

}  // namespace

void Mixer::add(Instant now, const FrameSlot& slot) {
  if (slot.assembly->layout().symbols > kMaxMixedSymbols) return;
  const StreamId stream = slot.assembly->header().stream;
  for (const Wards::Ward& ward : wards_.all()) {
    if (!contains(ward.terms.seats, stream)) continue;
    Window& window = windows_[ward.peer];
    const Duration way = context_.mesh.link(ward.peer).way_out() + kArrivalMargin;
    window.entries.push_back({stream, slot.number, slot.sent_at + usable(context_.deadline) - way});
    std::erase_if(window.entries, [&](const Entry& entry) { return entry.expires < now; });
    if (window.entries.size() > kMaxMixParts) window.entries.pop_front();
    if (now < window.due || window.entries.empty()) continue;
    window.due = std::max(window.due, now - ward.interval / 2) + ward.interval;
    if (context_.uplink.backlog() < kLongestBacklog) send(now, ward, window);
  }
}

void Mixer::send(Instant now, const Wards::Ward& ward, Window& window) {
  Mix mix{.seed = static_cast<uint16_t>(random_())};
  Bytes sum;
  Instant expires = kLongAgo;
  for (const Entry& entry : window.entries) {
    const Assembly* frame = done_frame(streams_, entry.stream, entry.number);
    const size_t seat = std::ranges::find(ward.terms.seats, entry.stream) - ward.terms.seats.begin();
    if (!frame || seat == ward.terms.seats.size()) continue;
    add_part(mix, sum, static_cast<uint8_t>(seat), *frame);
    expires = std::max(expires, entry.expires);
  }
  if (mix.parts.empty()) return;
  mix.sum = sum;
  Bytes record;
  Writer out{record};
  write_mix(out, mix);
  context_.uplink.send(now, {ward.peer, Parcel::Purpose::parity, now, expires, share(std::move(record))});
}

}  // namespace tidemesh
