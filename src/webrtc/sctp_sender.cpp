#include "webrtc/sctp_sender.h"

#include <algorithm>

namespace tidemesh::webrtc {
namespace {

constexpr uint32_t kBinaryMessage = 53;
constexpr size_t kMostWaiting = 2048;
constexpr size_t kMostInFlight = 4096;
// A browser acknowledges every second packet, and a lone one after 200 ms unless it is asked to hurry.
constexpr Duration kAskSpacing = 5ms;
constexpr Duration kPause = 3 * kAskSpacing;
constexpr Duration kUnhurriedAck = 200ms;
constexpr size_t kMostTimedBytes = 4;
constexpr int kMostDoublings = 4;
// A little over a node's batch. With these, about one verdict of loss in sixteen stays false.
constexpr Duration kReorderingStep = 3ms;
constexpr int kLossesThatForgetReordering = 16;

}  // namespace

void SctpSender::send(Message message) {
  if (message.bytes.empty()) return;
  if (message.expires == kNever) {
    reliable_bytes_ += message.bytes.size();
    reliable_.push_back(std::move(message));
  } else if (expiring_.size() < kMostWaiting) {
    size_t place = 0;
    while (message.urgent && place < expiring_.size() && expiring_[place].urgent) ++place;
    message.urgent ? expiring_.insert(place, std::move(message)) : expiring_.push_back(std::move(message));
  }
}

bool SctpSender::may_begin() const {
  return (!expiring_.empty() || !reliable_.empty()) && flight_.size() < kMostInFlight &&
         (flight_.empty() || flight_bytes_ < window_);
}

// The two kinds take turns. A message's fragments must have consecutive numbers, so all get theirs now.
bool SctpSender::begin_message(Instant now, bool has_room) {
  // What only waited for its turn at this end says nothing of the line.
  for (; !expiring_.empty() && expiring_.front().expires < now + rtt_ / 2; expiring_.pop_front()) {
    if (!may_begin() || is_held_back_) report_.lost_bytes += expiring_.front().bytes.size();
  }
  is_held_back_ &= expiring_.size() > 1;
  if (!may_begin() || (expiring_.empty() && !has_room)) return false;
  reliable_went_last_ = expiring_.empty() || (!reliable_.empty() && !reliable_went_last_ && !thrifty_);
  Message message = (reliable_went_last_ ? reliable_ : expiring_).pop_front();
  const uint16_t number = reliable_went_last_ ? numbers_[message.channel]++ : 0;
  const size_t size = message.bytes.size();
  for (size_t done = 0; done < size; done += kMaxFragmentBytes) {
    const ByteView piece = ByteView{message.bytes}.subspan(done, std::min(size - done, kMaxFragmentBytes));
    const int flags = (done == 0 ? kBegins : 0) | (done + piece.size() == size ? kEnds : 0) |
                      (reliable_went_last_ ? 0 : kUnordered);
    flight_.push_back(
        {.bytes = piece.size() == size ? std::move(message.bytes) : Bytes(piece.begin(), piece.end()),
         .expires = message.expires,
         .size = static_cast<uint16_t>(piece.size()),
         .channel = message.channel,
         .number = number,
         .flags = static_cast<uint8_t>(flags),
         .is_timed = size <= kMostTimedBytes});
  }
  flight_bytes_ += size;
  return true;
}

void SctpSender::handle_ack(Instant now, Reader body) {
  const Tsn through = read_tsn(body, first_);
  const uint32_t window = read32(body);
  uint16_t runs = read16(body);
  read16(body);
  if (!body.ok() || through < first_ - 1 || through >= next_) return;
  window_ = window;

  std::optional<Duration> rtt;
  bool was_only_overtaken = false;  // one that has been sent again
  const auto acknowledge = [&](Tsn from, Tsn to) {
    for (Tsn tsn = from; tsn <= std::min(to, next_ - 1); ++tsn) {
      Fragment& fragment = at(tsn);
      if (std::exchange(fragment.acked, true)) continue;
      probes_ = 0;
      fragment.bytes = Bytes{};
      // One that was given up may never have come.
      if (fragment.sends == 0 || (fragment.expires < now && tsn <= through && forward_at_ > now)) continue;
      report_.delivered_bytes += fragment.size;
      if (fragment.sends == 1) rtt = now - fragment.sent_at;
      if (fragment.sends == 1 && fragment.is_timed)
        report_.timings.push_back({fragment.sent_at, now - fragment.sent_at});
      if (fragment.sends == 1 || now - fragment.sent_at >= rtt_ / 2) {
        acked_turn_ = std::max(acked_turn_, fragment.turn);
      } else {
        was_only_overtaken = true;
      }
    }
  };
  acknowledge(first_, through);
  for (Tsn done = through; runs > 0 && body.ok(); --runs) {
    const Tsn from = std::max(through + read16(body), done + 1);
    done = std::max(done, through + read16(body));
    acknowledge(from, done);
  }
  for (; first_ <= through; ++first_, flight_.pop_front()) {
    const Fragment& fragment = flight_.front();
    flight_bytes_ -= fragment.size;
    if (fragment.expires == kNever) reliable_bytes_ -= fragment.size;
  }
  while (!lone_.empty() && (lone_.front().second < first_ || at(lone_.front().second).acked))
    lone_.pop_front();
  if (rtt) measure(*rtt);
  if (was_only_overtaken) reordering_ = std::min(reordering_ + kReorderingStep, rtt_ / 4);
  probe_at_ = first_ == next_ ? kNever : std::min(probe_at_, now + patience());
  find_losses(now);
}

void SctpSender::measure(Duration rtt) {
  report_.least_rtt = std::min(report_.least_rtt.value_or(rtt), rtt);
  if (!std::exchange(measured_, true)) rtt_ = rtt, deviation_ = rtt / 4;
  deviation_ += (std::chrono::abs(rtt - rtt_) - deviation_) / 4;
  rtt_ += (rtt - rtt_) / 8;
}

Duration SctpSender::patience() const {
  return (rtt_ + 4 * deviation_ + (thrifty_ ? kUnhurriedAck : 2 * kAskSpacing)) *
         (1 << std::min(probes_, kMostDoublings));
}

// A fragment is lost once one that was sent after it has come, and it is overdue (RFC 8985).
void SctpSender::find_losses(Instant now) {
  review_at_ = kNever;
  for (Tsn tsn = first_; tsn < next_; ++tsn) {
    const Fragment& fragment = at(tsn);
    if (fragment.acked || fragment.expires < now) continue;
    if (fragment.turn >= acked_turn_ && fragment.sends == 1) break;
    if (fragment.turn >= acked_turn_) continue;
    const Instant overdue_at = fragment.sent_at + rtt_ + deviation_ + reordering_;
    if (overdue_at > now) review_at_ = std::min(review_at_, overdue_at);
    if (overdue_at > now || !lost_.insert(tsn).second) continue;
    report_.lost_bytes += fragment.size;
    reordering_ -= reordering_ / kLossesThatForgetReordering;
  }
}

// Tells the other end to stop waiting for what has expired (RFC 3758).
void SctpSender::write_forward(Instant now, Bytes& packet) {
  if (now < forward_at_) return;
  Tsn through = first_ - 1;
  for (Tsn tsn = first_; tsn < next_ && (at(tsn).acked || at(tsn).expires < now); ++tsn) {
    if (at(tsn).expires < now && (at(tsn).flags & kEnds)) through = tsn;
  }
  if (through < first_) return;
  write_chunk(packet, Chunk::forward_tsn, 0, [&] { write32(packet, through); });
  forward_at_ = now + patience();
}

// A browser that sees a gap answers every packet at once, for a whole round trip. So what is sent only once
// is given up as the next sets out. One number is left unused, since giving up what has come is answered at
// once too.
void SctpSender::write_skip(Instant now, Bytes& packet) {
  if (expiring_.empty() || next_ < end() || !may_begin()) return;
  for (Tsn tsn = first_; tsn < end(); ++tsn) {
    if (!at(tsn).acked && at(tsn).expires == kNever) return;
  }
  flight_.push_back({.bytes = {}, .acked = true});
  write_chunk(packet, Chunk::forward_tsn, 0, [&] { write32(packet, next_++); });
  forward_at_ = now + patience();
}

// The last before a pause would have had its own probe, which this one now puts off. On a line that carries
// little, its loss would show only a round trip from here, and too late.
void SctpSender::note_gap_before(Instant now, Tsn tsn) {
  if (tsn == first_ || thrifty_ || probes_ > 0) return;
  const Fragment& last = at(tsn - 1);
  if (last.asked && !last.acked && last.sends == 1 && last.expires != kNever && now > last.sent_at + kPause)
    lone_.push_back({last.sent_at + patience(), tsn - 1});
}

// False if it has to wait for the next packet.
bool SctpSender::write_fragment(Instant now, Tsn tsn, Bytes& packet) {
  Fragment& fragment = at(tsn);
  if (fragment.acked || fragment.expires < now) return true;
  if (thrifty_ && fragment.sends > 0 && fragment.expires != kNever) return true;
  if (packet.size() + kDataHeaderBytes + fragment.size > kMaxPacketBytes) return false;
  const bool ask =
      fragment.sends > 0 || fragment.is_timed || ((fragment.flags & kEnds) && now >= asked_at_ + kAskSpacing);
  if (ask) asked_at_ = now;
  fragment.asked = ask;
  if (fragment.sends == 0) note_gap_before(now, tsn);
  write_chunk(packet, Chunk::data, fragment.flags | (ask && !thrifty_ ? kAckAtOnce : 0), [&] {
    write32(packet, tsn, uint32_t{fragment.channel} << 16 | fragment.number, kBinaryMessage);
    Writer{packet}.bytes(fragment.bytes);
  });
  ++fragment.sends;
  fragment.turn = ++turns_;
  fragment.sent_at = now;
  probe_at_ = now + patience();
  return true;
}

void SctpSender::write(Instant now, Bytes& packet, size_t room) {
  if (now >= review_at_) find_losses(now);
  for (; !lone_.empty() && lone_.front().first <= now; lone_.pop_front()) {
    const Tsn tsn = lone_.front().second;
    if (tsn >= first_ && !at(tsn).acked && at(tsn).sends == 1) lost_.insert(tsn);
  }
  // Nothing has followed the last fragment to show whether it came, and the answer to a copy of it tells all.
  // The first goes too, since an answer lists only so many gaps.
  if (now >= probe_at_) {
    std::optional<Tsn> last;
    for (Tsn tsn = first_; tsn < next_; ++tsn) {
      if (at(tsn).acked || at(tsn).expires < now) continue;
      if (!std::exchange(last, tsn)) lost_.insert(tsn);
    }
    if (last) lost_.insert(*last);
    ++probes_;
    probe_at_ = now + patience();
  }
  if (thrifty_) write_skip(now, packet);
  write_forward(now, packet);
  for (; !lost_.empty(); lost_.erase(lost_.begin())) {
    if (*lost_.begin() >= first_ && !write_fragment(now, *lost_.begin(), packet)) return;
  }
  while ((next_ < end() || begin_message(now, packet.size() < room)) && write_fragment(now, next_, packet)) {
    ++next_;
    probe_at_ = std::min(probe_at_, now + patience());
  }
}

Instant SctpSender::next_wake() const {
  return !lost_.empty() || next_ < end() || may_begin()
             ? kLongAgo
             : std::min({review_at_, probe_at_, lone_.empty() ? kNever : lone_.front().first});
}

}  // namespace tidemesh::webrtc
