#pragma once

#include <algorithm>

#include "base/check.h"
#include "base/time.h"

namespace tidemesh {

// Where the offset from another host's clock to this one's lies. Add `offset` to a time on the other clock to
// get this host's. A frame can be late only if that is too high, so each doubt says how much lower the truth
// may be once one more assumption is given up:
//
//   the offset is at least         if
//   offset - uncertainty           both clocks are crystals, and the path is as quick one way as the other
//   ... - unseen_fall              one clock may have begun to run away, within `fall_rate`
//   ... - unevenness               a queue may be older than the links, or a witness calls the path lopsided
//   offset - way_back              no datagram arrives before it is sent
//
// A path that is up to 10 ms lopsided is allowed for once, at its end: see kAsymmetryMargin.
struct ClockInterval {
  static constexpr Duration kMostOffset{INT64_MAX / 64};  // that a member may claim, so that no sum overflows
  // In a second: how far two crystals can part, and how far any two clocks are taken to.
  static constexpr Duration kCrystalsPart = 2100us;
  static constexpr Duration kClocksPart = 5ms;

  Duration offset{};
  Duration uncertainty{};  // either way
  Duration unseen_fall{};
  Duration unevenness{};
  Duration way_back{};
  Duration fall_rate = kClocksPart;  // in a second; nothing from a clock to itself

  // What must come off a deadline.
  Duration margin() const { return uncertainty + unseen_fall + unevenness; }
  Duration lowest() const { return offset - margin(); }

  ClockInterval aged(Duration by) const {
    const auto fall = [&](Duration rate) { return from_ms(to_ms(rate) * std::max(to_seconds(by), 0.0)); };
    const Duration sudden = std::min(fall_rate, kClocksPart - kCrystalsPart);
    ClockInterval older = *this;
    older.uncertainty += fall(fall_rate - sudden);
    older.unseen_fall += fall(sudden);
    older.way_back += fall(fall_rate);
    return older.checked();
  }

  // Two hops in a row. A clock that runs away makes only one of them fall, so that doubt does not add up.
  friend ClockInterval operator+(const ClockInterval& a, const ClockInterval& b) {
    return {
        a.offset + b.offset,         a.uncertainty + b.uncertainty, std::max(a.unseen_fall, b.unseen_fall),
        a.unevenness + b.unevenness, a.way_back + b.way_back,       std::max(a.fall_rate, b.fall_rate)};
  }

  // No doubt may ever make a deadline longer.
  ClockInterval checked() const {
    TM_CHECK(std::min({uncertainty, unseen_fall, unevenness, way_back, fall_rate}) >= 0us);
    return *this;
  }
};

}  // namespace tidemesh
