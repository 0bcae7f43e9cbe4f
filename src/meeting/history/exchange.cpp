#include "meeting/history/exchange.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

using Priority = Outbox::Priority;

// A signature takes 50 µs to check, and the largest answer ten times that to make. So one member can take a
// twentieth of a core.
constexpr Duration kSignatureCost = 1ms;
constexpr Duration kAnswerCost = 5ms;
// A little more than an honest node lets its user send. The rest spreads by its ids.
constexpr Duration kPushSpacing = 150ms;
constexpr int kPushBurst = 40;
constexpr size_t kMostAuthors = 4096;
// However thin its line, a node gets what it writes to so many members, who pass it on.
constexpr size_t kFirstHolders = 3;
// A letter's headers are as long as six ids, and news takes about five such steps to reach 1,000 members.
constexpr Duration kTellEvery = 200ms;
constexpr size_t kMostNews = 4 * kMostIdsOfAPart;
constexpr Duration kComesWithin = 700ms;
// With the 5 s by which a clock may be off and not be corrected.
constexpr Date kNewsComesWithin = 10'000;
constexpr size_t kMostOnItsWay = 4096;
constexpr size_t kMostOwed = 512;  // two walks' worth, and the news

}  // namespace

Exchange::Exchange(const Archive& archive, const Log& log, const Mesh& mesh, Outbox& outbox,
                   Counters& counters, bool founder, Hooks hooks)
    : archive_(archive),
      log_(log),
      mesh_(mesh),
      outbox_(outbox),
      counters_(counters),
      hooks_(std::move(hooks)),
      fetchers_{Fetcher{Section::chat, archive, log, mesh, outbox, founder},
                Fetcher{Section::visits, archive, log, mesh, outbox, founder}} {}

std::vector<Peer> Exchange::partners(Instant now) const {
  std::vector<Peer> peers = mesh_.partners(now);
  std::erase_if(peers, std::not_fn(hooks_.trusts));
  // A node that has only just come has links, but no partners yet.
  const auto any = peers.empty() ? std::ranges::find_if(mesh_.linked(), hooks_.trusts) : mesh_.linked().end();
  if (any != mesh_.linked().end()) peers.push_back(*any);
  return peers;
}

void Exchange::publish(Instant now, const Entry& entry) {
  const bool is_chat = entry.section() == Section::chat;
  size_t holders = 0;
  for (const Peer partner : partners(now)) {
    const bool is_first = holders < kFirstHolders && outbox_.send(partner, Pushed{entry}, Priority::own);
    holders += is_first;
    if (!is_first && is_chat) outbox_.send(partner, Pushed{entry}, Priority::news);
  }
  if (!is_chat || holders == 0) news_.emplace_back(entry.id, std::nullopt);
}

bool Exchange::afford(Instant now, Peer from, Duration cost) {
  Allowance& work = contacts_[from].work;
  if (!work.has(now)) return false;
  work.spend(now, cost);
  return true;
}

bool Exchange::may_push(Instant now, const PeerId& author) {
  if (authors_.size() >= kMostAuthors) authors_.clear();
  Allowance& pushes = authors_[author];
  if (!pushes.has(now)) return false;
  pushes.spend(now, kPushSpacing, kPushBurst * kPushSpacing);
  return true;
}

void Exchange::receive(Instant now, Peer from, Entry entry, bool pushed) {
  const EntryId id = entry.id;
  const auto* batch = entry.as<GuestVisits>();
  const int signatures = 1 + (batch ? static_cast<int>(batch->came.size()) : 0);
  if (archive_.contains(id) || !afford(now, from, signatures * kSignatureCost)) return;
  if (!entry.is_authentic(log_.key())) {
    ++counters_.bad_messages;
    return;
  }
  const Section section = entry.section();
  const bool is_old = entry.stamp + kNewsComesWithin < date_;
  const bool is_taken = hooks_.take(std::move(entry));
  on_its_way_.erase(id);
  has_news_for_fetchers_ = true;
  Fetcher& of_section = fetcher(section);
  const bool was_complete = of_section.is_complete();
  // What a newcomer fetches is news to nobody else, and a backlog spreads faster by walks.
  if (of_section.note_come(now, id, is_taken, is_old) || !is_taken || !(pushed || was_complete)) return;
  const Entry& held = *archive_.find(id);
  if (section == Section::chat && may_push(now, held.author)) {
    for (const Peer partner : partners(now)) {
      if (partner != from) outbox_.send(partner, Pushed{held}, Priority::news);
    }
  } else if (news_.size() < kMostNews) {
    news_.emplace_back(id, from);
  }
}

void Exchange::handle(Instant now, Peer from, const AskPart& ask) {
  if (!afford(now, from, kAnswerCost)) return;
  PartHolds holds = answer(archive_, ask);
  holds.is_complete = fetcher(ask.part.section).is_complete();
  // The first is how the asker learns that there is more, and must not wait behind all that.
  outbox_.send(from, holds, ask.snapshot == 0 ? Priority::news : Priority::history);
}

void Exchange::handle(Instant now, Peer from, const PartHolds& holds) {
  if (!afford(now, from, kSignatureCost)) return;
  fetcher(holds.part.section).handle(now, from, holds);
  has_news_for_fetchers_ = true;
}

bool Exchange::take_on(Instant now, EntryId id) {
  if (on_its_way_.size() >= kMostOnItsWay) return false;
  Instant& until = on_its_way_.try_emplace(id, kLongAgo).first->second;
  if (now < until) return false;
  until = now + kComesWithin;
  return true;
}

void Exchange::handle(Instant now, Peer from, const Have& have) {
  if (!afford(now, from, kSignatureCost)) return;
  Want want{have};
  std::erase_if(want.ids, [&](EntryId id) { return archive_.contains(id) || !take_on(now, id); });
  if (!want.ids.empty()) outbox_.send(from, want, Priority::news);
}

void Exchange::handle(Peer from, const Want& want) {
  std::deque<EntryId>& owed = contacts_[from].owed;
  for (const EntryId id : want.ids) {
    if (owed.size() == kMostOwed || !archive_.contains(id) || contains(owed, id)) continue;
    owed.push_back(id);
    std::ignore = archive_.find(id);  // so that the disk is read meanwhile
  }
}

void Exchange::forget(Peer peer) {
  contacts_.erase(peer);
  for (Fetcher& each : fetchers_) each.forget(peer);
}

void Exchange::tick(Instant now, Date date) {
  date_ = date;
  std::vector<Peer> trusted;
  std::ranges::copy_if(mesh_.linked(), std::back_inserter(trusted), hooks_.trusts);
  for (Fetcher& each : fetchers_) each.tick(now, trusted);
  std::erase_if(on_its_way_, [&](const auto& each) { return now >= each.second; });
  std::erase_if(contacts_, [&](const auto& each) {
    return each.second.owed.empty() && each.second.work.next() + 1s < now;
  });
  has_news_for_fetchers_ = true;
}

void Exchange::pump(Instant now) {
  if (std::exchange(has_news_for_fetchers_, false)) {
    for (Fetcher& each : fetchers_) each.pump(now, [&](EntryId id) { return take_on(now, id); });
  }
  if (!news_.empty() && now >= tell_at_) tell_news(now);
  serve();
}

void Exchange::tell_news(Instant now) {
  tell_at_ = now + kTellEvery;
  const std::vector<Peer> peers = partners(now);
  if (peers.empty() && news_.size() < kMostNews) return;
  const auto told = news_.begin() + static_cast<ptrdiff_t>(std::min(news_.size(), kMostIdsOfAPart));
  for (const Peer partner : peers) {
    Have have;
    for (const auto& [id, from] : std::ranges::subrange{news_.begin(), told}) {
      if (from != partner) have.ids.push_back(id);
    }
    if (!have.ids.empty()) outbox_.send(partner, have, Priority::news);
  }
  news_.erase(news_.begin(), told);
}

// A letter's worth to each in turn, the shortest queue first, so that news does not wait behind a backlog.
void Exchange::serve() {
  std::vector<std::pair<size_t, Peer>> waiting;
  for (auto& [peer, contact] : contacts_) {
    if (!contact.owed.empty()) waiting.emplace_back(contact.owed.size(), peer);
  }
  std::ranges::sort(waiting);
  constexpr size_t kInATurn = 5;
  for (bool goes_on = !waiting.empty(); std::exchange(goes_on, false);) {
    for (const auto& [count, peer] : waiting) {
      if (outbox_.is_backed_up(Priority::history)) return;
      std::deque<EntryId>& owed = contacts_[peer].owed;
      if (!mesh_.link(peer).up || !hooks_.trusts(peer)) owed.clear();
      for (size_t sent = 0; sent < kInATurn && !owed.empty(); ++sent, owed.pop_front()) {
        const Entry* entry = archive_.find(owed.front());
        if (!entry && archive_.contains(owed.front())) break;
        if (entry) outbox_.send(peer, Fetched{*entry}, Priority::history);
        goes_on = true;
      }
    }
  }
}

}  // namespace tidemesh::meeting
