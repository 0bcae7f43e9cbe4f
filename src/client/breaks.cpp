#include "client/breaks.h"

#include <utility>

namespace tidemesh {
namespace {

constexpr Duration kStatusGap = 1s;
// As a node reckons with its own pauses.
constexpr Duration kLongestLapse = 1500ms;
// A node finds a link silent within this.
constexpr Duration kLinkFailsWithin = 2s;

}  // namespace

const char* cause_of(Break::Kind kind) {
  switch (kind) {
    case Break::Kind::held_up:
      return "this program was held up";
    case Break::Kind::node_silent:
      return "the node does not answer";
    case Break::Kind::cut_off:
      return "this node is cut off";
    case Break::Kind::out_of_touch:
      break;
  }
  return "this node has lost touch with some members";
}

bool Breaks::take_turn(Instant now) {
  if (const Instant before = std::exchange(ran_at_, now); now > before + kLongestLapse) {
    set(Break::Kind::held_up, true, before, now);
    set(Break::Kind::held_up, false, before, now);
    woke_at_ = now;
    answer_by_ = now + kLongestLapse;  // the answer may be waiting in the socket
  }
  if (is_asking_ && now > answer_by_) set(Break::Kind::node_silent, true, answered_at_, now);
  if (is_asking_ || now < asked_at_ + kStatusGap) return false;
  asked_at_ = now;
  answer_by_ = now + kLongestLapse;
  return is_asking_ = true;
}

void Breaks::note_status(Instant now, const Status& status) {
  const Instant from = std::exchange(answered_at_, now) - kLinkFailsWithin;
  is_asking_ = false;
  read_until_ = asked_at_;
  set(Break::Kind::node_silent, false, from, now);
  has_been_linked_ |= status.links > 0 || status.out_of_touch > 0;
  // Whoever is beyond that link may have begun to speak, and news of that would not have come either.
  const bool has_lost_link =
      std::exchange(links_lost_, status.links_lost).value_or(UINT64_MAX) < status.links_lost;
  // A host counts as joined though it is alone. Only what two statuses in a row say counts, since a node that
  // has just started takes a moment to come in.
  const bool is_in_doubt = status.out_of_touch > 0 || !(has_been_linked_ || status.joined);
  const bool lacks_members = std::exchange(was_in_doubt_, is_in_doubt) && is_in_doubt;
  // It stays cut off when it gives the others up.
  const bool is_cut_off =
      status.links == 0 && (lacks_members || (has_lost_link && is_in_doubt) || is_on(Break::Kind::cut_off));
  set(Break::Kind::cut_off, is_cut_off, from, now);
  set(Break::Kind::out_of_touch, !is_cut_off && (lacks_members || has_lost_link), from, now);
}

void Breaks::set(Break::Kind kind, bool on, Instant from, Instant now) {
  if (on && open_.try_emplace(kind, from).second) news_.push_back({kind, from});
  if (!on && is_on(kind)) news_.push_back({kind, open_.extract(kind).mapped(), now});
}

std::optional<Break> Breaks::poll() {
  if (news_.empty()) return std::nullopt;
  const Break next = news_.front();
  news_.pop_front();
  return next;
}

}  // namespace tidemesh
