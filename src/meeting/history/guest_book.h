#pragma once

#include <functional>
#include <map>
#include <utility>

#include "meeting/entry.h"
#include "meeting/history/date_watch.h"
#include "mesh/allowance.h"

namespace tidemesh::meeting {

// This node's own guests, and what it tells the others of them. Of one who only watches and listens they hear
// in batches, with the attendance. Only one whom they must know of at once is given a Hosting.
class GuestBook {
 public:
  GuestBook(RunTag host, Instant now) : host_(host), awake_at_(now) {}

  // `end` is for one who is no longer here.
  void note(HistoryMoment at, const Hosting& guest, End end);
  // From now on it has a Hosting: it has a signal to give, or had a Hosting elsewhere.
  void make_known(const PeerId& guest);
  // It is still there.
  void hear(Instant now, RunTag guest);
  // It is about to be given up, and its seat ends when it was last heard.
  void lose(RunTag guest, Instant heard_at);
  // A guest who was here before then has been heard well after, so this machine did not stand still then.
  bool has_heard_across(Instant then) const;
  // A guest who came before then had, by its own clock, the date that the stopwatch gives now, and not the
  // one that it was given. So this machine did not stand still then: its clock was set right.
  bool has_clock_that_agrees(HistoryMoment at, Instant then) const;
  struct Door {
    std::function<bool(const PeerId&)> admits;
    bool is_sure = false;  // this node has caught up
    bool is_open = false;
    // How long before that pass its guest had left, if no host has told of that.
    std::function<std::optional<Duration>(const Pass&)> left_unnoted;
  };
  // Seats those who are admitted, and unseats the rest. Call after any change, and several times a second.
  void review(HistoryMoment at, const Door& door);
  // Every seat is told of, so a host that has given too many of late must give no more for a while.
  bool can_seat_more() const { return seating_.has(awake_at_); }
  // It tells again of each seat whose dates were wrong. True if there are any.
  bool correct_dates(const Correction& correction);
  // Others have said that this node was last heard then, and it is back.
  void outlast(Date missed) { outlasts_ = missed; }
  // The node stops.
  void close(HistoryMoment at);

  // To be written to the log.
  std::vector<Hosting> take_hostings() { return std::exchange(hostings_, {}); }
  // To be written to the history. The larger the meeting, the longer it lets a batch fill.
  std::optional<GuestVisits> poll_batch(Instant now, size_t people);

  // Those who are here, with or without a Hosting.
  std::vector<const Hosting*> here() const;
  bool has_untold() const { return !came_.empty() || !went_.empty() || outlasts_; }
  size_t seated() const;
  // The number and the count of the latest batch.
  std::pair<uint64_t, size_t> last_told() const { return {batches_, told_count_}; }
  // Whether its batch of that number may have had that count.
  bool may_have_told(uint64_t batch, size_t count) const { return batch <= batches_ && count <= most_told_; }
  bool has_ever_seated() const { return seats_ > 0; }

 private:
  struct Guest {
    Hosting hosting;
    Instant since;
    bool is_known = false;
    std::optional<GuestVisits::Came> seat{};
    std::optional<Instant> unheard_since{};  // since it was lost, or this node fell asleep
    Instant heard_at = kLongAgo;
  };

  struct Seat {
    GuestVisits::Came came;
    Instant came_at;
    std::optional<GuestVisits::Went> went{};
    Instant went_at{};
  };

  void make_known(Guest& guest);
  // Returns its number.
  uint64_t add_seat(HistoryMoment at, const Pass& pass, Instant came_at);
  void end_seat(HistoryMoment at, uint64_t seat, Instant went_at, End end);
  void unseat(HistoryMoment at, Guest& guest, End end);

  RunTag host_;
  std::map<RunTag, Guest> guests_;
  std::vector<Hosting> hostings_;
  std::map<uint64_t, GuestVisits::Came> came_;  // by seat, since the last batch
  std::map<uint64_t, GuestVisits::Went> went_;
  std::map<uint64_t, Seat> latest_seats_;
  // What the latest guests' passes said of the date, where that was not this node's.
  std::map<Instant, Date> other_dates_;
  std::optional<Date> outlasts_;
  uint64_t seats_ = 0;
  uint64_t batches_ = 0;
  size_t told_count_ = 0;
  size_t most_told_ = 0;
  Instant batch_at_ = kLongAgo;
  Allowance writing_;
  Allowance seating_;
  bool is_closed_ = false;
  Instant awake_at_;
  Instant woke_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
