#pragma once

#include <map>

#include "base/address.h"
#include "base/time.h"

namespace tidemesh {

// The addresses that this node has sent to, and that its NAT may therefore let in. A long meeting has more of
// them than can be kept, so the oldest are forgotten when room runs short.
class Contacts {
 public:
  static constexpr size_t kMost = 16384;
  // The most forgetful NATs close a hole after 30 s of quiet.
  static constexpr Duration kShortestMemory = 35s;
  // Twice the five minutes for which RFC 4787 advises a NAT to remember.
  static constexpr Duration kKeptAtLeast = 10min;

  void note(Instant now, const Address& address) {
    if (sent_at_.size() < kMost || sent_at_.contains(address)) {
      sent_at_[address] = now;
    } else {
      overflowed_at_ = now;
    }
  }
  bool contains(const Address& address) const { return sent_at_.contains(address); }
  // For certain, which it cannot be while some were left out.
  bool is_stranger(Instant now, const Address& address) const {
    return !contains(address) && now > overflowed_at_ + kKeptAtLeast;
  }
  bool is_quiet(Instant now, const Address& address) const {
    const auto found = sent_at_.find(address);
    return found == sent_at_.end() || now > found->second + kShortestMemory;
  }

  bool is_crowded() const { return sent_at_.size() > kMost / 2; }
  void forget_old(Instant now) {
    std::erase_if(sent_at_, [&](const auto& each) { return now > each.second + kKeptAtLeast; });
  }

 private:
  std::map<Address, Instant> sent_at_;
  Instant overflowed_at_ = kLongAgo;
};

}  // namespace tidemesh
