#include "meeting/history/exchange.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

using Priority = Outbox::Priority;

// A letter's headers are as long as six ids, and news takes about five such steps to reach 1,000 members.
constexpr Duration kTellEvery = 200ms;
// On a thin line it tells less often, so that those headers take an eighth of the pace at most.
constexpr double kTellingBytes = 8 * 56;
// The same for first answers, to a crowd that comes at once: a quarter.
constexpr double kAnsweringBytes = 4 * 100;
constexpr double kBallotBytes = 110;
constexpr size_t kMostNews = 4 * kMostIdsOfAPart;
constexpr Duration kComesWithin = 700ms;
// In a rush an entry waits behind others. To ask somebody else too would only lengthen every queue.
constexpr Duration kEachTakes = 10ms;
constexpr Duration kLongestWait = 8s;
// With the 5 s by which a clock may be off and not be corrected.
constexpr Date kNewsComesWithin = 10'000;
constexpr size_t kMostOnItsWay = 4096;
constexpr Duration kStubCost = kSignatureCost / 8;
// For so long after any words, somebody may be waiting for the block that saves them.
constexpr Duration kBlocksAreAwaitedFor = 5s;
constexpr Duration kLongestForABlock = 200ms;
constexpr size_t kMostQuestions = 8;
constexpr size_t kMostOwed = 512;  // two walks' worth, and the news

}  // namespace

Exchange::Exchange(const Holdings& holdings, Readers& readers, const Log& log, Mesh& mesh, Outbox& outbox,
                   Counters& counters, bool founder, Hooks hooks)
    : holdings_(holdings),
      archive_(holdings.archive()),
      readers_(readers),
      log_(log),
      mesh_(mesh),
      outbox_(outbox),
      counters_(counters),
      hooks_(std::move(hooks)),
      fetchers_{Fetcher{Section::chat, holdings, log, mesh, outbox, founder},
                Fetcher{Section::visits, holdings, log, mesh, outbox, founder},
                Fetcher{Section::captions, holdings, log, mesh, outbox, founder}},
      backfills_{Backfill{Section::chat, holdings, readers, mesh, outbox},
                 Backfill{Section::visits, holdings, readers, mesh, outbox},
                 Backfill{Section::captions, holdings, readers, mesh, outbox}} {}

std::span<const Section> Exchange::sections() const {
  return std::span{kHistorySections}.first(history_place(Section::captions) +
                                           !log_.orders().all_on({kTopic<Captioner>}).empty());
}

std::vector<Peer> Exchange::partners(Instant now) const {
  std::vector<Peer> peers = filtered(mesh_.partners(now), hooks_.trusts);
  // A node that has only just come has links, but no partners yet.
  const auto any = peers.empty() ? std::ranges::find_if(mesh_.linked(), hooks_.trusts) : mesh_.linked().end();
  if (any != mesh_.linked().end()) peers.push_back(*any);
  return peers;
}

void Exchange::publish(Instant now, const Entry& entry) {
  readers_.note_fresh(entry);
  const bool is_pushed = entry.section() != Section::visits;
  size_t holders = 0;
  for (const Peer partner : partners(now)) {
    const bool is_first = holders < kFirstHolders && outbox_.send(partner, Pushed{entry}, Priority::own);
    holders += is_first;
    if (!is_first && is_pushed) outbox_.send(partner, Pushed{entry}, Priority::news);
  }
  if (!is_pushed) announce(partners(now), entry.id, std::nullopt);
}

void Exchange::publish_beyond(Instant now, EntryId id, std::span<const Peer> holders) {
  announce(filtered(partners(now), [&](Peer peer) { return !contains(holders, peer); }), id, std::nullopt);
}

// Readers wait for it, but on a thin line captions would fill the queue in which hands and chat wait.
void Exchange::push_caption(Instant now, const Entry& entry, Peer from) {
  for (const Peer partner : partners(now)) {
    if (partner == from) continue;
    if (outbox_.is_backed_up(Priority::history) || !outbox_.send(partner, Pushed{entry}, Priority::history))
      announce({partner}, entry.id, from);
  }
}

// The news of a block would wait behind that of the ballots which it saves. A thin line leaves this to
// others.
void Exchange::push_block(Instant now, const Entry& block, Peer from) {
  const Pushed push{block};
  double spare_bytes = outbox_.pace().bytes_in(kLongestForABlock);
  const auto bytes = static_cast<double>(encode(push).size());
  for (const Peer partner : partners(now)) {
    if (partner == from) continue;
    spare_bytes -= bytes;
    if (spare_bytes < 0 || !outbox_.send(partner, push, Priority::news)) announce({partner}, block.id, from);
  }
}

bool Exchange::is_news(const Entry& entry) const { return entry.stamp + kNewsComesWithin >= date_; }

void Exchange::receive(Instant now, Peer from, const Entry& entry, bool pushed) {
  const EntryId id = entry.id;
  const auto* batch = entry.as<GuestVisits>();
  const auto* ballots = entry.as<Ballots>();
  const auto signatures =
      1 + (batch ? std::ssize(batch->came) : 0) + (ballots ? std::ssize(ballots->cast) : 0);
  if (archive_.has_body(id) || !afford(contacts_[from].work, now, signatures * kSignatureCost)) return;
  if (!entry.is_authentic(log_.key())) {
    ++counters_.bad_messages;
    return;
  }
  const Section section = entry.section();
  const bool is_old = !pushed && !is_news(entry);
  const bool was_known = archive_.contains(id);
  const bool is_taken = hooks_.take(entry);
  if (pushed || is_news(entry)) readers_.note_fresh(entry);
  if (was_known) backfills_[history_place(section)].note_body(now, id);
  if (was_known && !pushed) return;
  on_its_way_.erase(id);
  has_news_for_fetchers_ = true;
  fetcher(section).note_come(now, from, id, is_taken);
  if (!is_taken) return;
  // Whoever names a batch first is asked for it, so a thin line lets the stronger go ahead.
  if (ballots)
    tell_at_ = std::min(
        std::max(tell_at_, now) + outbox_.pace().time_for(kBallotBytes * static_cast<double>(signatures)),
        now + kLongestWait);
  // What a newcomer fetches is news only to those who are fetching too.
  if (is_old || !(pushed || fetcher(section).has_caught_up()))
    return announce(fetcher(section).companions(), id, from);
  if (stub_of(entry)) words_at_ = now;
  if (ballots && mesh_.members().size() > kLargeMeeting) {
    large_vote_at_ = now;
    // A keeper has each ballot first, so all its partners would ask it, and leave it no pace to save them.
    if (contains(holdings_.chain().keepers(), mesh_.self().id, &keepers::Keeper::id)) return;
  }
  if (entry.as<Decided>() && now < words_at_ + kBlocksAreAwaitedFor &&
      mesh_.members().size() > kLargeMeeting && pushes_.spend(now, entry.author))
    return push_block(now, entry, from);
  if (section == Section::visits || !pushes_.spend(now, entry.author))
    return announce(partners(now), id, from);
  if (section == Section::captions) return push_caption(now, entry, from);
  for (const Peer partner : partners(now)) {
    if (partner != from) outbox_.send(partner, Pushed{entry}, Priority::news);
  }
}

void Exchange::announce(const std::vector<Peer>& peers, EntryId id, std::optional<Peer> from) {
  for (const Peer peer : peers) {
    if (peer != from && untold_[peer].size() < kMostNews) untold_[peer].push_back(id);
  }
}

void Exchange::handle(Instant now, Peer from, const AskPart& ask) {
  if (!afford(contacts_[from].work, now, kAnswerCost)) return;
  // The first is how the asker learns that there is more, and must not wait behind all that.
  if (ask.snapshot == 0) {
    if (ask.hash != archive_.hash(ask.part.section))
      fetcher(ask.part.section).note_difference(from, ask.has_caught_up);
    const auto earlier = std::ranges::find_if(first_questions_, [&](const auto& each) {
      return each.first == from && each.second.part.section == ask.part.section;
    });
    (earlier == first_questions_.end() ? first_questions_.emplace_back() : *earlier) = {from, ask};
    return;
  }
  std::deque<AskPart>& questions = contacts_[from].questions;
  std::erase_if(questions, [&](const AskPart& each) {
    return each.part == ask.part || (each.part.section == ask.part.section && each.walk != ask.walk);
  });
  if (questions.size() < kMostQuestions) questions.push_back(ask);
}

void Exchange::send_answer(Peer to, const AskPart& ask, Priority priority) {
  PartHolds holds = answer(archive_, ask);
  holds.progress = {fetcher(ask.part.section).has_caught_up(), archive_.size(ask.part.section),
                    holdings_.chain().length()};
  outbox_.send(to, holds, priority);
}

void Exchange::handle(Instant now, Peer from, const PartHolds& holds) {
  if (!afford(contacts_[from].work, now, kSignatureCost)) return;
  fetcher(holds.part.section).handle(now, from, holds);
  has_news_for_fetchers_ = true;
}

bool Exchange::take_on(Instant now, EntryId id) {
  if (on_its_way_.size() >= kMostOnItsWay) return false;
  Instant& until = on_its_way_.try_emplace(id, kLongAgo).first->second;
  if (now < until) return false;
  until = now + kComesWithin;
  if (mesh_.heads() > kLargeMeeting) until += std::min(std::ssize(on_its_way_) * kEachTakes, kLongestWait);
  return true;
}

void Exchange::handle(Instant now, Peer from, const Have& have) {
  if (!afford(contacts_[from].work, now, kSignatureCost)) return;
  Want want{have.ids};
  std::erase_if(want.ids, [&](EntryId id) { return archive_.contains(id) || !take_on(now, id); });
  if (!want.ids.empty()) outbox_.send(from, want, Priority::order);
}

void Exchange::handle(Peer from, const Want& want) {
  std::deque<EntryId>& owed = contacts_[from].owed;
  std::erase_if(owed, [&](EntryId id) { return contains(want.no_longer, id); });
  for (const EntryId id : want.ids) {
    if (owed.size() == kMostOwed || !archive_.contains(id) || contains(owed, id)) continue;
    owed.push_back(id);
    if (!withheld_from(from, id)) archive_.prefetch(id);
  }
}

std::optional<Withheld> Exchange::withheld_from(Peer peer, EntryId id) const {
  const std::optional<Stub> stub = archive_.stub_for(id);
  if (!stub || (archive_.has_body(id) && readers_.may_read(mesh_.member(peer).id, id, stub->stamp)))
    return std::nullopt;
  return Withheld{*stub, archive_.has_body(id)};
}

void Exchange::handle(Instant now, Peer from, const Withheld& withheld) {
  const Stub& stub = withheld.stub;
  if (!afford(contacts_[from].work, now, kStubCost)) return;
  if (!archive_.contains(stub.id)) {
    const bool is_taken = hooks_.take_stub(stub);
    on_its_way_.erase(stub.id);
    has_news_for_fetchers_ = true;
    fetcher(stub.section).note_come(now, from, stub.id, is_taken);
    if (is_taken) announce(fetcher(stub.section).companions(), stub.id, from);
  }
  backfills_[history_place(stub.section)].note_withheld(now, from, stub, withheld.has_body);
}

void Exchange::forget(Peer peer) {
  contacts_.erase(peer);
  untold_.erase(peer);
  std::erase_if(first_questions_, [&](const auto& each) { return each.first == peer; });
  for (Fetcher& each : fetchers_) each.forget(peer);
}

void Exchange::seek_all_of(Instant now, Section section, Peer peer, Instant since) {
  has_news_for_fetchers_ |= !fetcher(section).is_fetching_from(peer);
  fetcher(section).seek_all_of(now, peer, since);
}

void Exchange::tick(Instant now, Date date) {
  date_ = date;
  const std::vector<Peer> trusted = filtered(mesh_.linked(), hooks_.trusts);
  for (const Section section : sections()) fetcher(section).tick(now, trusted);
  std::erase_if(on_its_way_, [&](const auto& each) { return now >= each.second; });
  std::erase_if(contacts_, [&](const auto& each) {
    return each.second.owed.empty() && each.second.questions.empty() && each.second.work.next() + 1s < now;
  });
  has_news_for_fetchers_ = true;
}

void Exchange::pump(Instant now) {
  for (; !first_questions_.empty() && answering_.has(now); first_questions_.pop_front()) {
    const auto& [peer, ask] = first_questions_.front();
    if (hooks_.trusts(peer)) send_answer(peer, ask, Priority::order);
    // Less while its own words wait.
    const double bytes = kAnsweringBytes * (outbox_.is_backed_up(Priority::own) ? 4 : 1);
    answering_.spend(now, outbox_.pace().time_for(bytes));
  }
  if (std::exchange(has_news_for_fetchers_, false)) {
    for (Fetcher& each : fetchers_) each.pump(now, [&](EntryId id) { return take_on(now, id); });
  }
  for (Backfill& each : backfills_) each.pump(now, hooks_.trusts);
  if (!untold_.empty() && now >= tell_at_ && !outbox_.is_backed_up()) tell_news(now);
  serve();
  const auto waits = [](const auto& each) { return !each.second.owed.empty(); };
  outbox_.note_backlog(now, static_cast<size_t>(std::ranges::count_if(contacts_, waits)),
                       now < large_vote_at_ + kBlocksAreAwaitedFor);
}

void Exchange::tell_news(Instant now) {
  tell_at_ = now + std::max(kTellEvery,
                            outbox_.pace().time_for(kTellingBytes * static_cast<double>(untold_.size())));
  for (auto& [peer, ids] : std::exchange(untold_, {})) {
    if (!hooks_.trusts(peer)) continue;
    for (const auto& some : pieces_of(ids, kMostIdsOfAPart)) outbox_.send(peer, Have{some}, Priority::order);
  }
}

// About a letter's worth. False if it is owed nothing that can be sent now.
bool Exchange::serve(Peer peer, Contact& contact) {
  if (!mesh_.link(peer).up || !hooks_.trusts(peer)) {
    contact.owed.clear();
    contact.questions.clear();
  }
  bool has_sent = !contact.questions.empty();
  if (has_sent) {
    send_answer(peer, contact.questions.front(), Priority::archive);
    contact.questions.pop_front();
  }
  constexpr size_t kInATurn = 4;
  for (size_t sent = 0; sent < kInATurn && !contact.owed.empty(); ++sent, contact.owed.pop_front()) {
    const EntryId id = contact.owed.front();
    if (const std::optional<Withheld> withheld = withheld_from(peer, id)) {
      outbox_.send(peer, *withheld, Priority::archive);
    } else if (const std::optional<Entry> entry = archive_.find(id)) {
      const bool is_fresh = readers_.is_misdated(id, entry->stamp);
      outbox_.send(peer, is_fresh ? Message{Pushed{*entry}} : Message{Fetched{*entry}}, Priority::archive);
    } else if (archive_.contains(id)) {
      break;
    }
    has_sent = true;
  }
  return has_sent;
}

// Each in turn, so that news does not wait behind another's backlog.
void Exchange::serve() {
  for (size_t idle = 0; idle < contacts_.size() && !outbox_.is_backed_up(Priority::archive);) {
    auto next = contacts_.upper_bound(served_);
    if (next == contacts_.end()) next = contacts_.begin();
    served_ = next->first;
    const bool is_owed = !next->second.owed.empty() || !next->second.questions.empty();
    idle = is_owed && serve(served_, next->second) ? 0 : idle + 1;
  }
}

}  // namespace tidemesh::meeting
