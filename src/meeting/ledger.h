#pragma once

#include <ranges>
#include <span>

#include "meeting/chairs.h"

namespace tidemesh::meeting {

// Which orders are in force. An order is live until one that counts replaces it by name, directly or through
// others. Live orders that differ have crossed, and the strictest holds. It points into the log.
class Ledger {
 public:
  // Ten times what the largest call admits. No number of certificates leaves less room for a removal.
  static constexpr size_t kMostCertificates = 131'072;
  // Of the other orders: ninety a day for two years.
  static constexpr size_t kMostOfOneChair = 65'536;

  // Each link continues the one before, for ever. Further back than this, the later rolls are believed.
  static constexpr size_t kMostClosingsSeen = 24;

  explicit Ledger(const Key& meeting) : key_(meeting), chairs_(meeting) {}

  const Chairs& chairs() const { return chairs_; }
  // Its author's appointment is here, and so is the order that it goes with, if any.
  bool has_grounds(const Entry& order) const;
  bool has_room_for(const Entry& order) const;
  // It would be let go of at once.
  bool is_spent(const Entry& order) const;

  struct Change {
    std::vector<const Entry*> dropped;  // the log is to let go of these
    std::set<Subject> subjects;         // another order may be in force on these
  };
  Change add(const Entry& order);

  // Whether it counts or not. Null if it is not held.
  const Entry* find(EntryId name) const { return peek(orders_, name).entry; }
  bool counts(const Entry& order) const { return peek(orders_, order.name()).counts; }
  // The one that holds comes first. Of old orders only the latest is live.
  std::span<const Entry* const> live(const Subject& subject) const { return peek(matters_, subject).live; }
  bool are_crossed(const Subject& subject) const;
  const std::set<Subject>& contested() const { return contested_; }  // those with several live orders
  // An order on that subject has replaced this one, which may be on another.
  bool is_replaced(const Subject& subject, const Entry& order) const;
  // All on that subject that count, replaced or not.
  std::vector<const Entry*> counting(const Subject& subject) const;
  // Void ones too.
  std::vector<const Entry*> all_on(const Subject& subject) const;
  // As few as show that every order on that subject which is not live has been replaced.
  std::vector<const Entry*> chain_on(const Subject& subject) const;
  // All that a chair has signed and that count, or that are void.
  std::vector<const Entry*> standing_orders_of(const PeerId& chair) const;
  std::vector<const Entry*> void_orders_of(const PeerId& chair) const;
  std::vector<const Entry*> void_orders() const;
  // Some chair has so many void questions and closes that not all are kept.
  bool drops_votes() const;
  // The latest old order that counts, is stamped before `end`, and speaks for that veiled name if it has a
  // roll.
  const Entry* latest_old(const Subject& subject, const Fingerprint& name = {}, Stamp end = UINT64_MAX) const;
  // For an order that replaces all that is held on that subject.
  Basis basis_for(const Subject& subject) const;

  // The page of its roll that speaks for that name, or null.
  const Entry* page_for(const Entry& closing, const Fingerprint& name) const;
  std::vector<const Entry*> pages_of(const Entry& closing) const;
  // The closings that it continues. For one that is not held, the latest before that which are.
  std::vector<const Entry*> continued_by(const Entry& closing) const;
  // Whether its roll and amendments are still kept, if they come.
  bool keeps_annex(const Entry& order) const;
  // Some pages of its roll are missing, and no chair has said that they are lost.
  bool awaits_pages(const Entry& closing) const;
  std::span<const Entry* const> amendments_of(const Entry& closing) const {
    return annex_of(closing).amendments;
  }
  // Of all the pages of its roll that are here, and of all its amendments.
  auto rows_of(const Entry& closing) const {
    const auto rows = [](const Entry* page) { return std::span{page->as<Roll>()->rows}; };
    return pages_of(closing) | std::views::transform(rows) | std::views::join;
  }
  auto late_rows_of(const Entry& closing) const {
    const auto rows = [](const Entry* amendment) { return std::span{amendment->as<Amendment>()->late}; };
    return amendments_of(closing) | std::views::transform(rows) | std::views::join;
  }
  const Entry* redating_of(const Entry& order) const { return annex_of(order).redating; }
  Date date_of(const Entry& order) const;

 private:
  struct Order {
    const Entry* entry;
    Fingerprint name;  // veiled
    bool counts = false;
  };
  struct Matter {
    std::vector<const Order*> all;
    std::vector<const Order*> by_stamp;  // the old ones, and lowerings
    std::set<EntryId> replaced;
    Stamp after_old = 0;
    std::vector<const Entry*> live;
  };
  // What goes with one order, and counts.
  struct Annex {
    std::map<Fingerprint, const Entry*> pages;  // by their last names
    std::vector<const Entry*> amendments;
    const Entry* redating = nullptr;
  };
  struct Signer {
    std::set<EntryId> orders;
    // Those of the record, and the others, each in the order in which they are kept.
    std::array<std::set<std::pair<int, EntryId>>, 2> lapsed;
    // By the page of the longest dismissal on which each falls. Those with witnesses come after the last.
    std::map<uint64_t, std::set<EntryId>> by_page;
    size_t certificates = 0;
  };

  const Annex& annex_of(const Entry& order) const { return peek(annexes_, order.name()); }
  void enter(const Order& order);
  void replace(const Subject& subject, Matter& matter, const Entry& by);
  void rank(const Subject& subject, Matter& matter);
  void settle(const Subject& subject, Change& change);
  bool changes_nothing(const Dismissal& page) const;
  void review(const PeerId& chair, Change& change);
  void drop(EntryId name, Change& change);
  std::vector<const Order*> outranking(const Entry& order) const;
  void trim(const Entry& order, Change& change);
  bool has_whole_roll(const Entry& closing) const;
  void let_rolls_go(Change& change);

  Key key_;
  Chairs chairs_;
  std::map<EntryId, Order> orders_;  // by name
  std::map<Subject, Matter> matters_;
  std::map<EntryId, Annex> annexes_;
  std::map<PeerId, Signer> signers_;
  std::set<Subject> contested_;
  std::set<EntryId> with_rolls_;
  std::set<EntryId> rolls_needed_;  // of closings that too few whole rolls have followed
  size_t certificates_ = 0;
};

// What a chair gives orders on.
inline const Subject kDoor{kTopic<Door>};
inline const Subject kLink{kTopic<OldLink>};
// Of an order on the door.
DoorMode mode_of(const Entry& order);
// It mutes, bars a camera, or removes.
bool is_stop(const Entry& order);
// They are on one subject, and have the same effect.
bool say_the_same(const Entry& a, const Entry& b);

}  // namespace tidemesh::meeting
