#include "meeting/order_custody.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Time for many questions and comparisons, though most of them be lost.
constexpr Duration kLongestStall = 15s;
constexpr Duration kLongestCut = 5s;

}  // namespace

void OrderCustody::take_own(Instant now, const PeerId& chair, const std::function<bool()>& give) {
  std::vector<EntryId>& given = being_given_.emplace();
  const bool has_succeeded = give();
  std::erase_if(given, [&](EntryId id) { return !log_.by_id(Section::orders).contains(id); });
  for (const EntryId id : given) custody_.add(now, id, chair);
  if (has_succeeded && chair == mesh_.self().id) {
    ordered_as_chair_ = log_.is_chair(chair);
    dismissals_then_ = own_dismissals();
  }
  being_given_.reset();
}

void OrderCustody::note(const Entry& entry) {
  if (being_given_) being_given_->push_back(entry.id);
}

void OrderCustody::note(Peer from, const Summary& theirs) {
  const uint64_t hash = log_.hash(Section::orders);
  if (theirs.hashes[0] != hash || !custody_.keeps_orders(from)) return;
  if (std::exchange(shown_hash_, hash) != hash) {
    const auto ids = log_.by_id(Section::orders) | std::views::keys;
    shown_.assign(ids.begin(), ids.end());
    witnesses_.clear();
  }
  witnesses_.insert(from);
}

void OrderCustody::note(const MeshEvent& event) {
  if (event.kind == MeshEvent::Kind::gone) witnesses_.erase(event.peer);
}

bool OrderCustody::is_shown(EntryId order) const {
  return std::ranges::binary_search(shown_, order) &&
         std::ranges::any_of(witnesses_, [&](Peer peer) { return custody_.keeps_orders(peer); });
}

std::vector<Peer> OrderCustody::holders_of(EntryId order) const {
  return filtered(mesh_.members(), [&](Peer peer) {
    return custody_.has_receipt(order, peer) && custody_.keeps_orders(peer);
  });
}

// Nobody gives a receipt for an order that has been replaced. It is as safe as what took its place.
void OrderCustody::follow_replacements(Wait& wait) const {
  std::erase_if(wait.orders, [&](EntryId id) { return custody_.is_sent(id); });
  if (!std::ranges::all_of(wait.orders, [&](EntryId id) { return custody_.is_open(id); }))
    wait.orders = custody_.own_orders();
}

std::optional<size_t> OrderCustody::copies(Wait& wait) const {
  follow_replacements(wait);
  std::optional<size_t> fewest = Custody::kCopies;
  for (const EntryId id : wait.orders) fewest = std::min(fewest, custody_.copies(id));
  return fewest;
}

OrderCustody::Wait OrderCustody::begin_wait(Instant now) const {
  Wait wait = wait_for_own(now);
  std::ranges::copy_if(
      log_.by_id(Section::orders) | std::views::keys, std::back_inserter(wait.others),
      [&](EntryId id) { return !is_shown(id) && !std::ranges::binary_search(wait.orders, id); });
  return wait;
}

Result<> OrderCustody::check(Wait& wait) const {
  const auto is_held = [&](EntryId id) {
    return !log_.by_id(Section::orders).contains(id) || is_shown(id) || custody_.is_sent(id) ||
           !holders_of(id).empty();
  };
  const auto is_borne_out = [&](EntryId id) {
    const std::vector<Peer> holders = holders_of(id);
    if (holders.size() != 1) return !holders.empty();
    return log_.is_chair(mesh_.member(holders[0]).id) ||
           std::ranges::none_of(mesh_.linked(), [&](Peer other) {
             return other != holders[0] && custody_.keeps_orders(other);
           });
  };
  follow_replacements(wait);
  while (!wait.others.empty() && is_held(wait.others.back())) wait.others.pop_back();
  while (!wait.orders.empty() && is_borne_out(wait.orders.back())) wait.orders.pop_back();
  // A node that has only passed on what others ordered need not wait for a line that is down.
  if (wait.orders.empty() && (wait.others.empty() || mesh_.linked().empty())) return {};
  if (mesh_.members().empty() && !mesh_.has_given_any_up()) return {};
  if (wait.others.empty() &&
      std::ranges::none_of(wait.orders, [&](EntryId id) { return holders_of(id).empty(); }))
    return fail("only one other member has confirmed the latest orders");
  return fail("no other member has confirmed the latest orders{}",
              mesh_.linked().empty() ? ", as none can be reached" : "");
}

std::optional<Result<>> OrderCustody::outcome(Instant now, Wait& wait) {
  const Result<> held = check(wait);
  if (!mesh_.linked().empty()) linked_at_ = now;
  if (held || mesh_.members().empty() || now >= wait.since + kLongestWait ||
      now >= std::max(wait.since, custody_.last_receipt_at()) + kLongestStall ||
      now >= std::max(wait.since, linked_at_) + kLongestCut)
    return held;
  for (const EntryId id : wait.others | std::views::reverse | std::views::take(kMostIds))
    custody_.add(now, id);
  return std::nullopt;
}

}  // namespace tidemesh::meeting
