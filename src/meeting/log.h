#pragma once

#include <map>
#include <ranges>
#include <set>

#include "meeting/coverage.h"
#include "meeting/retention.h"

namespace tidemesh::meeting {

inline constexpr size_t kChatCapacity = 8192;
inline constexpr size_t kVisitsCapacity = 8192;

// The entries that this node holds. What it ends up with depends on which entries it has been offered and on
// who is there, and not on their order or on repeats, so nodes that exchange theirs end with the same.
class Log {
 public:
  // Of one kind from one member, so that it cannot push out everybody else's.
  static constexpr size_t kMostOfOneAuthor = 1024;

  // Whether an entry's author is there now. Somebody who is only at the door is there for its ticket alone.
  using IsThere = std::function<bool(const Entry&)>;
  explicit Log(
      const Seed& meeting_secret, IsThere is_there = [](const Entry&) { return false; });

  enum class Verdict : uint8_t {
    wanted,
    stale,    // it is held already, or something later is
    refused,  // its author may not say that, as far as this node knows yet
  };
  // Does not check the signature, which costs far more.
  Verdict weigh(const Entry& entry, Date today) const;
  // The entry must be wanted. If it completes a dismissal, returns the orders which that has made void, and
  // the void ones that those had overruled, but for any that came after its first page.
  std::vector<Entry> add(Entry entry);
  // Reckons everybody's credit afresh, and lets go of old entries that were spared for authors who have since
  // lost theirs.
  void tidy();
  // That section has reached a bound, so there may be older entries that this node does not hold.
  bool is_trimmed(Section section) const { return shelf(section).trimmed; }
  Coverage& coverage(Section section) { return shelves_[static_cast<size_t>(section)].coverage; }
  const Coverage& coverage(Section section) const { return shelf(section).coverage; }
  // Of the chat or the visits: the others may have let go of some before this node had them.
  bool may_have_gap(Section section) const;
  // Changes with the first tidying after somebody has been removed, which may have made room.
  uint64_t removals_hash() const { return removals_hash_; }
  // Of all whose entries are spared though they are away.
  Credits credits() const;

  const Entry* find(const Subject& subject) const;
  template <typename T>
  const T* find(const PeerId& who = {}, uint64_t which = 0) const {
    const Entry* entry = find({kTopic<T>, who, which});
    return entry ? entry->as<T>() : nullptr;
  }
  // All from `first` up to `end`, in the order of their subjects.
  auto between(const Subject& first, const Subject& end) const {
    return std::ranges::subrange{entries_.lower_bound(first), entries_.lower_bound(end)} | std::views::values;
  }
  template <typename T>
  auto all() const {
    return between({kTopic<T>}, {kTopic<T> + 1});
  }

  using ById = std::map<EntryId, const Entry*>;
  const ById& by_id(Section section) const { return shelf(section).by_id; }
  // The same wherever the section holds the same entries.
  uint64_t hash(Section section) const { return shelf(section).hash; }
  // The same, of those that are stamped before that.
  uint64_t hash_before(Section section, Stamp end) const;
  // Later than all that it could answer, whatever their authors' clocks said.
  Stamp next_stamp(Section section, Date today) const;
  // For another member's next stamp.
  void follow_clock(Stamp theirs, Date today);
  // How far the members' date is from this node's. A cheat can sign at the very limit of one whose clock is
  // ahead, which must then not follow it to where the others refuse. One that is behind must take theirs.
  void set_common_lead(int64_t ms) { common_lead_ms_ = ms; }
  // Goes up with every change.
  uint64_t version() const { return version_; }

  const Key& key() const { return key_; }
  std::optional<PeerId> organiser() const;
  // At most two: the latest that has no term, and the latest that has one.
  auto appointments_of(const PeerId& id) const {
    return between({kTopic<Appointment>, id}, {kTopic<Appointment>, id, UINT64_MAX});
  }
  // The later of them, or null.
  const Entry* latest_appointment(const PeerId& id) const;
  bool is_chair(const PeerId& id) const;
  // Of its dismissals, the latest last.
  auto pages_about(const PeerId& chair) const {
    return between({kTopic<Dismissal>, chair}, {kTopic<Dismissal>, chair, UINT64_MAX});
  }
  // A page of that member's latest dismissal, or null. It may have been appointed again since.
  const Entry* dismissal_of(const PeerId& id) const;
  // The latest dismissal of that member has pages missing, so it has made nothing void yet.
  bool is_half_dismissed(const PeerId& id) const;
  // Its author has been dismissed from the term in which it gave it. It may stand all the same.
  bool predates_dismissal(const Entry& order) const;
  // Orders that have given way, and count again if a dismissal voids the one that they gave way to.
  std::vector<const Entry*> overruled() const;
  // For a stale order from this node's own disk.
  void recall_overruled(Entry order);
  // The latest stop on that which this node has heard of, though it may have been lifted. See stops.h.
  const Entry* last_stop(const Subject& subject) const;
  // It is a later one than that, and has been lifted. Does not check the signature.
  bool is_missed_stop(const Entry& order) const;
  // It never comes into force by this.
  void note_missed_stop(const Entry& order);
  // The same, but its author may not say that as far as this node knows: an appointment may be on its way.
  bool is_early_stop(const Entry& order) const;
  // It is not saved. Only older programs send a stop without its author's appointment.
  void note_early_stop(const Entry& order);
  // The last stop, or a later one that came early and has since been shown to count.
  const Entry* stop_to_tell(const Subject& subject) const;
  // To go with an order that is held: that stop, and the latest that has yet to be shown to count.
  std::vector<const Entry*> stops_lifted_by(const Entry& order) const;
  // The last stops that are that chair's, and have been lifted.
  std::vector<const Entry*> lifted_stops_by(const PeerId& chair) const;
  // Those that are new since the last call, or all.
  std::vector<const Entry*> take_lifted_stops(bool all);
  bool is_removed(const PeerId& id) const;
  // A chair has vouched for it or seen it take part, and it has not been removed.
  bool is_regular(const PeerId& id) const;
  // By a member whose word counts, and not removed since.
  bool has_been_seen(const PeerId& id) const;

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
    ById by_id;
    std::set<std::pair<Stamp, EntryId>> by_age;
    uint64_t hash = 0;
    bool trimmed = false;
    Coverage coverage;
  };

  const Shelf& shelf(Section section) const { return shelves_[static_cast<size_t>(section)]; }
  bool may_say(const Entry& entry) const;
  bool is_of_later_term(const Entry& order, const Entry& dismissal) const;
  bool is_void(const Entry& order, const Entry& appointment) const;
  const Held& insert(Entry entry);
  bool is_new_lifted_stop(const Entry& order) const;
  void keep_stop(const Entry& order);
  std::vector<Entry> void_orders_of(const PeerId& chair, uint64_t heard_at);
  std::vector<Entry> complete_dismissal(const Entry& page);
  void note_overruled(Held order);
  void restore_overruled(const Subject& subject);
  Stamp newest_order() const;
  Stamp latest_taken(Date today) const;
  Verdict weigh_bounded(const Entry& entry, Date today) const;
  const Entry* first_to_go(const Entry& newcomer) const;
  Retention::Spares spares() const;
  const Credits& credits_by_sightings() const;
  Credit credit_of(const Entry& entry) const;
  const Entry* retain(const Entry& entry);
  void release(const Entry& entry);
  void erase(const Entry& entry);

  Seed secret_;
  Key key_;
  std::map<Subject, Held> entries_;
  std::array<Shelf, kSections> shelves_;
  // The first page of each member's latest dismissal of which all pages are here.
  std::map<PeerId, Subject> dismissed_;
  std::multimap<Subject, Held> overruled_;
  // Each author's latest, so that one which turns void hides no other's.
  std::map<Subject, std::map<PeerId, Entry>> stops_;
  std::vector<Entry> early_stops_;
  std::set<Subject> new_stops_;
  std::map<uint64_t, const Entry*> unsaved_;  // by version
  IsThere is_there_;
  std::vector<Retention> retentions_;
  std::multiset<std::pair<PeerId, Fingerprint>> acquaintances_;  // who has seen whom
  // Worked out only once a section is full, and then at most once between one tidying and the next.
  mutable std::optional<Credits> credits_;
  uint64_t sightings_hash_ = 0;
  uint64_t removals_hash_ = 0;
  uint64_t credits_from_ = 0;  // the hash of the orders and the sightings at the last tidying
  Stamp followed_ = 0;         // after all that this node has seen outside the orders
  int64_t common_lead_ms_ = 0;
  uint64_t version_ = 0;
  uint64_t saved_through_ = 0;
  uint64_t orders_saved_through_ = 0;
};

}  // namespace tidemesh::meeting
