#include "meeting/barriers.h"

#include "base/algorithms.h"
#include "meeting/admission.h"

namespace tidemesh::meeting {

void BarrierNames::write(Writer& out) const {
  out.u8(static_cast<uint8_t>(latest.size()));
  for (const EntryId name : latest) out.u64(name);
  if (latest.size() == kMostListed) out.u64(earlier);
}

BarrierNames BarrierNames::read(Reader& in) {
  BarrierNames names;
  const size_t count = in.u8();
  if (count > kMostListed) in.reject();
  while (in.ok() && names.latest.size() < count) names.latest.push_back(in.u64());
  if (count == kMostListed) names.earlier = in.u64();
  return names;
}

const Entry* find_barrier(const Log& log, EntryId name) {
  if (const Entry* order = log.orders().find(name)) return order;
  const Entry* word = peek(log.by_id(Section::orders), name);
  return word != nullptr && word->is<Dismissal>() ? word : nullptr;
}

bool Barriers::follow_log() {
  if (std::exchange(followed_, log_.hash(Section::orders)) == log_.hash(Section::orders)) return false;
  in_force_.clear();
  for (const Entry* order : barriers_in_force(log_)) in_force_.emplace_back(order->stamp, order->name());
  // A node that has missed one would still admit that chair, though it held its removal.
  const Chairs& chairs = log_.orders().chairs();
  for (const PeerId& chair : chairs.all()) {
    for (const Entry* word : chairs.entries_about(chair)) {
      const auto* dismissal = word->as<Dismissal>();
      if (dismissal != nullptr && dismissal->roll.page == 0) in_force_.emplace_back(word->stamp, word->id);
    }
    // And without the page that voids an order of that chair's, it would admit whom that order let in.
    for (const Entry* order : log_.orders().void_orders_of(chair)) {
      const Subject subject = order->subject();
      if (order->as<Removal>() || (!order->as<Certificate>() && subject != kDoor && subject != kLink))
        continue;
      for (const Entry* page : chairs.pages_for(*order)) {
        if (page->as<Dismissal>() != nullptr) in_force_.emplace_back(page->stamp, page->id);
      }
    }
  }
  sort_unique(in_force_);
  names_ = {};
  size_t left = in_force_.size();
  for (const auto& [stamp, name] : in_force_) {
    if (left-- > BarrierNames::kMostListed) {
      names_.earlier += name;
    } else {
      names_.latest.push_back(name);
    }
  }
  return true;
}

bool Barriers::knows(EntryId name) const {
  const Entry* order = find_barrier(log_, name);
  return order != nullptr && (order->as<Dismissal>() != nullptr || log_.orders().counts(*order));
}

std::optional<EntryId> Barriers::shortfall(const BarrierNames& theirs) const {
  if (theirs.earlier == 0) return 0;
  const Entry* first = find_barrier(log_, theirs.latest.front());
  if (first == nullptr) return std::nullopt;
  EntryId rest = theirs.earlier;
  for (const auto& each : in_force_) {
    if (each < std::pair{first->stamp, first->name()}) rest -= each.second;
  }
  // One more here, as when the other node has let somebody back in, does no harm.
  return contains(in_force_, EntryId{0} - rest, &std::pair<Stamp, EntryId>::second) ? 0 : rest;
}

// A shortfall of one order is that order's name.
bool Barriers::covers(const BarrierNames& theirs) const {
  const std::optional<EntryId> rest = shortfall(theirs);
  return rest && (*rest == 0 || knows(*rest)) &&
         std::ranges::all_of(theirs.latest, [&](EntryId name) { return knows(name); });
}

std::vector<EntryId> Barriers::lacking(const BarrierNames& theirs) const {
  std::vector<EntryId> names = theirs.latest;
  if (const EntryId rest = shortfall(theirs).value_or(0); rest != 0) names.push_back(rest);
  std::erase_if(names, [&](EntryId name) { return find_barrier(log_, name) != nullptr; });
  return names;
}

}  // namespace tidemesh::meeting
