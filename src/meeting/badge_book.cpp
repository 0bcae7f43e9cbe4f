#include "meeting/badge_book.h"

#include <ranges>

namespace tidemesh::meeting {
namespace {

// Further than that from a chair, a share is next to nothing.
constexpr int kLongestChain = 16;
constexpr size_t kIdleHolders = 4096;

bool gives_badges(const Entry& entry) { return entry.is<Badges, Register, Sighting, Acquaintance>(); }

bool is_root(const Ledger& orders, const PeerId& id) {
  return !is_removed(orders, id) &&
         (orders.chairs().has_chaired(id) || !orders.live({kTopic<Certificate>, id}).empty());
}

}  // namespace

bool is_removed(const Ledger& orders, const PeerId& id) {
  const auto live = orders.live({kTopic<Certificate>, id});
  return !live.empty() && live.front()->as<Removal>() && !orders.chairs().term_of(id);
}

void BadgeBook::for_each_in(const Issuer& issuer, const Entry& entry, const Take& take) const {
  const Badge undated{&issuer, &entry, nullptr};
  if (const auto* badges = entry.as<Badges>()) {
    for (const Badges::Given& given : badges->given) take(given.name, {&issuer, &entry, &given});
  } else if (const auto* lasting = entry.as<Register>()) {
    for (const Fingerprint& name : lasting->listed) take(name, undated);
  } else {
    const auto& listed =
        entry.as<Sighting>() ? entry.as<Sighting>()->listed : entry.as<Acquaintance>()->listed;
    for (const Fingerprint& plain : listed) take(veil_of(key_, plain), undated);
  }
}

void BadgeBook::add(const Entry& entry, const Ledger& orders) {
  const Fingerprint name = veil_of(key_, entry.author);
  if (entry.as<Goodbye>()) goodbyes_[name] = &entry;
  if (!gives_badges(entry)) return;
  Issuer& issuer = issuers_.try_emplace(name, Issuer{entry.author, name}).first->second;
  issuer.entries.emplace(entry.id, &entry);
  for_each_in(issuer, entry, [&](const Fingerprint& holder, const Badge& badge) {
    holders_[holder].badges.push_back(badge);
    ++issuer.names;
    ++badges_;
  });
  if (issuer.is_rooted) return spread({{&issuer, &entry}}, orders);
  root(issuer, orders);
}

void BadgeBook::remove(const Entry& entry) {
  const Fingerprint name = veil_of(key_, entry.author);
  if (entry.as<Goodbye>()) goodbyes_.erase(name);
  if (!gives_badges(entry)) return;
  Issuer& issuer = issuers_.at(name);
  for_each_in(issuer, entry, [&](const Fingerprint& holder, const Badge&) {
    std::erase_if(holders_[holder].badges, [&](const Badge& badge) { return badge.entry == &entry; });
    --issuer.names;
    --badges_;
  });
  issuer.entries.erase(entry.id);
}

void BadgeBook::root(Issuer& issuer, const Ledger& orders) {
  issuer.is_root = is_root(orders, issuer.id);
  issuer.has_chaired = issuer.is_root && orders.chairs().has_chaired(issuer.id);
  if (issuer.is_rooted || !(issuer.is_root || (has_been_in(issuer.name) && !is_removed(orders, issuer.id))))
    return;
  issuer.is_rooted = true;
  issuer.sponsor = issuer.is_root ? nullptr : holders_.at(issuer.name).sponsor;
  std::vector<std::pair<const Issuer*, const Entry*>> due;
  for (const Entry* entry : issuer.entries | std::views::values) due.emplace_back(&issuer, entry);
  spread(std::move(due), orders);
}

void BadgeBook::spread(std::vector<std::pair<const Issuer*, const Entry*>> due, const Ledger& orders) {
  for (size_t next = 0; next < due.size(); ++next) {
    const auto [by, entry] = due[next];
    for_each_in(*by, *entry, [&](const Fingerprint& name, const Badge& badge) {
      Holder& holder = holders_[name];
      if (holder.sponsor && (holder.sponsor->has_chaired || !badge.issuer->has_chaired)) return;
      holder.sponsor = badge.issuer;
      const auto found = issuers_.find(name);
      if (found == issuers_.end() || is_removed(orders, found->second.id)) return;
      Issuer& issuer = found->second;
      issuer.sponsor = badge.issuer;
      if (std::exchange(issuer.is_rooted, true)) return;
      for (const Entry* each : issuer.entries | std::views::values) due.emplace_back(&issuer, each);
    });
  }
}

void BadgeBook::review(const PeerId& id, const Ledger& orders) {
  const auto found = issuers_.empty() ? issuers_.end() : issuers_.find(veil_of(key_, id));
  if (found == issuers_.end()) return;
  Issuer& issuer = found->second;
  const bool has_lost = issuer.is_root ? !is_root(orders, id) : issuer.is_rooted && is_removed(orders, id);
  has_lost ? reroot(orders) : root(issuer, orders);
}

void BadgeBook::reroot(const Ledger& orders) {
  for (size_t place = 0; place < holders_.size(); ++place) holders_.item(place).second.sponsor = nullptr;
  std::erase_if(issuers_, [](const auto& each) { return each.second.entries.empty(); });
  for (Issuer& issuer : issuers_ | std::views::values)
    issuer.is_rooted = issuer.is_root = issuer.has_chaired = false;
  for (Issuer& issuer : issuers_ | std::views::values) root(issuer, orders);
}

void BadgeBook::tidy(const Ledger& orders) {
  if (holders_.size() + issuers_.size() <= 3 * badges_ + kIdleHolders) return;
  FingerprintMap<Holder> kept;
  for (size_t place = 0; place < holders_.size(); ++place) {
    auto& [name, holder] = holders_.item(place);
    if (!holder.badges.empty()) kept[name] = std::move(holder);
  }
  holders_ = std::move(kept);
  reroot(orders);
}

bool BadgeBook::is_rooted(const PeerId& id, const Ledger& orders) const {
  return is_root(orders, id) || (has_been_in(veil_of(key_, id)) && !is_removed(orders, id));
}

Credit BadgeBook::share_of(const Issuer& issuer) const {
  if (!issuer.is_rooted) return 0;
  Credit share = kFullCredit;
  const Issuer* link = &issuer;
  for (int length = 0; link && !link->has_chaired && length < kLongestChain; ++length) {
    share /= link->names + 1;
    link = link->is_root ? nullptr : link->sponsor;
  }
  return std::max<Credit>(share, 1);
}

Credit BadgeBook::credit_of(const Fingerprint& name) const {
  Credit credit = 0;
  for (const Badge& badge : badges_of(name)) credit = std::max(credit, share_of(*badge.issuer));
  return credit;
}

void BadgeBook::for_each_trusted(const Names& also, const Ledger& orders, const Take& take) const {
  std::vector<const Issuer*> due;
  std::map<Fingerprint, const Issuer*> untrusted;
  for (const auto& [name, issuer] : issuers_) {
    if (issuer.is_rooted || (also.contains(name) && !is_removed(orders, issuer.id)))
      due.push_back(&issuer);
    else if (!is_removed(orders, issuer.id))
      untrusted.emplace(name, &issuer);
  }
  for (size_t next = 0; next < due.size(); ++next) {
    const Issuer& issuer = *due[next];
    for (const Entry* entry : issuer.entries | std::views::values) {
      for_each_in(issuer, *entry, [&](const Fingerprint& name, const Badge& badge) {
        take(name, badge);
        if (issuer.is_rooted) return;
        if (const auto reached = untrusted.extract(name)) due.push_back(reached.mapped());
      });
    }
  }
}

std::vector<const BadgeBook::Issuer*> BadgeBook::unrooted(
    const std::function<bool(const Issuer&)>& fits) const {
  std::vector<const Issuer*> some;
  for (const Issuer& issuer : issuers_ | std::views::values) {
    if (!issuer.is_rooted && fits(issuer)) some.push_back(&issuer);
  }
  return some;
}

BadgeBook::Names BadgeBook::brought_in_only_by(const std::function<bool(const PeerId&)>& is_such) const {
  return reached_from(unrooted([&](const Issuer& each) { return is_such(each.id); }),
                      [](const Fingerprint&) { return false; });
}

// A removal that does not hide must not put those whom that member served at the mercy of one that does.
BadgeBook::Names BadgeBook::hidden_with(const std::function<bool(const PeerId&)>& is_such,
                                        const Ledger& orders) const {
  const auto such = unrooted([&](const Issuer& each) { return is_such(each.id); });
  const Names suspects = brought_in_only_by(is_such);
  const Names spared = reached_from(
      unrooted([&](const Issuer& each) {
        return !is_such(each.id) && is_removed(orders, each.id) && !suspects.contains(each.name);
      }),
      [&](const Fingerprint& name) { return issuers_.contains(name) && is_such(issuers_.at(name).id); });
  return reached_from(such, [&](const Fingerprint& name) { return spared.contains(name); });
}

BadgeBook::Names BadgeBook::reached_from(std::vector<const Issuer*> due,
                                         const std::function<bool(const Fingerprint&)>& stops) const {
  Names names;
  for (size_t next = 0; next < due.size(); ++next) {
    const Issuer& issuer = *due[next];
    for (const Entry* entry : issuer.entries | std::views::values) {
      for_each_in(issuer, *entry, [&](const Fingerprint& name, const Badge&) {
        const auto found = issuers_.find(name);
        const bool is_rooted = has_been_in(name) || (found != issuers_.end() && found->second.is_rooted);
        if (is_rooted || stops(name) || std::exchange(names[name], true)) return;
        if (found != issuers_.end()) due.push_back(&found->second);
      });
    }
  }
  return names;
}

}  // namespace tidemesh::meeting
