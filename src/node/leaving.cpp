#include "node/parts.h"

namespace tidemesh {
namespace {

constexpr Duration kLongestHandover = 600ms;
constexpr Duration kFarewell = 100ms;

// Out of this node's reach.
bool may_call_go_on(const meeting::History& history) {
  const meeting::Quorum& quorum = history.keeping().quorum();
  return quorum.state == meeting::Quorum::State::elsewhere &&
         !std::ranges::all_of(quorum.absent, [&](const meeting::Silent& each) {
           return history.handover().has_seen_go(each.id);
         });
}

}  // namespace

void Node::Parts::begin_handover(Instant now) {
  leave_by = now + kLongestHandover;
  meeting.leave(now);
  guests->leave(now);
  uplink.site().leave();
  delivery->leave(now);
}

void Node::Parts::wait_for_holder(Instant now) {
  meeting::OrderCustody& custody = meeting.order_custody();
  // Those who confirmed the orders have gone since, and the call has ended with them.
  const bool is_last_out = mesh.members().empty() && !may_call_go_on(meeting.history()) &&
                           custody.copies(*orders_wait).value_or(0) > 0;
  std::optional<Result<>> held =
      meeting.is_admitted() && !is_last_out ? custody.outcome(now, *orders_wait) : Result<>{};
  if (held && *held && meeting.is_admitted()) held = meeting.parting().outcome(now);
  orders_held = held ? *held : custody.check(*orders_wait);
  if (!held || files.is_handing_over(now)) return;
  orders_wait.reset();
  begin_handover(now);
}

void Node::Parts::go_on_leaving(Instant now) {
  if (gone_at == kNever && (now >= leave_by || delivery->handed_over()) && meeting.has_handed_over(now)) {
    mesh.leave(now, track(Track::speech).next_number());
    gone_at = now + kFarewell;
  }
  left = now >= gone_at;
}

void Node::leave(Instant now) {
  Parts& p = *parts_;
  if (p.orders_wait || p.leave_by != kNever) return;
  p.orders_wait = p.meeting.order_custody().begin_wait(now);
  p.meeting.parting().begin(now);
  p.files.leave(now);
  p.wait_for_holder(now);
  if (!p.orders_wait) return;
  // Its user believes that they have gone.
  set_camera(now, std::nullopt);
  set_microphone(now, false);
}

Result<> Node::check_orders_held() const { return parts_->orders_held; }

Result<> Node::check_handed_over() const {
  const Parts& p = *parts_;
  const meeting::History& history = p.meeting.history();
  const size_t files = p.files.count_only_copies();
  if (!p.orders_held) return p.orders_held;
  // It is told of few members, and none takes anything from it.
  const bool is_out = !p.meeting.is_admitted();
  const auto is_pending = [&](meeting::EntryId id) { return !history.copies(id); };
  if (is_out && (history.keeping().has_pending() ||
                 std::ranges::any_of(history.transcript().messages_by(p.mesh.self().id), is_pending)))
    return fail("the keepers had not confirmed the latest messages when this node was shut out");
  const bool call_may_go_on = may_call_go_on(history);
  if (files > 0 && (is_out || call_may_go_on || history.handover().may_any_stay()))
    return fail("no member who stays has {} of the files that were sent from here or left here", files);
  return is_out ? Result<>{} : history.handover().check(call_may_go_on);
}

bool Node::has_left() const { return parts_->left; }

}  // namespace tidemesh
