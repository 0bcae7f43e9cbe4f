#pragma once

#include "meeting/ledger.h"

// What the rolls say of one key at one closing. This is the one place that decides what stands in for a page
// that is not here.
namespace tidemesh::meeting {

struct Mention {
  enum class Page : uint8_t {
    held,
    missing,  // it may yet come, and nothing is known of what it says
    let_go,   // so the later rolls speak for it
  };

  Page page = Page::missing;
  RollRow row{};
  std::vector<Proviso> provisos{};

  bool is_in() const { return row.in > row.over; }
  bool has(uint8_t flags) const { return (row.flags & flags) != 0; }
};

// A live closing, one that it continues, and so on.
using Chain = std::vector<const Entry*>;

class Mentions {
 public:
  // Each page that it reads is added to `grounds`.
  Mentions(const Ledger& orders, const Fingerprint& name, std::vector<const Entry*>& grounds)
      : orders_(orders), name_(name), grounds_(grounds) {}

  // At the chain's last closing. While the page is missing, the key is in if the roll before had it so.
  Mention at(const Chain& chain);
  // The latest word that a later roll has on whether the key clears the chain's last closing.
  Mention after(const Chain& chain) { return by(std::span{chain}.first(chain.size() - 1)); }
  // The same from the rolls of those closings, for any that the last of them continues.
  Mention by(std::span<const Entry* const> closings);
  // Its latest stay that the rolls before that closing's have as in.
  Stay stay_before(const Entry& closing);

 private:
  const Roll* page_of(const Entry& closing);
  Mention read(const Roll& page) const;

  const Ledger& orders_;
  Fingerprint name_;
  std::vector<const Entry*>& grounds_;
};

}  // namespace tidemesh::meeting
