#pragma once

#include <ranges>

#include "meeting/badge_book.h"
#include "meeting/retention.h"

namespace tidemesh::meeting {

// The chat and the visits are kept apart, on the disk.
inline constexpr std::array<Section, 3> kLogSections{Section::orders, Section::signals, Section::badges};

// The orders, signals and badges that this node holds. What it ends up with depends on which entries it has
// been offered and on who is there, and not on their order or on repeats, so nodes that exchange theirs end
// with the same.
class Log {
 public:
  // Of one kind from one member, outside the orders, so that it cannot push out everybody else's.
  static constexpr size_t kMostOfOneAuthor = 1024;

  // Whether an entry's author is there now. Somebody who is only at the door is there for its ticket alone.
  using IsThere = std::function<bool(const Entry&)>;
  explicit Log(
      const Seed& meeting_secret, IsThere is_there = [](const Entry&) { return false; });
  Log(Log&&) = default;
  Log& operator=(Log&&) = default;

  enum class Verdict : uint8_t {
    wanted,
    stale,    // it is held already, or something that takes its place is
    refused,  // its author may not say that, as far as this node knows yet
  };
  // Does not check the signature, which costs far more. No date is refused.
  Verdict weigh(const Entry& entry) const;
  // The entry must be wanted, or have been so when this node saved it.
  void add(Entry entry);
  // Lets go of old entries that were spared for authors who have since lost their credit.
  void tidy();

  // The order that holds on that subject, or else the latest entry on it.
  const Entry* find(const Subject& subject) const { return peek(current_, subject); }
  template <typename T>
  const T* find(const PeerId& who = {}, uint64_t which = 0) const {
    const Entry* entry = find({kTopic<T>, who, which});
    return entry ? entry->as<T>() : nullptr;
  }
  // The same for all from `first` up to `end`, in the order of their subjects.
  auto between(const Subject& first, const Subject& end) const {
    return std::ranges::subrange{current_.lower_bound(first), current_.lower_bound(end)} |
           std::views::transform([](const auto& each) -> const Entry& { return *each.second; });
  }
  template <typename T>
  auto all() const {
    return between({kTopic<T>}, {kTopic<T> + 1});
  }
  template <typename T>
  auto all_by(const PeerId& author) const {
    return between({kTopic<T>, author}, {kTopic<T>, author, UINT64_MAX});
  }
  const Ledger& orders() const { return orders_; }
  const BadgeBook& badges() const { return badges_; }

  using ById = std::map<EntryId, const Entry*>;
  const ById& by_id(Section section) const { return shelf(section).by_id; }
  // The signals of that kind that are on, whether or not their authors are still there.
  const ById& raised(Signal::Kind kind) const { return raised_[static_cast<size_t>(kind)]; }
  // The same wherever the section holds the same entries.
  uint64_t hash(Section section) const { return shelf(section).hash; }
  // Goes up with every change.
  uint64_t version() const { return version_; }
  // How many it has taken, but for certificates and the pages of rolls.
  uint64_t urgent_orders() const { return urgent_orders_; }

  // What has changed outside the orders, so that nobody need look at the whole meeting for each entry.
  struct News {
    std::set<PeerId> about;       // their own ticket or goodbye has
    std::set<PeerId> choosers;    // of a room or a language
    bool of_late_badges = false;  // which can change anybody's standing
    bool of_hostings = false;
  };
  News take_news() { return std::exchange(news_, {}); }
  // It is a badge that was not given under every live closing, or a withdrawal.
  bool is_late(const Entry& entry) const;

  // The signals' clock, which puts hands and cameras in line whatever their authors' dates say. This is later
  // than all that it could answer.
  Stamp next_stamp(Date today) const;
  // For another member's next stamp.
  void follow_clock(Stamp theirs);
  // This node's date, and the members'.
  void set_dates(Date own, Date common);
  // Somebody has claimed orders that never came. So a page of a roll that is missing here may not be lost.
  void set_lacks_orders(bool lacks) { lacks_orders_ = lacks; }
  bool lacks_orders() const { return lacks_orders_; }

  const Key& key() const { return key_; }
  std::optional<PeerId> organiser() const;
  bool is_chair(const PeerId& id) const { return orders_.chairs().term_of(id) != nullptr; }
  bool is_removed(const PeerId& id) const { return meeting::is_removed(orders_, id); }
  const std::set<PeerId>& removed() const { return removed_; }
  // A chair has asked that its messages be hidden, or those of the only members who let it in.
  bool is_hidden(const PeerId& id) const;
  // Those whom an order itself hides.
  const std::set<PeerId>& hidden() const { return hidden_; }
  bool hides_anybody() const { return !hidden_.empty(); }
  Credit credit_of(const PeerId& id) const;
  // A chair has vouched for it or served it, and it has not been removed.
  bool is_regular(const PeerId& id) const { return credit_of(id) == kFullCredit; }
  // By a member whose word counts, and not removed since.
  bool has_been_seen(const PeerId& id) const { return badges_.is_rooted(id, orders_); }
  // The one member by whose word alone it has been in, if that is no chair.
  std::optional<PeerId> sponsor_of(const PeerId& id) const;

  // The entries added since the last call, oldest first. They are on the disk once confirm_saved() has been
  // given the version at that call.
  std::vector<const Entry*> take_unsaved();
  // The orders among them that are not yet confirmed, which it leaves for take_unsaved() too.
  std::vector<const Entry*> unsaved_orders() const;
  void confirm_saved(uint64_t version, bool orders_only = false);
  bool is_saved(Section section, EntryId id) const;

 private:
  struct Held : Entry {
    uint64_t version;
  };
  struct Shelf {
    std::map<EntryId, Held> held;
    ById by_id;
    uint64_t hash = 0;
  };

  const Shelf& shelf(Section section) const { return shelves_[static_cast<size_t>(section)]; }
  bool has_false_witness(const Entry& order) const;
  Verdict weigh_order(const Entry& order) const;
  void add_order(Entry order);
  const Entry* first_to_go(const Entry& newcomer) const;
  Retention::Spares spares() const;
  void note_news(const Entry& entry);
  const Entry& insert(Entry entry);
  void erase(const Entry& entry);

  Seed secret_;
  Key key_;
  std::array<Shelf, kSections> shelves_;
  std::map<Subject, const Entry*> current_;
  std::array<ById, Signal::kKinds> raised_;
  Ledger orders_;
  BadgeBook badges_;
  IsThere is_there_;
  std::vector<Retention> retentions_;
  std::set<PeerId> removed_;
  std::set<PeerId> hidden_;
  mutable BadgeBook::Names hidden_with_them_;
  mutable uint64_t hidden_at_ = 0;            // the hash of the orders and the badges
  std::map<uint64_t, const Entry*> unsaved_;  // by version
  News news_;
  bool lacks_orders_ = false;
  Stamp followed_ = 0;
  bool has_followed_ = false;  // since the dates were last set
  Date own_date_ = 0;
  Stamp follows_up_to_ = 2 * kLatestDate;
  uint64_t version_ = 0;
  uint64_t urgent_orders_ = 0;
  uint64_t saved_through_ = 0;
  uint64_t orders_saved_through_ = 0;
};

}  // namespace tidemesh::meeting
