#pragma once

#include <functional>
#include <map>
#include <set>

#include "meeting/history/archive.h"
#include "meeting/history/overlaps.h"
#include "mesh/peer.h"

namespace tidemesh::meeting {

// The runs that this node knows of, from the history and from the mesh, and which of them may have more to
// tell.
class RunBook {
 public:
  using Key = std::pair<RunTag, PeerId>;
  struct Run {
    Instant known_at;
    Date last_sign = 0;
    Date seen_to_go = 0;
    bool has_opened = false;
    uint64_t stint = 0;  // the latest that it has opened or sealed
    bool is_sealed = false;
  };
  struct Node {
    Date first_sign = 0;
    Date came = 0;  // when its latest visit began
    Date last_sign = 0;
    std::string name{};  // as it then came
    // Its last few visits that have ended: from when until when, but for a long time alone.
    // A crash has an entry of no length.
    std::map<Date, Date> stays{};
  };
  // A time in which nobody is known to have met.
  struct Break {
    Date from = 0;
    Date until = 0;
  };
  static constexpr uint64_t kEnded = UINT64_MAX;  // for a stint
  // Longer than any pause within a call, and shorter than a night.
  static constexpr Date kCallIsOverAfter = 6 * kHour;

  explicit RunBook(const Archive& archive) : archive_(archive) {}

  // Any entry, once it is in the archive.
  void add(Instant now, const Entry& entry);
  void note_listed(Instant now, const Member& member);
  // `is_silent` unless it has said goodbye, has restarted or is shut out.
  void note_gone(const Member& member, Date last_sign, bool is_silent);

  const Run* find(const Key& key) const;
  // Of one that opened with nobody at it and is not sealed, or is of an old release. Otherwise empty.
  std::string name_of(const Key& key) const;
  // Whoever has it.
  std::optional<Key> key_of(RunTag run) const;
  // All of its seal is here, with all that it names.
  bool is_sealed(const Key& key) const;
  bool has_ended(const Key& key) const { return is_sealed(key) && runs_.at(key).stint == kEnded; }
  // It has sealed only its stint, and may be let in again.
  bool is_resting(const Key& key) const { return is_sealed(key) && !has_ended(key); }
  // That page is lacking from the seal of a stint that is known, or ends a run that rests.
  bool awaits(const PeerId& author, const Seal& seal) const;
  std::vector<Key> unsealed() const;
  // Those of the last call on 0.1.0 or 0.2.0 that nobody is known to have seen go, and who have not been
  // back.
  std::vector<Key> left_open_by_old_releases() const;
  // It is known only by visits of those releases, and none shows that it is a node.
  bool may_be_old_guest(const PeerId& id) const;
  // Each that has opened a run.
  const std::map<PeerId, Node>& nodes() const { return nodes_; }
  // A run with no sign since then has stayed away from a whole later call.
  Date missed_a_call_before(Date today) const;
  // Those of these runs that are still awaited, where so many others are here.
  std::vector<Key> without_earlier_calls(std::vector<Key> runs, Date today, size_t others,
                                         const std::function<bool(RunTag)>& is_listed) const;
  // Between those dates two nodes, or a node and a guest, have met in a call that is over.
  bool has_had_a_call(Date since, Date today) const;
  // The one before the present call. Empty if that is the first.
  Break last_break(Date today) const;
  // The meeting had the same break a week earlier, so it has no room for a usual call.
  bool is_weekly(Break pause) const;

 private:
  // What has come of a seal. A run that was sealed and whose folder then went back in time has two.
  struct Pages {
    uint64_t count = 0;
    std::set<uint64_t> held;
    std::vector<EntryId> lacking;
  };

  struct OldRun {
    Stamp stamp = 0;   // of its latest visit
    Stamp missed = 0;  // of the latest word that it has gone
    bool has_left = false;
    std::string name{};
  };

  void add_old(Instant now, const Entry& entry);
  bool has_been_back_since(const Key& key) const;
  bool has_outlasted_its_host(const Key& key) const;
  Run& note_sign(Instant now, const Key& key, Date date);
  void open(Instant now, const Key& key, Date date, uint64_t stint = 0);
  void add(const Key& key, const Seal& seal);
  void note_coming(const PeerId& id, Date date, const std::string& name);
  void note_stay(const PeerId& id, const Attended& visit);
  // True if another has written in that hour too.
  bool note_activity(const PeerId& author, Date date);
  void note_company(Date date);
  // Though several have written in that hour, they have not met.
  bool were_apart(Date hour) const;

  const Archive& archive_;
  std::map<Key, Run> runs_;
  std::map<PeerId, Node> nodes_;
  std::set<Key> open_;
  std::map<Key, Pages> sealing_;
  std::map<Key, std::string> names_;
  std::map<PeerId, RunTag> only_listed_;  // those that fell silent before any entry of theirs had come
  // By the hour: the one node that wrote in it, or nothing if several did.
  std::map<Date, std::optional<PeerId>> writers_;
  std::map<Date, Date> company_;  // by the hour: the latest sign that somebody was not alone
  Overlaps overlaps_;
  std::map<Key, OldRun> old_runs_;
  std::set<Key> old_open_;
  std::map<PeerId, bool> is_old_member_;
  Date last_old_call_ = 0;
};

}  // namespace tidemesh::meeting
