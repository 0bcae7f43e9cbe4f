#pragma once

#include "meeting/orders.h"
#include "meeting/saved.h"
#include "meeting/stranded.h"
#include "meeting/unheard.h"
#include "meeting/witness.h"

namespace tidemesh::meeting {

// Keeps off this chair's rolls those who are only listed, by an old announcement from a laptop that woke or
// from a cheat. For its first seconds an honest newcomer looks just the same, and a lock cannot wait. So a
// doubt is settled by the best guess, and the page is signed again if that proves wrong. So it is for those
// who were in, and of whom the chair hears late.
class Ghosts {
 public:
  Ghosts(const Log& log, const Mesh& mesh, const Witness& witness)
      : log_(log), mesh_(mesh), witness_(witness) {}

  // About those present who would be on that action's roll only because they are listed. This node last had
  // the same visits as another at `in_step_at`.
  std::vector<Doubt> doubts(Situation at, const Action& action, Instant in_step_at) const;
  // Those whom that action, which is about to be carried out by these pages, may wrongly shut out: for it,
  // and for each earlier order since the door was last open.
  std::vector<Unheard> unheard(const Action& action, const std::vector<Body>& pages, Unheard::Clocks at,
                               Date today, const Freshness& freshness) const;
  // This node has just signed that page, and others like it.
  void watch(Instant now, const Entry& page, std::vector<Doubt> doubts, const std::vector<Unheard>& unheard);
  // That member, admitted or not, says that this is the date.
  void note_date(Instant now, Date own, const PeerId& id, Date theirs);
  // What has to outlast a restart.
  OpenRoll open_roll() const { return open_roll(kTopic<Door>); }
  OpenLink open_link() const;
  std::vector<HeardOut> heard_out() const;
  std::vector<LeftOff> left_off() const;
  std::vector<SavedDoubt> open_doubts() const;
  void restore(Instant now, const SavedRolls& saved);
  // The pages to sign again, with their stamps. A node that is cut off only adds those who prove that they
  // were in.
  std::vector<Entry> take_corrections(Instant now, Date today, bool has_all_visits, bool is_fetching,
                                      bool is_cut_off);
  // The same for a roll that another chair has signed. See stranded.h.
  std::vector<Entry> take_corrections_for_others(Instant now, Date today, const Freshness& freshness,
                                                 Instant in_step_at, bool organises);

 private:
  struct Watched {
    std::vector<Doubt> doubts;
    std::vector<Unheard> unheard;  // only the first is of an order that found the door open, if any is
    uint64_t pages = 1;
    Stamp stamp = 0;
    Instant since = kLongAgo;              // for doubts from the disk, since this run could settle them
    std::map<uint64_t, Instant> due_at{};  // by page, once it has been corrected
    bool is_restored = false;
  };

  OpenRoll open_roll(size_t topic) const;
  // Null if there are no pages, or another order is watched.
  Watched* restore(Instant now, size_t topic, Stamp stamp);
  uint64_t pages_in_force(size_t topic) const;
  bool is_overruled(size_t topic, const Watched& watched) const;
  std::vector<Entry> correct(Instant now, size_t topic, Watched& watched, bool proved_only);

  const Entry* visit_of(const PeerId& id, RunTag run) const;
  std::optional<bool> is_real(const Doubt& doubt, bool is_restored) const;

  const Log& log_;
  const Mesh& mesh_;
  const Witness& witness_;
  std::map<size_t, Watched> watched_;  // by topic: the latest door, and the latest link
  Stranded by_door_{log_, mesh_, kTopic<Door>};
  Stranded by_link_{log_, mesh_, kTopic<NewLink>};
  std::map<size_t, Watched> of_others_;  // by topic
};

}  // namespace tidemesh::meeting
