#pragma once

#include <list>
#include <set>
#include <span>

#include "base/random.h"
#include "roaming/door_book.h"
#include "roaming/line.h"

namespace tidemesh::roaming {

// Chooses the node that takes a guest in, by its distance and its price, and keeps a standby ready. A value
// with no clock or socket: the caller holds the lines, reads them out at each tick, and does as it is told.
class Choice {
 public:
  static constexpr Duration kTick = 25ms;

  struct Situation {
    bool is_sending = false;  // a move then interrupts it for everybody
    bool is_anybody_shut_out = false;
    bool is_thin = false;  // the guest's own line, which has then to be spared
  };

  Choice(Duration deadline, uint64_t seed);
  // With a far partner's extension.
  void set_deadline(Duration deadline);

  void add_links_door(const Door& door) { doors_.learn(door, {}).of_link = true; }
  // These two are what has come on a line. Call them after the tick at which it answers.
  void learn(DoorId from, std::span<const Door> doors);
  // The guest may do better at one of these, or at its standby.
  void refer(DoorId from, std::span<const Door> doors);
  // One of an earlier visit. It is of no use once a node answers, since that tells of better ones.
  void recall(const Door& door);

  // `readings` has every line that has been dialled, and not closed by a command.
  std::vector<Command> tick(Instant now, std::span<const Reading> readings, Situation situation);

  bool is_open_only() const { return doors_.is_open_only(); }
  // For the dials of the latest tick: how long the caller waits before it begins them.
  Duration dial_wait() const;
  std::vector<DoorId> doors_worth_keeping() const { return doors_.worth_keeping(); }

 private:
  using Kind = Command::Kind;
  using Known = DoorBook::Known;

  // choice.cpp: the lines, and how they compare.
  void read(Instant now, std::span<const Reading> readings);
  void review(Instant now, Line& line);
  void compare_company();
  std::vector<Line*> others();
  std::vector<Line*> candidates();
  bool is_referred(const Line& line);
  int rank(const Line& line) const;
  bool will_do(const Line& line) const { return line.has_room() && !is_stranded(line); }
  bool is_stranded(const Line& line) const;
  bool is_beside_host(uint32_t network) const { return host_ && host_->network == network; }
  Known& door_of(const Line& line) { return *doors_.find(line.door); }
  void prune();
  void close(Line& line);
  void order(Kind kind, const Line& line) { commands_.push_back({kind, line.door}); }

  // moves.cpp: taking a host, and leaving it for a better.
  void choose(Instant now, Line* best);
  void watch(Instant now, Line* standby);
  bool is_worth_moving(Instant now, const Line& other);
  void move_to(Instant now, Line* line);

  // failover.cpp: silence.
  bool is_host_silent() const;
  bool needs_new_lines() const;
  bool has_outlived_host(Instant now, const Line& standby) const;
  void see_former_host_off(Instant now);
  void restart_silent_lines(Instant now);
  void ping(Instant now, bool is_round);

  // search.cpp: whom to dial.
  void dial_more(Instant now);
  std::vector<Known*> doors_to_dial(Instant now, bool has_standby, bool is_far);
  void visit_links_doors(Instant now);
  void forget_old_doors();
  bool has_line(const Known& door) const;
  bool is_in_use(const Known& door) const;
  bool is_out_of_reach(const Known& door) const { return door.behind_nat && is_open_only(); }
  void dial(Instant now, Known& door);

  // thin.cpp: sparing a thin line.
  bool has_live_host() const { return host_ && host_->is_alive(); }
  Duration patience() const;
  bool may_dial(Instant now) const;
  void ping_thinly(Instant now);

  Duration deadline_{};
  Random random_;
  DoorBook doors_;
  std::set<DoorId> just_forgotten_;  // the caller may name them until it has obeyed this tick's commands
  std::list<Line> lines_;
  std::vector<Command> commands_;
  Situation situation_;
  Instant ticked_at_ = kLongAgo;
  Instant round_at_ = kLongAgo;  // what is not urgent is done in rounds, ten a second
  size_t rounds_ = 0;

  Line* host_ = nullptr;
  Line* former_ = nullptr;  // it goes on sending while the new host fetches the streams
  Instant first_hosted_at_ = kNever;
  Instant moved_at_ = kLongAgo;
  bool left_for_silence_ = false;
  Duration least_patience_{};
  Duration patience_{};  // with a silent host

  std::set<uint32_t> refusals_;  // by run
  bool refused_ = false;
  Instant compare_until_ = kNever;
  Instant wait_until_ = kNever;
  Instant referred_at_ = kLongAgo;
  Instant nearer_since_ = kNever;
  int referrals_taken_ = 0;  // in quick succession
  int moves_for_distance_ = 0;

  uint32_t most_reached_ = 0;
  bool host_is_cut_off_ = false;
  int tries_left_ = 0;        // of the search that that began
  int dialled_ = 0;           // since it last lost a host
  int standbys_tried_ = 0;    // since it took this host
  int overbooked_tries_ = 0;  // likewise, in place of a standby that too many others have
  Instant overbooked_try_at_ = kLongAgo;
  size_t visited_in_round_ = 0;
  Instant last_dial_at_ = kLongAgo;
  bool is_speaking_ = false;
};

// The standby may be cut off with the host, so the guest then looks at this many others.
inline constexpr int kTriesWhenCutOff = 12;
// A host's round trip comes off every frame's deadline.
inline constexpr Duration kWorthMoving = 10ms;
// Long enough to dial a door and hear the others' word on it.
inline constexpr Duration kReferralLasts = 3s;

}  // namespace tidemesh::roaming
