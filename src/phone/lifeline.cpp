#include "phone/lifeline.h"

#include <array>

#include "base/algorithms.h"

namespace tidemesh::phone {
namespace {

constexpr int kStepsToOffer = 4;
// A provider that restarts has most of a minute to come back.
constexpr int kStepsToEnd = 9;
// These end a dialog, or the call in it (RFC 5057, 5.1).
constexpr std::array<uint16_t, 10> kNoSuchCall{404, 410, 416, 481, 482, 483, 484, 485, 502, 604};
// These may come from anybody on the way.
constexpr std::array<uint16_t, 6> kNotReached{408, 430, 480, 500, 503, 504};

}  // namespace

void Lifeline::hear(Instant at) {
  if (at <= heard_at_) return;
  heard_at_ = at;
  silent_steps_ = 0;
  is_unknown_ = false;
}

void Lifeline::take_status(Instant now, uint16_t status) {
  if (contains(kNotReached, status)) return;
  is_unknown_ = contains(kNoSuchCall, status);
  if (!is_unknown_) hear(now);
}

Lifeline::Step Lifeline::step() {
  if (++silent_steps_ >= kStepsToEnd || is_unknown_) return Step::end;
  if (silent_steps_ == kStepsToOffer) return Step::offer;
  return silent_steps_ > kStepsToOffer ? Step::ask : Step::none;
}

}  // namespace tidemesh::phone
