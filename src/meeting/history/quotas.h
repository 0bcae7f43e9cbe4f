#pragma once

#include <functional>
#include <map>

#include "meeting/history/archive.h"

namespace tidemesh::meeting {

// Nothing ever leaves the history, so what comes in is bounded. Keys cost nothing: those that one member
// alone let in share one quota, and so do all whom nobody is known to have let in.
class Quotas {
 public:
  // Of the chat, and as much again of the visits: 80,000 usual messages, or a daily visit for a century.
  static constexpr uint64_t kBytes = 16 << 20;
  // Of the captions, for somebody whom a chair has named: about 800 hours of speech.
  static constexpr uint64_t kCaptionersBytes = 8 * kBytes;

  // Of the visits, for a keeper's blocks: a few thousand a day for some years.
  static constexpr uint64_t kKeepersBytes = 32 * kBytes;

  // Whose quota a key uses.
  struct Account {
    enum class Of : uint8_t { itself, those_let_in_by, strangers, the_removed };
    Of of = Of::itself;
    PeerId member{};

    auto operator<=>(const Account&) const = default;
  };
  explicit Quotas(std::function<Account(const PeerId&)> account_of) : account_of_(std::move(account_of)) {}

  void add(const Entry& entry, size_t bytes);
  // For what is yet to be written, or called safe.
  bool has_room(const PeerId& author, Section section, uint64_t quota = kBytes) const;
  // For what comes from others. Those who share a quota can fill it on both sides of a cut.
  bool takes(const PeerId& author, Section section, uint64_t quota = kBytes) const {
    return has_room(author, section, 2 * quota);
  }
  // Somebody's account may be another now.
  void review() { accounts_.reset(); }

 private:
  using Used = std::array<uint64_t, kHistorySections.size()>;

  std::function<Account(const PeerId&)> account_of_;
  Used total_{};
  std::map<PeerId, Used> authors_;
  mutable std::optional<std::map<Account, Used>> accounts_;  // worked out only when one could be full
};

}  // namespace tidemesh::meeting
