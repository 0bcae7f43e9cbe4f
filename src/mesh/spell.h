#pragma once

#include "mesh/corridor.h"

namespace tidemesh {

// A run of a link's timings in which its path has not been seen to change, and what they say of the offset.
//
// Given a least round trip, the rest is geometry. But timings only ever show the round trip too long. So all
// that can be wrong is here: by how much the shortest that was seen may be longer than the path's own.
class Spell {
 public:
  struct Sample {
    double now;
    Way way;
    double at;
    double apparent;
    double queues;  // what both ends believe to be waiting on their last miles
    bool calm;      // that is nothing, and neither has lately been full
    double jitter;  // the mean change from one sample that way to the next
  };

  // It is vouched for once both last miles have been calm for this long.
  explicit Spell(double calm_to_vouch) : calm_to_vouch_(calm_to_vouch) {}

  // False if the timing proves the path shorter than this spell has claimed. It is then of no more use.
  bool add(const Sample& sample);
  // None of its timings so far met a queue that stood.
  void vouch_for_all();
  // Its walls are no longer reached, and no queue explains that. Or it is so old that the drift may have
  // moved.
  bool is_spent(double now) const;
  // Its round trip holds no queue.
  bool is_vouched() const { return vouched_; }
  // Neither end tells of a queue, and there has been time for a drained one to show.
  bool is_calm(double now) const {
    return calm_since_ != kNever && (vouched_ || now - calm_since_ >= calm_to_vouch_);
  }
  double age(double now) const { return now - began_; }
  // What holds whatever the queues are.
  OffsetRange proven(double now) const { return all_.range({now}, 0); }
  double round_trip() const { return all_.round_trip(); }
  // The shortest that the path's own is taken to be.
  double least_round_trip() const { return vouched_ ? std::max(round_trip() - 1.5 * luck(Way::in), 0.0) : 0; }
  // A queue is told of, and few timings have come without. So a last mile may only have missed it for a
  // moment.
  bool is_suspect() const { return is_suspect_; }
  // The offset, if both ways are alike.
  double midpoint(double now) const { return all_.range({now}, round_trip()).middle(); }
  // `known` is as in Corridor.
  OffsetRange range(const OffsetRange& known) const;

 private:
  static constexpr double kNever = OffsetRange::kUnbounded;

  // Of one way.
  struct Visits {
    double count = 0;       // of timings that came near the wall
    double jitter = 0;      // the sum of theirs
    double calm_count = 0;  // of those, the ones that came in a calm
    double met_at = -kNever;
    double explained_at = -kNever;  // when one last came within what jitter and queues explain
    bool in_turn = false;           // the present witness has had one
  };

  void vouch(const Sample& sample);
  void take_turn(const Sample& sample);
  double luck(Way way) const;

  Corridor all_;
  // They take round trips in turn, and the claim must suit both. So no single timing is believed,
  // and no single moment: a new low is left to one witness, until the way in has had time to show its cause.
  std::array<Corridor, 2> witnesses_;
  size_t turn_ = 0;
  double turn_until_ = -kNever;
  std::array<Visits, 2> ways_;
  double began_ = kNever;
  double claimed_ = -kNever;  // the longest that the least round trip has been taken to be, queues aside

  double calm_to_vouch_;
  double calm_since_ = kNever;
  bool vouched_ = false;
  bool is_suspect_ = false;
};

}  // namespace tidemesh
