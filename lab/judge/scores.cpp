#include "judge/scores.h"

namespace tidemesh::lab {
namespace {

void add(Slice::Part& sum, const Slice::Part& part) {
  sum.frames += part.frames;
  sum.delays += part.delays;
}

}  // namespace

WindowScore& WindowScore::operator+=(const WindowScore& other) {
  served += other.served;
  large_served += other.large_served;
  scored += other.scored;
  eligible += other.eligible;
  speech += other.speech;
  watchable += other.watchable;
  delays += other.delays;
  excess += other.excess;
  played_bytes += other.played_bytes;
  keep_lowest(worst_pair, other.worst_pair);
  keep_highest(worst_receiver_p99_ms, other.worst_receiver_p99_ms);
  keep_highest(freeze, other.freeze);
  keep_highest(unexcused_freeze, other.unexcused_freeze);
  switches.insert(switches.end(), other.switches.begin(), other.switches.end());
  joins.insert(joins.end(), other.joins.begin(), other.joins.end());
  return *this;
}

Slice& Slice::operator+=(const Slice& other) {
  served += other.served;
  add(eligible, other.eligible);
  add(ineligible, other.ineligible);
  return *this;
}

Slice::Part Slice::both() const {
  Part sum = eligible;
  add(sum, ineligible);
  return sum;
}

}  // namespace tidemesh::lab
