#pragma once

#include "base/algorithms.h"
#include "base/result.h"
#include "meeting/common_date.h"
#include "meeting/floor.h"
#include "meeting/replicator.h"

namespace tidemesh::meeting {

// Writes this node's signals: its user's hand and devices, its ticket, and its word on its guests.
class Author {
 public:
  Author(const Seed& identity, std::optional<Seed> ticket, std::vector<Seed> other_tickets, const Log& log,
         const Mesh& mesh, Replicator& replicator)
      : identity_(identity),
        ticket_(ticket),
        other_tickets_(std::move(other_tickets)),
        came_by_older_link_(ticket && contains(other_tickets_, *ticket) && other_tickets_.front() != ticket),
        log_(log),
        mesh_(mesh),
        replicator_(replicator) {}

  // What every entry is written at.
  struct Moment {
    Instant now;
    Date today;
  };

  Result<> raise_hand(Moment at, bool up);
  // A room, or a language.
  Result<> choose(Moment at, Body choice);
  // Takes effect at the next restate().
  void set_region(std::string name) { region_ = std::move(name); }
  CommonDate& common_date() { return common_date_; }
  const CommonDate& common_date() const { return common_date_; }

  // Takes effect at the next restate().
  void set_signal(Signal::Kind kind, bool on) { signals_[static_cast<size_t>(kind)] = on; }
  // Writes whatever the log does not yet say of this run. Its signals wait until it is `admitted`.
  void restate(Moment at, bool admitted);
  // The same for one signal alone.
  void restate(Moment at, Signal::Kind kind);
  void host(Moment at, const Hosting& guest);

  void take_ticket(const Seed& ticket);
  // Takes up the ticket of the link that is in force, if it has ever had that.
  void follow_link();
  // It has had that link before, and another since.
  bool came_by_older_link() const { return came_by_older_link_; }
  const std::optional<Seed>& ticket() const { return ticket_; }

 private:
  // Nothing if the log did not take it.
  std::optional<EntryId> write(Moment at, Body body, Stamp earliest = 0);
  Result<> write_hand(Moment at, bool up);
  void renew_hostings(Moment at);

  Identity identity_;
  std::optional<Seed> ticket_;
  std::vector<Seed> other_tickets_;
  bool came_by_older_link_;
  std::optional<PeerId> link_followed_;
  const Log& log_;
  const Mesh& mesh_;
  Replicator& replicator_;

  std::array<bool, Signal::kKinds> signals_{};
  std::string region_;
  bool hand_up_ = false;  // as its user left it; a chair may have lowered it since
  struct Hosted {
    Hosting hosting;
    uint64_t written_as;  // by the count below
  };
  std::map<RunTag, Hosted> guests_;  // those who are here
  uint64_t hostings_written_ = 0;
  CommonDate common_date_;
  std::optional<Ticket> own_ticket_;
  RateLimit own_news_{20, 250ms};
};

}  // namespace tidemesh::meeting
