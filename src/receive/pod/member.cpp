#include "receive/pod/member.h"

#include <algorithm>
#include <utility>

namespace tidemesh::pod {
namespace {

// Dozens of links open together.
constexpr Duration kLinksGap = 50ms;
// Each copy is then in two receipts or more.
constexpr int kMostUnreported = 24;

}  // namespace

void Member::offer(Rate upload) {
  upload_ = upload;
  has_withdrawn_ = false;
  say(Consent{upload});
}

void Member::withdraw() {
  follow({key_, {}});
  upload_ = {};
  has_withdrawn_ = true;
  say(Withdrawal{});
}

void Member::handle_word(ByteView bytes) {
  std::optional<Word> word = decode_word(bytes);
  if (!word || has_withdrawn_) return;
  if (const auto* terms = std::get_if<Terms>(&*word)) follow(*terms);
  if (auto* signal = std::get_if<Signal>(&*word); signal && links_.contains(signal->link))
    commands_.push_back({Kind::connect, signal->link, std::move(signal->bytes)});
}

void Member::follow(const Terms& terms) {
  key_ = terms.key;
  for (auto at = links_.begin(); at != links_.end();) {
    const bool stays = std::ranges::count(terms.links, at->first) > 0;
    if (!stays) close(at->first, at->second);
    at = stays ? std::next(at) : links_.erase(at);
  }
  for (const LinkId id : terms.links) {
    if (links_.try_emplace(id).second) commands_.push_back({Kind::open, id});
  }
}

void Member::close(LinkId id, Link& link) {
  if (std::exchange(link.is_closed, true)) return;
  links_changed_ |= std::exchange(link.rtt, std::nullopt).has_value();
  commands_.push_back({Kind::close, id});
}

void Member::note_open(LinkId id, Duration rtt) {
  const auto link = links_.find(id);
  if (link == links_.end() || link->second.is_closed) return;
  links_changed_ |= std::exchange(link->second.rtt, rtt) != rtt;
}

void Member::pass_on(Instant now, const RelayOrder& order) {
  if (upload_ <= Rate{}) return;
  const Duration takes =
      (upload_ * kSteadyShare).time_for(static_cast<double>(order.record.size() + kCopyOverheadBytes));
  for (const RelayOrder::Copy& copy : order.copies) {
    const auto link = links_.find(copy.link);
    const Instant spent_until = std::max(upload_spent_until_, now) + takes;
    if (link == links_.end() || !link->second.rtt || spent_until > now + kLongestBurst) continue;
    upload_spent_until_ = spent_until;
    relayed_bytes_ += order.record.size() + kCopyOverheadBytes;
    Bytes& message = commands_.emplace_back(Command{Kind::copy, copy.link}).bytes;
    message.reserve(sizeof copy + order.record.size());
    Writer out{message};
    out.u16(copy.number);
    out.u32(copy.tag);
    out.bytes(order.record);
  }
}

std::optional<ByteView> Member::check(Instant now, LinkId id, ByteView message) {
  const auto link = links_.find(id);
  if (link == links_.end() || link->second.is_closed) return std::nullopt;
  Reader in{message};
  const CopyNumber number = newest_ + static_cast<int16_t>(in.u16() - newest_);
  const uint32_t tag = in.u32();
  if (!in.ok() || tag != tag_of(key_, number, in.rest())) {
    close(id, link->second);
    return std::nullopt;
  }
  note_copy(now, number);
  return in.rest();
}

void Member::note_copy(Instant now, CopyNumber number) {
  constexpr int kBits = 64;
  const auto ahead = static_cast<int32_t>(number - newest_);
  if (ahead > 0) {
    came_ = ahead < kBits ? came_ << ahead : 0;
    newest_ = number;
  }
  if (ahead > -kBits) came_ |= uint64_t{1} << std::max(-ahead, 0);
  if (++unreported_ >= kMostUnreported) reported_at_ = now - kReceiptGap;
}

std::optional<Member::Command> Member::poll(Instant now) {
  if (unreported_ > 0 && now >= reported_at_ + kReceiptGap) {
    unreported_ = 0;
    reported_at_ = now;
    say(Receipt{static_cast<uint16_t>(newest_), came_}, Kind::receipt);
  }
  if (links_changed_ && now >= links_told_at_ + kLinksGap) {
    links_changed_ = false;
    links_told_at_ = now;
    OpenLinks open;
    for (const auto& [id, link] : links_) {
      if (link.rtt) open.links.push_back({id, *link.rtt});
    }
    say(open);
  }
  if (commands_.empty()) return std::nullopt;
  Command command = std::move(commands_.front());
  commands_.pop_front();
  return command;
}

Instant Member::next_wake() const {
  return !commands_.empty() ? kLongAgo
                            : std::min(unreported_ > 0 ? reported_at_ + kReceiptGap : kNever,
                                       links_changed_ ? links_told_at_ + kLinksGap : kNever);
}

}  // namespace tidemesh::pod
