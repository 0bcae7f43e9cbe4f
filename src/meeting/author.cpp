#include "meeting/author.h"

#include "base/algorithms.h"
#include "meeting/admission.h"

namespace tidemesh::meeting {

// One author's oldest hosting gives way in time, and anybody at the door can make a host write more. So those
// of the guests who are still here are written again well before that.
constexpr uint64_t kRenewHostingAfter = 256;

std::optional<EntryId> Author::write(Moment at, Body body, Stamp earliest) {
  const Entry draft{identity_.id(), 0, body};
  if (const Entry* earlier = log_.find(draft.subject())) earliest = std::max(earliest, earlier->stamp + 1);
  const Stamp stamp = std::max(log_.next_stamp(at.today), earliest);
  Entry entry = Entry::sign(identity_, log_.key(), stamp, std::move(body));
  const EntryId id = entry.id;
  replicator_.publish(at.now, std::move(entry));
  return log_.by_id(draft.section()).contains(id) ? std::optional{id} : std::nullopt;
}

Result<> Author::raise_hand(Moment at, bool up) {
  // Raising it again must not cost its place.
  if (up == (signal_of(log_, mesh_.self(), Signal::Kind::hand) != nullptr)) return {};
  if (!own_news_.take(at.now)) return fail("you are doing that too fast; wait a moment");
  return write_hand(at, up);
}

Result<> Author::choose(Moment at, Body choice) {
  if (!own_news_.take(at.now)) return fail("you are doing that too fast; wait a moment");
  if (!write(at, std::move(choice))) return fail("the meeting did not take that; try again in a moment");
  return {};
}

Result<> Author::write_hand(Moment at, bool up) {
  const Entry* lowering = up ? lowering_of(log_, identity_.id()) : nullptr;
  if (!write(at, Signal{Signal::Kind::hand, mesh_.self().run, up}, lowering ? lowering->stamp + 1 : 0))
    return fail("the meeting did not take that; try again in a moment");
  hand_up_ = up;
  return {};
}

void Author::take_ticket(const Seed& ticket) {
  if (ticket_ && !contains(other_tickets_, *ticket_)) other_tickets_.push_back(*ticket_);
  ticket_ = ticket;
  own_ticket_.reset();
}

void Author::follow_link() {
  if (std::exchange(link_followed_, current_ticket(log_)) == link_followed_ || !link_followed_) return;
  const auto is_current = [&](const Seed& ticket) { return Identity{ticket}.id() == link_followed_; };
  if (ticket_ && is_current(*ticket_)) return;
  const auto found = std::ranges::find_if(other_tickets_, is_current);
  if (found == other_tickets_.end()) return;
  take_ticket(Seed{*found});
}

void Author::restate(Moment at, bool admitted) {
  const Member& self = mesh_.self();
  if (ticket_ && !own_ticket_) own_ticket_ = make_ticket(*ticket_, self.id);
  // A link that this node has yet to hear of can wait until it has.
  const Ticket* shown = log_.find<Ticket>(self.id);
  if (own_ticket_ && (!shown || shown->key != current_ticket(log_)) &&
      may_show_ticket(log_, self.id, own_ticket_->key) && own_news_.take(at.now)) {
    write(at, *own_ticket_);
  }
  renew_hostings(at);
  if (!admitted) return;

  const auto* region = log_.find<OwnRegion>(self.id, OwnRegion::slot());
  if (region_ != (region ? region->name : "") && own_news_.take(at.now)) write(at, OwnRegion{{}, region_});
  // An earlier run's word, which this node's disk lacked, may bear a later stamp.
  const Signal* hand = log_.find<Signal>(self.id, static_cast<uint64_t>(Signal::Kind::hand));
  if (hand_up_ && (!hand || hand->run != self.run) && own_news_.take(at.now))
    std::ignore = write_hand(at, true);
  for (size_t place = 0; place < Signal::kKinds; ++place) {
    const auto kind = static_cast<Signal::Kind>(place);
    if (kind != Signal::Kind::hand) restate(at, kind);
  }
}

void Author::restate(Moment at, Signal::Kind kind) {
  const bool on = signals_[static_cast<size_t>(kind)];
  if (on != (signal_of(log_, mesh_.self(), kind) != nullptr) && own_news_.take(at.now))
    write(at, Signal{kind, mesh_.self().run, on});
}

void Author::host(Moment at, const Hosting& guest) {
  write(at, guest);
  ++hostings_written_;
  guests_.erase(guest.pass.run);
  if (guest.stage == Hosting::Stage::here) guests_.emplace(guest.pass.run, Hosted{guest, hostings_written_});
  renew_hostings(at);
}

void Author::renew_hostings(Moment at) {
  for (auto& [run, guest] : guests_) {
    const bool ageing = hostings_written_ >= guest.written_as + kRenewHostingAfter;
    const bool lost = !log_.find<Hosting>(identity_.id(), static_cast<uint32_t>(run));
    if (!ageing && !(lost && own_news_.take(at.now))) continue;
    write(at, guest.hosting);
    guest.written_as = hostings_written_;
  }
}

}  // namespace tidemesh::meeting
