#include "receive/unchecked.h"

#include <map>
#include <utility>

namespace tidemesh::unchecked {
namespace {

constexpr size_t kMaxSlots = 512;  // a feed can hand over 10 s of speech at once
constexpr size_t kMaxHeldBytes = 8 * kMaxSealedFrameBytes;
// A gateway keeps the frames that have passed for a whole deadline, of up to 2 s. These have room of their
// own, for 100 Mbit/s and 1,000 frames a second.
constexpr size_t kMaxPassedSlots = 2560;
constexpr size_t kMaxPassedBytes = 32 << 20;
// An honest relay may bring a fooled distributor's false header, and then a spoilt try, before the true
// frame.
constexpr ptrdiff_t kMostTriesBySender = 3;
// A stamp comes round again in half a minute, and the time that is signed does not.
constexpr Duration kStampAgreesWithin = 1s;

void for_each_assembly(FrameSlot& slot, const auto& visit) {
  if (slot.assembly) visit(*slot.assembly);
  for (Assembly& rival : slot.rivals) visit(rival);
}

// What was passed on was of another frame than the one that will lead now.
void depose(FrameSlot& slot) {
  slot.pushed = {};
  slot.ledger = {};
  slot.forget_asks();
  slot.assembly.reset();
}

void promote(FrameSlot& slot, Assembly& rival) {
  Assembly promoted = std::move(rival);
  slot.rivals.erase(slot.rivals.begin() + (&rival - slot.rivals.data()));
  if (slot.assembly) set_aside(slot, *slot.assembly);
  slot.assembly.emplace(std::move(promoted));
}

// A slot that this empties goes too, since its time may have been a lie.
void drop_if(StreamFrames& frames, const auto& unwanted) {
  const auto release = [&](const Assembly& assembly) {
    if (!unwanted(assembly)) return false;
    frames.held_bytes -= assembly.header().sealed_bytes;
    return true;
  };
  frames.slots.erase_if([&](FrameSlot& slot) {
    if (slot.done || (!slot.assembly && slot.rivals.empty())) return false;
    if (slot.assembly && release(*slot.assembly)) depose(slot);
    std::erase_if(slot.rivals, release);
    return !slot.assembly && slot.rivals.empty();
  });
}

// If several had a hand in a try that failed, only the distributor is believed from then on.
bool in_doubt(const FrameSlot& slot, Sender sender, const FrameHeader& header) {
  return !sender.direct() && std::ranges::any_of(slot.rivals, [&](const Assembly& rival) {
    return rival.complete() && rival.header() == header && rival.sole_sender().value_or(sender) == sender;
  });
}

bool fits(const StreamFrames& frames, const FrameHeader& header) {
  const size_t bytes = frames.held_bytes + header.sealed_bytes;
  if (frames.slots.size() < kMaxSlots && bytes <= kMaxHeldBytes) return true;
  size_t passed = 0, passed_bytes = 0;
  for (const FrameSlot& slot : frames.slots) {
    passed += slot.done;
    if (slot.done && slot.assembly) passed_bytes += slot.assembly->header().sealed_bytes;
  }
  return frames.slots.size() < kMaxSlots + std::min(passed, kMaxPassedSlots) &&
         bytes <= kMaxHeldBytes + std::min(passed_bytes, kMaxPassedBytes);
}

}  // namespace

bool make_room(StreamFrames& frames, Sender sender, const FrameHeader& header) {
  if (fits(frames, header)) return true;
  if (FrameSlot* slot = frames.slots.find(header.number)) {
    bool begun = slot->done;
    for_each_assembly(*slot,
                      [&](const Assembly& each) { begun |= each.header() == header && !each.complete(); });
    if (begun) return true;
  }

  std::map<std::optional<Sender>, size_t> held{{sender, header.sealed_bytes}};
  for (FrameSlot& slot : frames.slots) {
    if (slot.done) continue;
    for_each_assembly(slot, [&](const Assembly& each) {
      held[each.first_sender()] += std::max<size_t>(each.header().sealed_bytes, kMaxHeldBytes / kMaxSlots);
    });
  }
  const auto greediest =
      std::ranges::max_element(held, {}, [](const auto& entry) { return entry.second; })->first;
  if (greediest == sender) return false;
  drop_if(frames, [&](const Assembly& each) { return each.first_sender() == greediest; });
  return fits(frames, header);
}

Assembly* assembly_for(StreamFrames& frames, FrameSlot& slot, Sender sender, const FrameHeader& header) {
  if (in_doubt(slot, sender, header)) return nullptr;
  if (slot.assembly && slot.assembly->header() == header) return &*slot.assembly;

  auto rival = std::ranges::find_if(
      slot.rivals, [&](const Assembly& each) { return each.header() == header && !each.complete(); });
  if (rival == slot.rivals.end()) {
    if (std::ranges::count(slot.rivals, sender, &Assembly::first_sender) >= kMostTriesBySender)
      return nullptr;
    frames.held_bytes += header.sealed_bytes;
    if (!slot.assembly) return &slot.assembly.emplace(header);
    rival = slot.rivals.emplace(rival, header);
  }
  if (slot.assembly && !sender.direct()) return &*rival;
  promote(slot, *rival);
  return &*slot.assembly;
}

std::optional<PlainFrame> open(FrameSeal& seal, const Assembly& assembly, Instant stamped, Bytes& scratch) {
  const FrameHeader& header = assembly.header();
  std::optional<PlainFrame> frame = seal.open(header.number, assembly.sealed(scratch));
  const bool good = frame && header == header_of(header.stream, header.number, *frame, header.sealed_bytes) &&
                    std::chrono::abs(frame->sent_at - stamped) < kStampAgreesWithin &&
                    assembly.is_padded_with_zeros();
  if (!good) frame.reset();
  return frame;
}

void set_aside(FrameSlot& slot, const Assembly& failed) {
  if (!slot.leads(failed)) return;
  slot.rivals.push_back(std::move(*slot.assembly));
  depose(slot);
}

std::vector<Sender> settle(StreamFrames& frames, FrameSlot& slot, Assembly& passed) {
  if (!slot.leads(passed)) promote(slot, passed);
  std::vector<Sender> liars;
  for (const Assembly& rival : std::exchange(slot.rivals, {})) {
    std::ranges::copy(rival.liars(*slot.assembly), std::back_inserter(liars));
    frames.held_bytes -= rival.header().sealed_bytes;
  }
  slot.done = true;
  return liars;
}

std::vector<Sender> refute(StreamFrames& frames, const FrameHeader& truth) {
  std::vector<Sender> carriers;
  drop_if(frames, [&](const Assembly& claim) {
    const FrameHeader& header = claim.header();
    const bool impossible = header.number > truth.number ? header.stamp.is_before(truth.stamp)
                                                         : truth.stamp.is_before(header.stamp);
    if (impossible) std::ranges::copy(claim.senders(), std::back_inserter(carriers));
    return impossible;
  });
  return carriers;
}

}  // namespace tidemesh::unchecked
