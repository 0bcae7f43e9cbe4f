#include "meeting/roll_call.h"

#include <ranges>

namespace tidemesh::meeting {
namespace {

// A flooder can make up any number of keys, and a roll has to reach everybody. Those with the least credit
// are left off, and keep what their badges prove.
constexpr size_t kMostAtTheDoor = 12'000;
constexpr size_t kMostOnALink = 48'000;
constexpr size_t kMostWitnesses = 12'000;
constexpr size_t kPageBytes = 970;    // with its head and signature it fills a letter
constexpr size_t kMostProvisos = 16;  // these fill a page

struct Draft {
  RollRow row{};
  Credit credit = 0;
  std::vector<Proviso> provisos{};
};
using Drafts = FingerprintMap<Draft>;

// Those whom the rolls in force have as in, but for any who came only through somebody who is removed.
BadgeBook::Names on_earlier_rolls(const Log& log, const Subject& subject) {
  const Ledger& orders = log.orders();
  const BadgeBook::Names planted =
      log.badges().brought_in_only_by([&](const PeerId& id) { return log.is_removed(id); });
  BadgeBook::Names names;
  const auto add = [&](const Fingerprint& name) {
    if (!planted.contains(name)) names[name] = true;
  };
  for (const Entry* closing : orders.live(subject)) {
    for (const RollRow& row : orders.rows_of(*closing)) {
      if (row.in > row.over) add(row.name);
    }
    for (const Amendment::Late& late : orders.late_rows_of(*closing)) {
      if (late.row.in > late.row.over) add(late.row.name);
    }
    for (const Entry* old : closing->basis ? std::vector<const Entry*>{} : orders.counting(subject)) {
      RollPage page = old->basis ? RollPage{} : *roll_of(old->body);
      page.veil(log.key());
      std::ranges::for_each(page.listed, add);
    }
  }
  return names;
}

// `stay_of` is zero for a badge that does not count.
Drafts gather(const Log& log, const BadgeBook::Names& on_link, const auto& stay_of) {
  BadgeBook::Names trusted = on_earlier_rolls(log, kDoor);
  for (const auto& [name, yes] : on_link) trusted[name] = true;
  Drafts drafts;
  const BadgeBook::Issuer* issuer = nullptr;
  Credit share = 0;
  log.badges().for_each_trusted(
      trusted, log.orders(), [&](const Fingerprint& name, const BadgeBook::Badge& badge) {
        const Stay stay = stay_of(name, badge);
        if (stay == 0) return;
        if (std::exchange(issuer, badge.issuer) != badge.issuer) share = log.badges().share_of(*issuer);
        Draft& draft = drafts[name];
        draft = {{name, std::max(draft.row.in, stay)}, std::max(draft.credit, share)};
      });
  return drafts;
}

Draft& draft_of(Drafts& drafts, const Fingerprint& name) {
  Draft& draft = drafts[name];
  draft.row.name = name;
  return draft;
}

// What the closings in effect say. Their rolls are let go in time, and a later one then stands in. Its chair
// may never have had the goodbyes.
struct Earlier {
  FingerprintMap<Stay> over;  // the latest stays that are
  std::set<uint64_t> heard;   // by the start of their names, as amendments have them
};

Earlier said_at_earlier_closings(const Ledger& orders, const Subject& subject) {
  Earlier said;
  const auto note_over = [&](const RollRow& row) {
    if (row.over != 0) said.over[row.name] = std::max(said.over[row.name], row.over);
  };
  for (const Entry* closing : closings_in_effect(orders)) {
    if (closing->subject() != subject || !orders.counts(*closing)) continue;
    for (const RollRow& row : orders.rows_of(*closing)) {
      note_over(row);
      if ((row.flags & (RollRow::kHeard | RollRow::kHeardEarlier)) != 0)
        said.heard.insert(start_of(row.name));
    }
    for (const Amendment::Late& late : orders.late_rows_of(*closing)) note_over(late.row);
    for (const Entry* amendment : orders.amendments_of(*closing))
      said.heard.insert(amendment->as<Amendment>()->heard.begin(), amendment->as<Amendment>()->heard.end());
  }
  return said;
}

// The keys that an order or a ticket is about, by their veiled names.
FingerprintMap<PeerId> named_keys(const Log& log, bool only_removed) {
  FingerprintMap<PeerId> keys = only_removed ? FingerprintMap<PeerId>{} : ticket_holders(log);
  const auto add = [&](const PeerId& id) { keys[veil_of(log.key(), id)] = id; };
  std::ranges::for_each(log.removed(), add);
  if (only_removed) return keys;
  for (const Entry& order : log.all<Certificate>()) add(order.subject().who);
  std::ranges::for_each(log.orders().chairs().all(), add);
  return keys;
}

std::vector<Draft> best_of(const Drafts& drafts, size_t most) {
  std::vector<Draft> best;
  std::ranges::copy(drafts | std::views::values, std::back_inserter(best));
  if (best.size() <= most) return best;
  std::ranges::nth_element(best, best.begin() + static_cast<std::ptrdiff_t>(most), std::greater{},
                           &Draft::credit);
  best.resize(most);
  return best;
}

// Says whether it clears the closings that the new one continues, and by which late badges.
void judge(Draft& draft, const Log& log, const Subject& subject, const PeerId* id, Date today) {
  RollRow& row = draft.row;
  Clearance clearance{log, row.name, id, today};
  const bool clears = std::ranges::all_of(log.orders().live(subject),
                                          [&](const Entry* order) { return clearance.clears(*order); });
  if (clears && clearance.provisos().size() <= kMostProvisos) {
    draft.provisos = clearance.provisos();
    if (clearance.has_used_ticket()) row.flags |= RollRow::kFree;
  } else if (id && is_exempt(log, *id, today)) {
    row.flags |= RollRow::kFree;
  } else if (clears || clearance.doubt() == Doubt::roll_missing) {
    row.flags |= RollRow::kUnjudged;
  } else {
    row.flags |= RollRow::kShutOut;
    row.in = 0;
  }
}

size_t bytes_of(const Draft& draft) {
  size_t bytes = packed(draft.row).size();
  for (const Proviso& proviso : draft.provisos) bytes += packed(Roll::Footnote{0, proviso}).size();
  return bytes;
}

std::vector<Roll> paginate(std::vector<Draft> drafts) {
  std::ranges::sort(drafts, {}, [](const Draft& draft) { return draft.row.name; });
  const Roll blank{.footnotes = std::vector<Roll::Footnote>{}};
  std::vector<Roll> pages{blank};
  size_t filled = 0;
  for (const Draft& draft : drafts) {
    const size_t bytes = bytes_of(draft);
    if (filled + bytes > kPageBytes) {
      filled = 0;
      const Fingerprint border = pages.back().last = pages.back().rows.back().name;
      pages.emplace_back(blank).first = border;
      for (uint8_t& byte : pages.back().first | std::views::reverse) {
        if (++byte != 0) break;
      }
    }
    filled += bytes;
    Roll& page = pages.back();
    for (const Proviso& proviso : draft.provisos)
      page.footnotes->push_back({static_cast<uint8_t>(page.rows.size()), proviso});
    page.rows.push_back(draft.row);
  }
  pages.back().last.fill(0xff);
  return pages;
}

}  // namespace

FingerprintMap<PeerId> ticket_holders(const Log& log) {
  FingerprintMap<PeerId> keys;
  for (const Entry& ticket : log.all<Ticket>()) keys[veil_of(log.key(), ticket.author)] = ticket.author;
  return keys;
}

std::vector<Roll> draw_roll(const Log& log, const Subject& subject, const Company& company, Date today) {
  const bool is_door = subject == kDoor;
  Drafts listed;
  for (const PeerId& id : company.listed) draft_of(listed, veil_of(log.key(), id));
  const BadgeBook::Names on_link = on_earlier_rolls(log, kLink);
  Drafts drafts = gather(log, on_link, [&](const Fingerprint& name, const BadgeBook::Badge& badge) -> Stay {
    if (badge.given && badge.given->stay == kNoStay) return 0;
    // A link's roll has all who have ever been in, and needs a stay only for needs_timing().
    const Stay of_another_call = is_door ? 0 : 1;
    if (!badge.given || badge.date() + kLongestMeeting < today) return of_another_call;
    // One that is dated far ahead would pass every lock until then.
    return badge.date() <= today + kLongestMeeting || listed.contains(name)
               ? std::max(badge.given->stay, of_another_call)
               : of_another_call;
  });
  for (const auto& [name, yes] : is_door ? BadgeBook::Names{} : on_link) {
    Draft& draft = draft_of(drafts, name);
    draft = {{name, std::max<Stay>(draft.row.in, 1)}, draft.credit == 0 ? kCreditOfListed : draft.credit};
  }
  for (const auto& [name, nothing] : listed) {
    Draft& draft = draft_of(drafts, name);
    draft.row.flags |= RollRow::kListed;
    draft.credit = std::max(draft.credit, kCreditOfListed);
  }
  for (const auto& [id, stay] : company.seated) {
    RollRow& row = draft_of(drafts, veil_of(log.key(), id)).row;
    row.in = std::max(row.in, is_door ? stay : 1);
  }
  for (const auto& [id, stay] : company.served) {
    if (stay == kNoStay) continue;
    Draft& draft = draft_of(drafts, veil_of(log.key(), id));
    const Entry* goodbye = log.badges().goodbye_of(draft.row.name);
    const Stay now = stay != 0 ? stay : goodbye ? goodbye->stamp + 1 : 1;
    draft.row.in = std::max(draft.row.in, now);
    draft.credit = kFullCredit;
  }
  for (const PeerId& id : company.heard)
    draft_of(drafts, veil_of(log.key(), id)).row.flags |= RollRow::kHeard;
  const auto [over, heard] = said_at_earlier_closings(log.orders(), subject);
  for (const auto& [name, stay] : over) draft_of(drafts, name);

  const auto live = log.orders().live(subject);
  const bool continues = !live.empty() && (!is_door || door_mode(log) != DoorMode::open);
  const FingerprintMap<PeerId> keys = named_keys(log, !continues);
  // The badges of a chair or a certificate's holder count though it is not in.
  for (const auto& [name, id] : keys) {
    if (heard.contains(start_of(name))) draft_of(drafts, name);
  }
  std::vector<Draft> rows;
  for (Draft& draft : best_of(drafts, is_door ? kMostAtTheDoor : kMostOnALink)) {
    RollRow& row = draft.row;
    const PeerId* id = keys.contains(row.name) ? &keys.at(row.name) : nullptr;
    if (const Entry* goodbye = is_door ? log.badges().goodbye_of(row.name) : nullptr)
      row.over = goodbye->stamp;
    if (id && log.is_removed(*id)) row.over = kLatestStamp;
    if (row.in > row.over && continues) judge(draft, log, subject, id, today);
    // One that is in needs no word of its earlier stays.
    (row.in > row.over ? row.over : row.in) = 0;
    if (row.in == 0 && over.contains(row.name)) row.over = std::max(row.over, over.at(row.name));
    if (heard.contains(start_of(row.name))) row.flags |= RollRow::kHeardEarlier;
    if (row.in != 0 || row.over != 0 || row.flags != 0) rows.push_back(std::move(draft));
  }
  return paginate(std::move(rows));
}

std::vector<std::pair<Fingerprint, Credit>> draw_witnesses(const Log& log, const Company& company) {
  Drafts drafts = gather(log, on_earlier_rolls(log, kLink), [](const auto&, const auto&) { return Stay{1}; });
  const auto add = [&](const PeerId& id) { draft_of(drafts, veil_of(log.key(), id)).credit = kFullCredit; };
  std::ranges::for_each(company.served | std::views::keys, add);
  std::ranges::for_each(log.orders().chairs().all(), add);
  for (const Entry& order : log.all<Certificate>()) {
    if (order.as<Certificate>()) add(order.subject().who);
  }
  const FingerprintMap<PeerId> removed = named_keys(log, true);
  std::vector<std::pair<Fingerprint, Credit>> witnesses;
  for (const Draft& draft : best_of(drafts, kMostWitnesses)) {
    if (!removed.contains(draft.row.name)) witnesses.emplace_back(draft.row.name, draft.credit);
  }
  std::ranges::stable_sort(witnesses, std::greater{}, [](const auto& each) { return each.second; });
  return witnesses;
}

}  // namespace tidemesh::meeting
