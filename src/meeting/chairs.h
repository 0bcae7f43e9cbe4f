#pragma once

#include <map>
#include <set>
#include <utility>

#include "meeting/entry.h"

namespace tidemesh::meeting {

// Who chairs, and whose orders count, by the organiser's word alone. No date decides either, but among the
// entries of old logs. It points into the log.
class Chairs {
 public:
  static constexpr size_t kMostNamed = 24;  // as many dismissals as fit beside the longest question

  explicit Chairs(const Key& meeting) : key_(meeting) {}

  // Whether that is the founding, an appointment or a page of a dismissal, and whom it is about.
  static std::optional<PeerId> is_about(const Entry& entry);
  void add(const Entry& entry);

  const Entry* founding() const { return founding_; }
  // An appointment of that member that no dismissal has ended, or null.
  const Entry* term_of(const PeerId& id) const;
  // All who have ever been appointed or dismissed.
  std::vector<PeerId> all() const;
  bool has_chaired(const PeerId& id) const { return people_.contains(id); }
  // Its appointments, and the pages of its dismissals.
  std::vector<const Entry*> entries_about(const PeerId& id) const { return peek(people_, id).entries; }
  size_t dismissals_of(const PeerId& id) const;
  // A dismissal of that member has pages missing, and no whole one has followed it.
  bool is_half_dismissed(const PeerId& id) const;
  // It does not chair, by a dismissal that did not know of one of its appointments.
  bool is_crossed(const PeerId& id) const;
  // It does not chair, although an appointment has followed each dismissal: none has followed them all.
  bool is_owed_appointment(const PeerId& id) const;
  // Those that came after a dismissal, and that none has named.
  std::vector<const Entry*> unanswered_appointments(const PeerId& id) const;

  // The appointment that it rests on is here.
  bool has_grounds(const Entry& order) const;
  enum class Force : uint8_t {
    none,     // the rules of old logs made it void
    lapsed,   // a dismissal has
    revived,  // the same, but it lets nobody in and its author chairs again
    full,
  };
  // `name` is its veiled fingerprint.
  Force force_of(const Entry& order, const Fingerprint& name) const;
  // It lets somebody in or on the air, and the page of a dismissal that says whether it stands is missing.
  bool lets_in_unchecked(const Entry& order) const;
  // The pages of its author's dismissals that speak for it or for its witness.
  std::vector<const Entry*> pages_for(const Entry& order) const;
  // A dismissal that ends that order's term names that member.
  bool is_witness(const Entry& order, const PeerId& member) const;

  // For the next appointment or dismissal of that member: the dismissals to name, the latest first.
  std::vector<uint64_t> to_follow(const PeerId& id, size_t most) const;
  Stamp after_old(const PeerId& id) const;

  // For an order to show which terms had ended before it: the numbers of the latest dismissals.
  std::vector<uint64_t> latest_dismissals() const;
  // Whoever gave such a list knew that this order's term had ended.
  bool had_ended(const Entry& order, const std::vector<uint64_t>& named) const;

 private:
  enum class Listed : uint8_t { no, yes, page_missing };
  struct Dismissed {
    Stamp stamp = 0;
    uint64_t pages = 0;  // none, if it keeps nothing
    bool is_final = false;
    std::vector<uint64_t> follows{};
    Stamp latest_named = kLatestStamp;
    std::map<uint64_t, std::vector<const RollPage*>> held{};

    bool is_whole() const { return held.size() == pages; }
  };
  using Endings = std::vector<const Dismissed*>;
  struct Term {
    const Entry* appointment;
    Endings endings{};
  };
  struct Person {
    std::vector<const Entry*> entries;
    std::vector<Term> terms;
    std::map<uint64_t, Dismissed> dismissals;             // by number
    std::map<std::pair<Stamp, uint64_t>, Dismissed> old;  // by stamp and pages

    std::set<uint64_t> followed_from(std::vector<uint64_t> numbers) const;
    Endings endings_of(const Entry& appointment) const;
    Endings endings_over(const Entry& order) const;
  };

  // Old rolls may be unveiled, so both forms of the name are needed.
  static Listed lists(const Dismissed& dismissal, const Fingerprint& plain, const Fingerprint& veiled);
  Listed lists(const Dismissed& dismissal, const PeerId& member) const;
  bool counted_in_old_log(const Person& author, const Entry& order, const Fingerprint& name) const;
  static bool is_spoken_for(const Endings& endings, const Entry& order, const Fingerprint& name);
  bool outlasts(const Person& author, const Endings& endings, const Entry& order,
                const Fingerprint& name) const;

  Key key_;
  const Entry* founding_ = nullptr;
  std::map<PeerId, Person> people_;
};

}  // namespace tidemesh::meeting
