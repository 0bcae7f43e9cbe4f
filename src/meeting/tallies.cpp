#include "meeting/tallies.h"

#include <algorithm>
#include <utility>

namespace tidemesh::meeting {
namespace {

// No sum can overflow with this.
uint64_t weight_of(const Entry& order) { return std::min(order.stamp, kLatestDate) + 1; }

size_t part_of(const Subject& subject) {
  return (subject.topic + subject.who.key[0] + subject.which) % Tally::kParts;
}

bool shuts_out(const Entry& order) {
  const Door* door = order.as<Door>();
  return order.as<Removal>() || order.as<NewLink>() || (door && door->mode != DoorMode::open);
}

// Only the organiser's word on chairs takes orders away. Until the next, an order gives way only to a later
// one about the same thing, so no part's sum can fall.
Tally tally_of(const Log& log) {
  Tally tally;
  for (const auto& [id, order] : log.by_id(Section::orders)) {
    if (const Appointment* appointment = order->as<Appointment>()) {
      tally.authority += weight_of(*order);
      if (const Entry* page = log.dismissal_of(appointment->who))
        tally.authority += 2 * weight_of(*page) + !log.is_half_dismissed(appointment->who);
    } else if (!order->as<Founding>() && !order->as<Dismissal>()) {
      Tally::Part& part = tally.parts[part_of(order->subject())];
      part.all += weight_of(*order);
      if (shuts_out(*order)) part.barriers += weight_of(*order);
    }
  }
  return tally;
}

}  // namespace

bool exceeds(const Tally& more, const Tally& less) {
  if (more.authority != less.authority) return more.authority > less.authority;
  return !std::ranges::equal(more.parts, less.parts, std::less_equal{}, &Tally::Part::all, &Tally::Part::all);
}

const Tally& Tallies::own() const {
  if (std::exchange(own_hash_, log_.hash(Section::orders)) != own_hash_) own_ = tally_of(log_);
  return own_;
}

const Entry* Tallies::next_to_show() {
  std::vector<const Entry*> met;
  for (const Entry& appointment : log_.all<Appointment>()) {
    const Entry* tally = log_.find({kTopic<Tally>, appointment.as<Appointment>()->who});
    if (tally && log_.is_chair(tally->author) && !proves_more(*tally)) met.push_back(tally);
  }
  return met.empty() ? nullptr : met[shown_++ % met.size()];
}

bool Tallies::proves_more(const Entry& tally) const {
  return log_.is_chair(tally.author) && exceeds(*tally.as<Tally>(), own());
}

bool Tallies::proves_more_barriers(const Entry& tally) const {
  if (!proves_more(tally)) return false;
  const Tally& theirs = *tally.as<Tally>();
  // A barrier that a later order has lifted here is not lacking.
  return !std::ranges::equal(theirs.parts, own().parts, [&](const Tally::Part& a, const Tally::Part& b) {
    return a.barriers <= b.barriers || (a.all <= b.all && theirs.authority == own().authority);
  });
}

}  // namespace tidemesh::meeting
