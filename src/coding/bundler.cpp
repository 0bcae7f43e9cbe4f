#include "coding/bundler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "coding/field.h"

namespace tidemesh {
namespace {

// journal/coding-for-guests.md has the runs that chose these.
// A record waits for others to fill its datagram: 120 fewer a second, for 3 ms. 10 ms saved 10 more.
constexpr Duration kLongestWait = 6ms;
constexpr int kSlackForWait = 4;
// A record that is cut is lost with either datagram. Speech is shorter than this.
constexpr size_t kLeastPieceBytes = 200;
static_assert(bundle::kMaxRecordBytes <= kLeastPieceBytes + bundle::kRoomBytes);
// With a byte that the transport puts in front.
constexpr size_t kMaxMessageBytes = bundle::kFullBytes + 6;
// Of a plain bundle: where its body begins, and its records.
constexpr size_t kBodyAt = 3, kRecordsAt = 7;
// Beyond the least round trip, a loss shows only when the next datagram is acknowledged, through jitter and
// both ends' batches. 12 ms missed over twice as many frames; 30 ms a third fewer, for 3% more bytes.
constexpr Duration kResendMargin = 22ms;
// For this node's batch and queue, for jitter, and for a browser's checks.
constexpr Duration kMixMargin = 10ms;
// Or the transport would put a small mix in the very datagram that it is to make up for.
constexpr Duration kMixGap = 1ms;
// A mix goes at the latest when so many losses are to be expected among its new bundles. 0.16 missed twice as
// many frames, for 3% fewer bytes, and 0.08 half as many, for 7% more.
constexpr double kLossesInMix = 0.12;
// Mixes would lengthen it, and what it drops is no random loss.
constexpr Duration kStandingQueue = 6ms;
constexpr double kMostMixShare = 1.0 / 3;
// The same three where the host's line is nearly full. A key frame's queue hurries every frame behind it, and
// with a third more for their mixes it never drained: see journal/short-hosts.md.
constexpr Duration kThriftyResendMargin = 16ms;
constexpr double kThriftyLossesInMix = 0.18;
constexpr double kThriftyMixShare = 0.12;
constexpr size_t kMostCreditBytes = 32 << 10;
constexpr double kLeastLoss = 0.001;  // that is worth mixes
constexpr double kLossKept = 0.97;    // at each report, for a memory of three seconds

}  // namespace

void Bundler::note_line(Duration rtt, const LineReport& report) {
  rtt_ = rtt;
  queued_ = report.least_rtt > rtt + kStandingQueue;
  if (queued_ || report.delivered_bytes == 0) return;
  sent_bytes_ = sent_bytes_ * kLossKept + static_cast<double>(report.delivered_bytes + report.lost_bytes);
  lost_bytes_ = lost_bytes_ * kLossKept + static_cast<double>(report.lost_bytes);
}

size_t Bundler::room() const {
  return bundle::kRoomBytes + kRecordsAt - std::max(open_.bytes.size(), kRecordsAt);
}

void Bundler::add(Instant now, ByteView record, Instant expires, bool urgent, bool is_worth_a_mix) {
  TM_CHECK(record.size() <= bundle::kMaxRecordBytes);
  const size_t room = this->room();
  if (record.size() > room && room < kLeastPieceBytes) {
    close(now, 0);
  } else if (record.size() > room) {
    append(now, record.first(room), expires, urgent, is_worth_a_mix);
    close(now, room);
    record = record.subspan(room);
    continued_bytes_ = record.size();
  }
  append(now, record, expires, urgent, is_worth_a_mix);
}

void Bundler::add_at_once(Instant now, ByteView record, Instant expires, bool urgent) {
  if (record.size() > room()) close(now, 0);
  add(now, record, expires, urgent, /*is_worth_a_mix=*/false);
  close(now, 0);
}

void Bundler::append(Instant now, ByteView bytes, Instant expires, bool urgent, bool is_worth_a_mix) {
  if (open_.bytes.empty()) {
    open_.bytes.reserve(kMaxMessageBytes);
    open_.bytes.resize(kRecordsAt);
  }
  Writer{open_.bytes}.bytes(bytes);
  open_.expires = std::max(open_.expires, expires);
  open_.urgent |= urgent;

  const Duration slack = expires - rtt_ - now;
  const Duration after_resend =
      slack - rtt_ - from_ms(std::lerp(to_ms(kResendMargin), to_ms(kThriftyResendMargin), thrift_));
  const bool needs_mix = after_resend < 0ms;
  if (needs_mix && is_worth_a_mix)
    open_needs_mix_by_ = std::min(open_needs_mix_by_, now + slack - kMixMargin);
  const Duration spare = needs_mix ? slack - kMixMargin : after_resend;
  close_at_ = std::min(close_at_, now + std::min(spare / kSlackForWait, kLongestWait));
}

void Bundler::close(Instant now, size_t cut_bytes) {
  if (open_.bytes.empty()) return;
  const size_t record_bytes = open_.bytes.size() - kRecordsAt;
  const std::array<uint16_t, 3> header{number_, static_cast<uint16_t>(continued_bytes_),
                                       static_cast<uint16_t>(record_bytes - continued_bytes_ - cut_bytes)};
  open_.bytes.front() = bundle::kPlain;
  std::memcpy(&open_.bytes[1], header.data(), sizeof header);
  const ByteView body = ByteView{open_.bytes}.subspan(kBodyAt);
  ready_.push_back(std::exchange(open_, {}));
  const auto earned = static_cast<size_t>(static_cast<double>(record_bytes) *
                                          std::lerp(kMostMixShare, kThriftyMixShare, thrift_));
  credit_bytes_ = std::min(credit_bytes_ + earned, kMostCreditBytes);

  if (open_needs_mix_by_ != kNever && !queued_ && lost_bytes_ > kLeastLoss * sent_bytes_) expose(now, body);
  continued_bytes_ = 0;
  close_at_ = open_needs_mix_by_ = kNever;
  ++number_;
  // No mix could hold both the oldest and the next.
  if (exposed_.empty() || static_cast<bundle::Number>(number_ - exposed_.front().number) < bundle::kMixSpan)
    return;
  if (unmixed_ == exposed_.size()) mix(now);
  exposed_.pop_front();
}

void Bundler::expose(Instant now, ByteView body) {
  exposed_.push_back({number_, open_needs_mix_by_ + kMixMargin + rtt_, {body.begin(), body.end()}});
  mix_at_ = std::min(mix_at_, std::max(open_needs_mix_by_, now + kMixGap));
  if (static_cast<double>(++unmixed_) * lost_bytes_ >=
      std::lerp(kLossesInMix, kThriftyLossesInMix, thrift_) * sent_bytes_)
    mix(now);
}

void Bundler::mix(Instant now) {
  mix_at_ = kNever;
  unmixed_ = 0;
  const auto is_wanted = [&](const Exposed& each) { return now + rtt_ <= each.expires; };
  Message message;
  size_t longest = 0;
  bundle::Parts parts = 0;
  for (const Exposed& each : exposed_) {
    if (!is_wanted(each)) continue;
    longest = std::max(longest, each.body.size());
    parts |= 1 << static_cast<bundle::Number>(exposed_.back().number - each.number);
    message.expires = std::max(message.expires, each.expires);
  }
  if (parts == 0 || longest > credit_bytes_) return;
  credit_bytes_ -= longest;

  seed_ = seed_ == UINT8_MAX ? bundle::kFirstSeed : seed_ + 1;
  message.bytes.reserve(kMaxMessageBytes);
  Writer out{message.bytes};
  out.u8(seed_);
  out.u16(exposed_.back().number);
  out.u16(parts);
  message.bytes.resize(out.size() + longest);
  const MutableBytes sum = MutableBytes{message.bytes}.last(longest);
  const Coefficients row = bundle::row_of(seed_);
  for (const Exposed& each : exposed_) {
    if (is_wanted(each))
      field::add_multiple(sum.first(each.body.size()), bundle::weight_of(each.number, row), each.body);
  }
  ready_.push_back(std::move(message));
}

std::optional<Bundler::Message> Bundler::poll(Instant now) {
  if (now >= close_at_) close(now, 0);
  if (now >= mix_at_) mix(now);
  if (ready_.empty()) return std::nullopt;
  return ready_.pop_front();
}

}  // namespace tidemesh
