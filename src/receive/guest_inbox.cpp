#include "receive/guest_inbox.h"

namespace tidemesh {
namespace {

// Each is several times what honest hosts need.
constexpr size_t kMostLines = 8;
constexpr size_t kMostSigners = 4096;
constexpr size_t kMostSlots = 1 << 16;
constexpr size_t kMostHeldBytes = 32 << 20;

constexpr FrameNumber kMostOvertaken = 8;
constexpr Duration kTidyInterval = 100ms;
constexpr Duration kShortestPause = 1500ms;

}  // namespace

void GuestInbox::set_deadline(Duration deadline, Duration extension) {
  deadline_ = deadline;
  extension_ = extension;
  playout_.set_deadline(deadline + extension);
}

std::vector<RelayOrder> GuestInbox::take(Instant now, LineId line, Duration ahead, ByteView message) {
  std::vector<RelayOrder> orders;
  for (const Bytes& records : unbundler_of(now, line).add(message)) {
    Reader in{records};
    while (std::optional<GuestRecord> record = read_guest_record(in, now + ahead)) {
      if (const auto* signer = std::get_if<Signer>(&*record)) learn(*signer);
      if (const auto* dated = std::get_if<DatedSymbol>(&*record)) absorb(now, ahead, *dated);
      if (auto* order = std::get_if<RelayOrder>(&*record)) {
        if (order->keeps) take_copy(now, ahead, order->record);
        orders.push_back(std::move(*order));
      }
    }
  }
  return orders;
}

void GuestInbox::take_copy(Instant now, Duration ahead, ByteView bytes) {
  Reader in{bytes};
  const std::optional<GuestRecord> record = read_guest_record(in, now + ahead);
  if (const auto* dated = record ? std::get_if<DatedSymbol>(&*record) : nullptr) absorb(now, ahead, *dated);
}

Unbundler& GuestInbox::unbundler_of(Instant now, LineId line) {
  if (lines_.size() == kMostLines && !lines_.contains(line))
    lines_.erase(std::ranges::min_element(lines_, {}, [](const auto& each) { return each.second.heard_at; }));
  Line& known = lines_[line];
  known.heard_at = now;
  return known.unbundler;
}

void GuestInbox::absorb(Instant now, Duration ahead, const DatedSymbol& dated) {
  if (now >= tidy_at_) tidy(now);
  const Symbol& symbol = dated.symbol;
  // Whatever the clocks say, it was sent before it arrived.
  const Lifetime lifetime{std::min(dated.lifetime.sent_at - ahead, now),
                          std::min(dated.lifetime.lasts, deadline_) + extension_};
  const FrameHeader& header = symbol.frame;
  const Name name{header.stream, header.number, header.sealed_bytes};
  auto found = slots_.find(name);
  if (found == slots_.end()) {
    if (slots_.size() == kMostSlots || held_bytes_ + header.sealed_bytes > kMostHeldBytes) return;
    held_bytes_ += header.sealed_bytes;
    found = slots_.emplace(name, Slot{now, lifetime, Assembly{header}}).first;
  }
  Slot& slot = found->second;
  if (!slot.assembly || !slot.assembly->absorb({}, symbol)) return;
  slot.lifetime = lifetime;
  hand_out(slot);
}

// Frames may have overtaken it.
void GuestInbox::learn(const Signer& signer) {
  if (signers_.size() == kMostSigners && !signers_.contains(signer.stream)) signers_.clear();
  if (!signers_.insert_or_assign(signer.stream, signer.id).second) return;
  for (auto at = slots_.lower_bound({signer.stream, 0, 0});
       at != slots_.end() && at->first.stream == signer.stream; ++at)
    hand_out(at->second);
}

void GuestInbox::hand_out(Slot& slot) {
  if (!slot.assembly || !slot.assembly->complete()) return;
  const FrameHeader header = slot.assembly->header();
  const auto signer = signers_.find(header.stream);
  if (signer == signers_.end()) return;
  Bytes scratch;
  const ByteView bytes = slot.assembly->sealed(scratch);
  sealed_.push_back(
      {signer->second, header.stream, header.number, slot.lifetime, {bytes.begin(), bytes.end()}});
  slot.assembly.reset();
  held_bytes_ -= header.sealed_bytes;
}

void GuestInbox::tidy(Instant now) {
  tidy_at_ = now + kTidyInterval;
  std::erase_if(slots_, [&](const auto& each) {
    const auto& [name, slot] = each;
    const bool is_over = now - slot.begun_at > deadline_ + extension_;
    if (is_over && slot.assembly) held_bytes_ -= name.sealed_bytes;
    return is_over;
  });
}

std::optional<GuestInbox::Sealed> GuestInbox::poll_sealed() {
  if (sealed_.empty()) return std::nullopt;
  Sealed sealed = std::move(sealed_.front());
  sealed_.pop_front();
  return sealed;
}

void GuestInbox::accept(Instant now, const Sealed& sealed, PlainFrame frame) {
  const auto [sent_at, lasts] = sealed.lifetime;
  // A picture begins with a key frame, which is large, and so is often overtaken.
  std::optional<FrameNumber> earlier;
  if (is_picture(sealed.stream) && !frame.info.key) {
    const auto end = slots_.lower_bound({sealed.stream, sealed.number, 0});
    const auto unfinished = std::find_if(
        slots_.lower_bound({sealed.stream, sealed.number - std::min(sealed.number, kMostOvertaken), 0}), end,
        [](const auto& each) { return each.second.assembly.has_value(); });
    if (unfinished != end) earlier = unfinished->first.number;
  }
  playout_.offer(now,
                 {sealed.source, sealed.stream, sealed.number, frame.info, sent_at, sent_at + lasts,
                  std::move(frame.data)},
                 frame.since_previous, earlier);
}

void GuestInbox::reject(const Sealed& sealed) {
  const auto end = slots_.upper_bound({sealed.stream, sealed.number, UINT32_MAX});
  for (auto at = slots_.lower_bound({sealed.stream, sealed.number, 0}); at != end;)
    at = at->second.assembly ? std::next(at) : slots_.erase(at);
}

void GuestInbox::excuse_pause(Instant now, StreamId stream) {
  if (now - playout_.tally(stream).offered_at > kShortestPause) playout_.stop(stream);
}

}  // namespace tidemesh
