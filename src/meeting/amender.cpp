#include "meeting/amender.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Longer than the mesh lists somebody who is beyond a cut, and than a thin line takes to pass on its badges.
constexpr Duration kHeardOutAfter = 3min;
// So that two chairs seldom sign the same.
constexpr Duration kOtherChairsWait = 30s;
// From a member who got them before this node crashed. It has had all that its links have by then.
constexpr Duration kPagesComeWithin = 10s;
// Each fills a letter, the first with the names of other amendments.
constexpr size_t kMostHeardAtOnce = 40;
constexpr size_t kMostLateOnAPage = 11;

const RollRow* row_of(const Ledger& orders, const Entry& closing, const Fingerprint& name) {
  const Entry* page = orders.page_for(closing, name);
  if (!page) return nullptr;
  const std::vector<RollRow>& rows = page->as<Roll>()->rows;
  const auto row = std::ranges::find(rows, name, &RollRow::name);
  return row == rows.end() ? nullptr : &*row;
}

// It names the latest amendments that keep somebody in, so that it puts nobody out by coming ahead of them.
Draft hearing_out(const Log& log, const Entry& closing, const std::vector<PeerId>& heard) {
  Amendment page{{}, closing.name()};
  for (const PeerId& id : heard) page.heard.push_back(start_of(veil_of(log.key(), id)));
  Basis basis;
  const auto keeps_in = [](const Amendment::Late& each) { return each.row.in != 0; };
  for (const Entry* earlier : log.orders().amendments_of(closing) | std::views::reverse) {
    if (basis.names.size() < Basis::kMostNames &&
        std::ranges::any_of(earlier->as<Amendment>()->late, keeps_in))
      basis.names.push_back(earlier->name());
  }
  return {std::move(page), std::move(basis)};
}

}  // namespace

void Amender::review(Instant now, Date today, bool abreast) {
  std::map<PeerId, Instant> listed = std::exchange(listed_since_, {});
  std::map<EntryId, Instant> held = std::exchange(held_since_, {});
  if (!abreast || !log_.is_chair(mesh_.self().id)) return;
  for (const Peer peer : mesh_.members()) {
    const PeerId& id = mesh_.member(peer).id;
    if (!mesh_.is_suspected(peer)) listed_since_.insert(*listed.try_emplace(id, now).first);
  }
  const Ledger& orders = log_.orders();
  for (const Entry* closing : closings_in_effect(orders))
    held_since_.insert(*held.try_emplace(closing->name(), now).first);
  for (const auto& [name, since] : held_since_) {
    const Entry* closing = orders.find(name);
    if (!closing) continue;
    // Its own chair may yet bring them.
    const bool is_left_to_it = closing->author == mesh_.self().id || !log_.is_chair(closing->author);
    if (is_left_to_it && orders.awaits_pages(*closing) && !log_.lacks_orders() &&
        now >= since + kPagesComeWithin)
      chair_.give(now, today, {Amendment{{}, name}, Basis{}});
    if (!orders.is_replaced(closing->subject(), *closing)) amend(now, today, *closing);
  }
}

std::vector<PeerId> Amender::due_to_be_heard(Instant now, const Entry& closing) const {
  const Duration wait = kHeardOutAfter + (closing.author == mesh_.self().id ? 0s : kOtherChairsWait);
  std::set<uint64_t> heard;
  for (const Entry* amendment : log_.orders().amendments_of(closing))
    heard.insert(amendment->as<Amendment>()->heard.begin(), amendment->as<Amendment>()->heard.end());
  std::vector<PeerId> due;
  for (const auto& [id, since] : listed_since_) {
    if (due.size() == kMostHeardAtOnce) break;
    if (now < std::max(since, held_since_.at(closing.name())) + wait) continue;
    if (!heard.contains(start_of(veil_of(log_.key(), id)))) due.push_back(id);
  }
  return due;
}

void Amender::amend(Instant now, Date today, const Entry& closing) {
  const Ledger& orders = log_.orders();
  std::set<std::pair<Fingerprint, Stay>> done;  // with the stay that is over
  for (const Amendment::Late& each : orders.late_rows_of(closing)) done.emplace(each.row.name, each.row.over);
  std::vector<Amendment::Late> late;
  for (const RollRow* row : rows_of_leavers(log_, closing)) late.push_back({{row->name, 0, row->in}, {}});

  const std::vector<PeerId> heard = due_to_be_heard(now, closing);
  const auto keep_if_late = [&](const Fingerprint& name, const PeerId* id) {
    const RollRow* row = row_of(orders, closing, name);
    Clearance clearance{log_, name, id, today};
    if (done.contains({name, 0}) || !clearance.clears(closing) ||
        clearance.late_stay() <= (row ? row->in : 0))
      return;
    done.emplace(name, 0);
    late.push_back(
        {{name, clearance.late_stay(), 0, clearance.has_used_ticket() ? RollRow::kFree : uint8_t{0}},
         *clearance.let_in_by()});
  };
  const FingerprintMap<PeerId> keys = heard.empty() ? FingerprintMap<PeerId>{} : ticket_holders(log_);
  for (const PeerId& id : heard) {
    keep_if_late(veil_of(log_.key(), id), &id);
    for (const Entry& entry : log_.all_by<Badges>(id)) {
      for (const Badges::Given& given : entry.as<Badges>()->given)
        keep_if_late(given.name, keys.contains(given.name) ? &keys.at(given.name) : nullptr);
    }
  }

  for (const auto& some : pieces_of(late, kMostLateOnAPage))
    chair_.give(now, today, {Amendment{{}, closing.name(), some}, Basis{}});
  if (!heard.empty()) chair_.give(now, today, hearing_out(log_, closing, heard));
}

}  // namespace tidemesh::meeting
