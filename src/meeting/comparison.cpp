#include "meeting/comparison.h"

#include "base/algorithms.h"
#include "meeting/clearance.h"
#include "meeting/urgency.h"

namespace tidemesh::meeting {
namespace {

// Somebody is waiting for them, and what is left over from a range takes far more talk to find.
constexpr size_t kMostOrdersAtOnce = 128;

auto entries_in(const Log& log, const Range& range) {
  const Log::ById& all = log.by_id(range.section);
  return std::ranges::subrange{all.lower_bound(range.first), all.upper_bound(range.last())} |
         std::views::filter([urgent_only = range.urgent_only](const auto& each) {
           return !urgent_only || urgency_of(*each.second) != Urgency::bulk;
         });
}

// Up to one more than a listing can hold.
std::vector<EntryId> first_ids_in(const Log& log, const Range& range) {
  std::vector<EntryId> ids;
  for (const auto& [id, entry] : entries_in(log, range) | std::views::take(kMostIds + 1)) ids.push_back(id);
  return ids;
}

Branches branches_of(const Log& log, const Range& range) {
  Branches branches{range};
  for (const auto& [id, entry] : entries_in(log, range)) branches.hashes[range.branch_of(id)] += id;
  return branches;
}

}  // namespace

Message describe(const Log& log, const Range& range) {
  std::vector<EntryId> ids = first_ids_in(log, range);
  if (ids.size() > kMostIds) return branches_of(log, range);
  return Listing{range, std::move(ids)};
}

std::vector<Message> answer(const Log& log, const Branches& theirs) {
  const Branches own = branches_of(log, theirs.range);
  std::vector<Message> messages;
  for (size_t digit = 0; digit < Range::kBranches; ++digit) {
    if (own.hashes[digit] != theirs.hashes[digit])
      messages.push_back(describe(log, theirs.range.branch(digit)));
  }
  return messages;
}

std::vector<Message> answer(const Log& log, const Listing& theirs) {
  std::vector<const Entry*> lacking;
  // No order can be checked without these, wherever they lie.
  if (theirs.range.section == Section::orders && theirs.range.digits == 0) {
    const Chairs& chairs = log.orders().chairs();
    if (chairs.founding()) lacking.push_back(chairs.founding());
    for (const PeerId& chair : chairs.all()) {
      std::ranges::copy_if(chairs.entries_about(chair), std::back_inserter(lacking),
                           [](const Entry* each) { return !roll_of(each->body); });
    }
    std::ranges::copy(closings_in_effect(log.orders()), std::back_inserter(lacking));
    std::erase_if(lacking, [&](const Entry* entry) { return contains(theirs.ids, entry->id); });
  }
  const size_t most = theirs.range.section == Section::orders ? kMostOrdersAtOnce : kMostIds;
  for (const auto& [id, entry] : entries_in(log, theirs.range)) {
    if (lacking.size() >= most) break;
    if (!contains(theirs.ids, id) && !contains(lacking, entry)) lacking.push_back(entry);
  }
  std::vector<Message> messages;
  for (const Entry* entry : lacking) messages.push_back(Fetched{*entry});

  const Log::ById& held = log.by_id(theirs.range.section);
  if (theirs.is_reply || std::ranges::all_of(theirs.ids, [&](EntryId id) { return held.contains(id); }))
    return messages;
  Listing reply{theirs.range, theirs.ids, true};
  std::erase_if(reply.ids, [&](EntryId id) { return !held.contains(id); });
  messages.push_back(std::move(reply));
  return messages;
}

}  // namespace tidemesh::meeting
