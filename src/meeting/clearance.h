#pragma once

#include "meeting/log.h"
#include "meeting/mention.h"

namespace tidemesh::meeting {

// A door's roll leaves off somebody whom nobody has served for this long.
inline constexpr Date kLongestMeeting = 12 * kHour;

// Why somebody has to be admitted who may well have been in at a closing.
enum class Doubt : uint8_t {
  none,
  roll_missing,    // a page of a roll has not come, and nothing stands in for it
  dated_after,     // a clock dates its coming after the closing, and no stopwatch has settled that
  said_goodbye,    // before it had heard of the closing
  unvouched,       // only others who have to be admitted saw it
  heard_late,      // its badge came after the chair had heard its issuer out
  was_restarting,  // its program or its tab was stopped just before the closing
};

// Whether one key clears the closings, by their rolls, by a late badge or by a ticket. It does not ask
// whether that key chairs, is vouched for or is removed. A date can only count against it.
class Clearance {
 public:
  // Without its `id` it has no ticket.
  Clearance(const Log& log, const Fingerprint& name, const PeerId* id, Date today)
      : log_(log), orders_(log.orders()), name_(name), id_(id), today_(today) {}

  // Of a live order on the door or the link.
  bool clears(const Entry& order);
  // Whether or not it has left since. It may, if its page of the roll is missing.
  bool may_have_been_in_at(const Entry& closing);

  // By the last that it did not clear.
  Doubt doubt() const { return doubt_; }
  // The chair listed it, or its issuer has yet to time the closing. So a word for it may be on its way.
  bool awaits_word() const { return awaits_word_; }
  // Somebody has served it who had not heard of that closing, and a page that may have it as in is awaited.
  bool awaits_page() const { return awaits_page_ && doubt_ == Doubt::roll_missing; }
  // The late badges by which it has cleared any.
  const std::vector<Proviso>& provisos() const { return provisos_; }
  // The issuer of a late badge by which it has cleared one.
  const std::optional<PeerId>& let_in_by() const { return let_in_by_; }
  Stay late_stay() const { return late_stay_; }
  // It has cleared one by a ticket.
  bool has_used_ticket() const { return has_used_ticket_; }
  // The entries that it has gone by.
  const std::vector<const Entry*>& grounds() const { return grounds_; }

 private:
  struct Found : Mention {
    const PeerId* by = nullptr;  // if an amendment has it
  };
  struct Late {
    bool is_in = false;
    std::vector<EntryId> under{};
    bool lacks_page = false;  // of an issuer
  };

  bool clears(Chain& chain, std::vector<EntryId> opened);
  bool clears_continued(Chain& chain, const std::vector<EntryId>& opened);
  bool clears_old(const Subject& subject, Stamp end);
  bool has_ticket_for(const Entry& link);
  Found look_up(const Chain& chain, const Fingerprint& name);
  Stay last_stay_over(const Chain& chain, const Found& own);
  Late find_late_badge(const Chain& chain, const Found& own, Stay over);
  bool is_in_time(const Chain& chain, const BadgeBook::Badge& badge, const Found& holder, Doubt& doubt);
  bool was_heard_out(const Entry& closing, const Found& issuer, const Found& holder);
  const Entry* withdrawal_of(const Proviso& badge) const;
  bool accept(std::vector<Proviso> provisos, std::span<const Entry* const> cleared = {});
  bool clears_unknown(const Chain& chain);
  void rest_on(const Proviso& badge);
  void note(const Entry* ground);
  bool is_removed(const PeerId& issuer);

  const Log& log_;
  const Ledger& orders_;
  Fingerprint name_;
  const PeerId* id_;
  Date today_;
  Doubt doubt_ = Doubt::none;
  std::optional<PeerId> let_in_by_;
  Stay late_stay_ = 0;
  bool awaits_word_ = false;
  bool has_used_ticket_ = false;
  bool awaits_page_ = false;
  size_t closings_seen_ = 0;
  std::vector<Proviso> provisos_;
  std::vector<const Entry*> grounds_;
};

// Its dates cannot be compared with that of the closing, whose roll says this of its issuer.
bool needs_timing(const Badges& batch, const Entry& closing, const Mention& issuer);
// The live closings on the door and the link, and those that they continue. None is old.
std::vector<const Entry*> closings_in_effect(const Ledger& orders);
// The rows of a door's roll that only a goodbye ends: no amendment has repeated it yet.
std::vector<const RollRow*> rows_of_leavers(const Log& log, const Entry& closing);
// The public half of the key that a new link carries.
const PeerId& ticket_of(const Entry& link);

}  // namespace tidemesh::meeting
