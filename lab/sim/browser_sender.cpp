#include "sim/browser_sender.h"

#include <algorithm>

namespace tidemesh::lab {
namespace {

using namespace webrtc;

constexpr uint32_t kBinaryMessage = 53;
constexpr size_t kLeastWindow = 4 * kMaxPacketBytes;
// With the standard's whole packet this carried 10 to 15% more than real browsers did.
constexpr size_t kGainEachRtt = kMaxPacketBytes * 7 / 10;
constexpr int kMissesForALoss = 3;
// Packets for each message that is handed in, and for each acknowledgement.
constexpr int kLongestBurst = 4;
constexpr Duration kLeastTimeout = 400ms;
constexpr Duration kTimeoutBeyondRtt = 220ms;
constexpr int kMostDoublings = 3;

}  // namespace

void BrowserSender::send(Message message) {
  begin_burst();
  buffered_bytes_ += message.bytes.size();
  waiting_.push_back(std::move(message));
}

// A browser writes at once, but here several calls may come before the next write.
void BrowserSender::begin_burst() {
  if (!may_send()) {
    burst_left_ = 0;
    has_backlog_ = !waiting_.empty();
  }
  burst_left_ += kLongestBurst;
}

void BrowserSender::set_state(Fragment& fragment, State state) {
  const size_t bytes = kDataHeaderBytes + fragment.bytes.size();
  if (fragment.state == State::in_flight) flight_bytes_ -= bytes;
  if (fragment.state == State::due) --due_;
  if (fragment.state == State::due && fragment.sends == 0) buffered_bytes_ -= fragment.bytes.size();
  fragment.state = state;
  if (state == State::in_flight) flight_bytes_ += bytes;
  if (state == State::due) ++due_;
}

void BrowserSender::handle_ack(Instant now, Reader body) {
  const Tsn through = read_tsn(body, first_);
  read32(body);  // a node's window is never the narrower
  uint16_t runs = read16(body);
  read16(body);
  if (!body.ok() || through < first_ - 1 || through >= end()) return;

  begin_burst();
  const bool was_full = flight_bytes_ + kMaxPacketBytes >= window_;
  size_t acked_bytes = 0;
  Tsn newest = first_;
  const auto acknowledge = [&](Tsn from, Tsn to) {
    for (Tsn tsn = std::max(from, first_); tsn <= std::min(to, end() - 1); ++tsn) {
      Fragment& fragment = fragments_[static_cast<size_t>(tsn - first_)];
      if (fragment.state >= State::acked) continue;
      if (const Duration rtt = now - fragment.sent_at; fragment.sends == 1)
        rtt_ = (7 * rtt_.value_or(rtt) + rtt) / 8;
      set_state(fragment, State::acked);
      acked_bytes += kDataHeaderBytes + fragment.bytes.size();
      newest = tsn;
    }
  };
  acknowledge(first_, through);
  for (; runs > 0; --runs) {
    const Tsn from = through + read16(body);
    acknowledge(from, through + read16(body));
  }
  if (through >= first_) {
    for (; first_ <= through; ++first_) fragments_.pop_front();
    widen(acked_bytes, was_full);
    timeouts_ = 0;
    timeout_at_ = fragments_.empty() ? kNever : now + timeout();
  }
  count_misses(newest);
  abandon_expired(now);
}

void BrowserSender::widen(size_t acked_bytes, bool was_full) {
  if (!was_full || first_ < recovered_at_) return;
  if (window_ < threshold_) {
    window_ += std::min(acked_bytes, kMaxPacketBytes);
  } else if ((acked_in_window_ += acked_bytes) >= window_) {
    acked_in_window_ -= window_;
    window_ += kGainEachRtt;
  }
}

void BrowserSender::count_misses(Tsn below) {
  for (Tsn tsn = first_; tsn < below; ++tsn) {
    Fragment& fragment = fragments_[static_cast<size_t>(tsn - first_)];
    if (fragment.state != State::in_flight || ++fragment.misses < kMissesForALoss) continue;
    set_state(fragment, State::due);
    if (first_ < recovered_at_) continue;
    halve_threshold();
    window_ = threshold_;
    recovered_at_ = end();
    resend_at_once_ = true;
  }
}

void BrowserSender::halve_threshold() {
  threshold_ = std::max(window_ / 2, kLeastWindow);
  acked_in_window_ = 0;
}

void BrowserSender::time_out() {
  halve_threshold();
  window_ = kMaxPacketBytes;
  ++timeouts_;
  burst_left_ = kLongestBurst;
  for (Fragment& fragment : fragments_) {
    if (fragment.state == State::in_flight) set_state(fragment, State::due);
  }
}

Duration BrowserSender::timeout() const {
  return std::max(kLeastTimeout, rtt_.value_or(0s) + kTimeoutBeyondRtt) *
         (1 << std::min(timeouts_, kMostDoublings));
}

// A message is given up whole, and only once some of it is known to be missing.
void BrowserSender::abandon_expired(Instant now) {
  for (const Fragment& fragment : fragments_) {
    const bool missing =
        fragment.state == State::due || (fragment.state == State::in_flight && fragment.misses > 0);
    if (!missing || fragment.message->expires >= now) continue;
    for (Fragment& part : fragments_) {
      if (part.message == fragment.message) set_state(part, State::abandoned);
    }
  }
}

bool BrowserSender::owes_forward() const {
  return !fragments_.empty() && fragments_.front().state == State::abandoned;
}

bool BrowserSender::may_send() const {
  return (due_ > 0 || !waiting_.empty()) && burst_left_ > 0 &&
         (resend_at_once_ || flight_bytes_ + kMaxPacketBytes <= window_);
}

bool BrowserSender::begin_message(Instant now) {
  for (; !waiting_.empty() && waiting_.front().expires < now; waiting_.pop_front())
    buffered_bytes_ -= waiting_.front().bytes.size();
  if (waiting_.empty()) return false;
  const auto message = std::make_shared<const Message>(std::move(waiting_.front()));
  waiting_.pop_front();
  const bool ordered = message->expires == kNever;
  const uint16_t number = ordered ? numbers_[message->channel]++ : 0;
  const size_t first = fragments_.size();
  for (ByteView rest = message->bytes; !rest.empty(); rest = rest.subspan(fragments_.back().bytes.size())) {
    fragments_.push_back({message, rest.first(std::min(rest.size(), kMaxFragmentBytes)),
                          ordered ? uint8_t{} : kUnordered, number});
    ++due_;
  }
  fragments_[first].flags |= kBegins;
  fragments_.back().flags |= kEnds;
  return true;
}

void BrowserSender::write(Instant now, Bytes& packet) {
  if (now >= timeout_at_) {
    time_out();
    timeout_at_ = now + timeout();
  }
  abandon_expired(now);
  if (owes_forward() && now >= forward_at_) {
    const auto kept =
        std::ranges::find_if(fragments_, [](const Fragment& each) { return each.state != State::abandoned; });
    write_chunk(packet, Chunk::forward_tsn, 0,
                [&] { write32(packet, first_ + (kept - fragments_.begin()) - 1); });
    forward_at_ = now + rtt_.value_or(kLeastTimeout);
  }
  if (!may_send()) return;
  resend_at_once_ = false;
  --burst_left_;
  // Only messages that have had to wait share a packet.
  bool may_begin = true;
  for (size_t place = 0; due_ > 0 || (may_begin && begin_message(now)); ++place) {
    Fragment& fragment = fragments_[place];
    if (fragment.state != State::due) continue;
    if (packet.size() + kDataHeaderBytes + fragment.bytes.size() > kMaxPacketBytes) return;
    write_chunk(packet, Chunk::data, fragment.flags, [&] {
      write32(packet, first_ + static_cast<Tsn>(place));
      write32(packet, uint32_t{fragment.message->channel} << 16 | fragment.number);
      write32(packet, kBinaryMessage);
      Writer{packet}.bytes(fragment.bytes);
    });
    set_state(fragment, State::in_flight);
    may_begin = has_backlog_;
    ++fragment.sends;
    fragment.misses = 0;
    fragment.sent_at = now;
    timeout_at_ = std::min(timeout_at_, now + timeout());
  }
}

Instant BrowserSender::next_wake() const {
  return may_send() ? kLongAgo : std::min(timeout_at_, owes_forward() ? forward_at_ : kNever);
}

}  // namespace tidemesh::lab
