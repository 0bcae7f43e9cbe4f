#include "mesh/gossip.h"

#include <algorithm>
#include <ranges>

#include "base/algorithms.h"
#include "mesh/most_nodes.h"

namespace tidemesh {
namespace {

constexpr Duration kBurstOfChanges = OwnAnnouncement::kLastingSpacing * OwnAnnouncement::kBurst;
using Stage = Announcement::Stage;

constexpr Duration kFlushEvery = 15ms;
// While a crowd joins there is news all the time. Told at every flush, it took 400 datagrams a node and
// second among 600.
constexpr Duration kRumourPausePerMember = 150us;
constexpr Duration kLongestRumourPause = 90ms;
constexpr Duration kCompareEvery = 1s;
// When news has lately come, other news may have been lost.
constexpr Duration kCompareAfterNews = 500ms;
constexpr Duration kNewsIsLateFor = 3s;
// To have fetched the directory, though it has matched no partner's. One member can see to it that it never
// does.
constexpr uint64_t kEnoughComparisons = 8;
static_assert(kMostNodes < kMaxMembers);
constexpr Duration kAloneAfter = 200ms;  // of silence on every link, though they are not down yet
// A member weaker than this passes on only rumours, which its partners will mostly have had already. One that
// has yet to measure its line is not, or members who start together would be slow to hear of each other.
constexpr Rate kLeastStrengthToPush = Rate::from_kbps(2500);

// As long as a watcher waits. If all have slept, word of the living takes some comparisons to get round.
constexpr Duration kStaleConfirmedWithin = 10s;

// After a cut the living refute within some 3 s, and those who are left take a few comparisons to ask after.
constexpr Duration kSuspectsAskedAfterFor = 5s;
constexpr size_t kSuspectsAskedAfterAtOnce = 32;
constexpr Duration kGoodbyeFetchedIn = 600ms;  // two round trips

constexpr size_t kHandful = 4;

bool is_strong(const Member& member) { return member.strength >= kLeastStrengthToPush; }

// Whether others cannot watch it, reach it or stop relying on it until they have heard.
bool is_pressing(const Directory::Entry* before, const Announcement& after) {
  if (after.stage == Stage::left) return true;
  if (!before || before->rumour().suspected || before->announcement.stage == Stage::arriving)
    return is_source(after.member);
  const Announcement& old = before->announcement;
  return (is_walled_source(after.member) && old.member.anchors != after.member.anchors) ||
         old.member.camera != after.member.camera || old.member.microphone != after.member.microphone ||
         old.member.thumbnail != after.member.thumbnail || old.addresses != after.addresses;
}

}  // namespace

void tell(Links& links, Peer peer, std::span<const Rumour> rumours) {
  while (!rumours.empty()) {
    const auto some = rumours.first(std::min(rumours.size(), kMaxListed));
    links.gossip(peer, encode(Have{{some.begin(), some.end()}}));
    rumours = rumours.subspan(some.size());
  }
}

void keep_handful(std::vector<Peer>& members, const Directory& directory, Random& random) {
  const uint64_t salt = random();
  std::ranges::sort(members, {}, [&](Peer peer) {
    const Member& member = directory.member(peer);
    return std::tuple{member.reach == Reach::symmetric, !is_strong(member), member.reach != Reach::open,
                      scramble(salt + index(peer))};
  });
  members.resize(std::min(members.size(), kHandful));
}

Gossip::Gossip(OwnAnnouncement& self, Directory& directory, Links& links, Vetting& vetting,
               Counters& counters, uint64_t seed, Instant now)
    : self_(self),
      directory_(directory),
      links_(links),
      vetting_(vetting),
      counters_(counters),
      random_(seed),
      wishes_(links),
      twin_watch_(now),
      compare_at_(now) {}

void Gossip::handle(Instant now, Peer from, Announcement announcement) {
  const RunTag run = announcement.member.run;
  wishes_.fulfil(run, announcement.version);
  directory_.confirm({run, announcement.version});
  const Directory::Entry* before = directory_.recall(run);
  if (run == self_.run() || (before && before->announcement.version >= announcement.version)) return;
  if ((before && !before->struck_off) || announcement.member.id == self_.member().id)
    return learn(now, from, std::move(announcement));
  vetting_.add(now, from, std::move(announcement));
  follow_vetting(now);
}

void Gossip::follow_vetting(Instant now) {
  while (std::optional<Vetting::Applicant> believed = vetting_.poll_believed()) {
    make_room(now);
    learn(now, believed->from, std::move(believed->announcement));
  }
  while (const std::optional<RunTag> run = vetting_.poll_struck_off()) {
    const std::optional<Peer> peer = directory_.find(*run);
    if (!peer || links_.address(*peer)) continue;
    // If it is real after all, it hears of this and announces itself again.
    suspect(now, *peer);
    directory_.strike_off(now, *peer);
  }
}

// The last to have come gives way, unless it is linked, so a full directory keeps out nobody new and loses
// nobody old. A place is free only once the layers above have heard, so a few are kept spare.
void Gossip::make_room(Instant now) {
  if (directory_.members().size() < kMostNodes) return;
  for (const Peer peer : directory_.members() | std::views::reverse) {
    if (!links_.view(peer).up) return directory_.strike_off(now, peer);
  }
}

bool Gossip::reserve(Instant now, std::vector<RunTag> runs, std::vector<RunTag> owned) {
  reserved_ = std::move(runs);
  owned_ = std::move(owned);
  std::erase_if(claimed_, [&](const auto& each) { return !contains(reserved_, each.first); });
  bool dropped = false;
  for (const RunTag run : owned_) dropped |= directory_.drop_unearned(now, run);
  return dropped;
}

bool Gossip::refuses_claim(const Announcement& announcement) {
  const RunTag run = announcement.member.run;
  if (announcement.is_earned()) return false;
  if (contains(owned_, run)) return true;
  if (!knows_everybody_ || directory_.recall(run) || !contains(reserved_, run)) return false;
  claimed_.try_emplace(run);
  return true;
}

// Once for each run. Only the guest's host can move it, and that is seldom a partner of whoever was misled.
void Gossip::pass_on_claim(Instant now, Peer from, const Announcement& claim) {
  if (!is_claimed(claim.member.run)) return;
  bool& passed_on = claimed_.at(claim.member.run);
  if (passed_on || claim.stage == Stage::arriving || !claim.is_authentic(self_.meeting())) return;
  passed_on = true;
  const Bytes message = encode(claim);
  for (const Peer partner : partners(now)) {
    if (partner != from) links_.gossip(partner, message);
  }
}

void Gossip::learn(Instant now, Peer from, Announcement announcement) {
  const RunTag run = announcement.member.run;
  if (refuses_claim(announcement)) return pass_on_claim(now, from, announcement);
  const Directory::Entry* before = directory_.recall(run);
  // Or the claimant could use up the run's allowance for changes, and so keep its owner out.
  if (before && announcement.exposes(before->announcement)) before = nullptr;
  if (before && before->announcement.version >= announcement.version) return;
  // Every change costs every member a signature check, whichever link it comes by.
  const uint64_t key = scramble(static_cast<uint32_t>(run) + salt_);
  if (const auto changes = changes_.find(key);
      before && changes != changes_.end() && !changes->second.has(now))
    return;
  if (announcement.stage == Stage::arriving || !announcement.is_authentic(self_.meeting())) {
    ++counters_.bad_messages;
    return;
  }
  if (before) changes_[key].spend(now, OwnAnnouncement::kLastingSpacing, kBurstOfChanges);
  if (announcement.member.id == self_.member().id) {
    twin_watch_.note(now, self_.announced(), announcement);
    if (!gives_way()) self_.succeed({run, announcement.version});
    return directory_.bury(now, {std::move(announcement)});
  }
  const std::optional<Peer> namesake = before ? std::nullopt : directory_.find(announcement.member.id);
  // A run that has only just come has yet to hear of its predecessor, which must not displace it meanwhile.
  if (namesake && directory_.entry(*namesake).announcement.stage == Stage::arriving &&
      links_.view(*namesake).up)
    return links_.gossip(*namesake, encode(announcement));
  const bool restarted = namesake.has_value();
  const bool pressing = (restarted || is_pressing(before, announcement)) && is_strong(self_.member());
  const bool refutes = before && before->rumour().suspected && announcement.stage == Stage::present;
  if (!directory_.learn(now, announcement)) return;
  if (refutes) healed_at_ = now;
  news_at_ = now;
  if (directory_.find(run) || announcement.stage == Stage::left)
    return spread(now, announcement, pressing, from);
  // Another run of that identity is listed. Whoever lists this one keeps it until its owner has heard of it.
  const std::optional<Peer> listed = directory_.find(announcement.member.id);
  if (listed && !contains(directory_.entry(*listed).announcement.earlier_runs, run))
    spread_rumour(now, {run, announcement.version}, from);
}

void Gossip::handle(Instant now, Peer from, const Have& have) {
  std::vector<Rumour> corrections;
  for (const Rumour& rumour : have.rumours) {
    if (const std::optional<Rumour> better = weigh(now, from, rumour)) corrections.push_back(*better);
  }
  tell(links_, from, corrections);
  if (!wishes_.is_crowded()) wishes_.ask(now);
  if (!wishes_.empty()) flush_at_ = std::min(flush_at_, now + kFlushEvery);
}

std::optional<Rumour> Gossip::weigh(Instant now, Peer from, const Rumour& rumour) {
  if (rumour.run == self_.run()) {
    if (rumour.suspected) self_.refute(rumour.version);
    return rumour.version < self_.announced().version
               ? std::optional{Rumour{rumour.run, self_.announced().version}}
               : std::nullopt;
  }
  directory_.confirm(rumour);
  const Directory::Entry* known = directory_.recall(rumour.run);
  if (!known || known->announcement.version < rumour.version) {
    if ((known || !rumour.suspected) && !vetting_.also_told_by(from, rumour))
      wishes_.add(rumour, from, !directory_.find(rumour.run));
    return std::nullopt;
  }
  if (known->rumour() > rumour)
    return known->stale && known->is_living() ? std::nullopt : std::optional{known->rumour()};
  if (rumour.suspected && directory_.suspect(now, rumour.run, rumour.version)) {
    spread_rumour(now, rumour, from);
    vetting_.note_suspected(now, rumour.run);
  }
  return std::nullopt;
}

void Gossip::send_handful(Peer to, std::span<const RunTag> runs) {
  if (links_.has_gossip_for(to)) return;
  std::vector<Peer> members;
  for (const RunTag run : runs) {
    const std::optional<Peer> peer = directory_.find(run);
    if (run == self_.run()) links_.gossip(to, encode(self_.announced()));
    if (peer && peer != to && directory_.entry(*peer).is_worth_telling()) members.push_back(*peer);
  }
  keep_handful(members, directory_, random_);
  for (const Peer peer : members) links_.gossip(to, encode(directory_.entry(peer).announcement));
}

void Gossip::handle(Instant now, Peer from, const Want& want) {
  if (want.runs.size() > kHandful && links_.is_swamped(now)) return send_handful(from, want.runs);
  for (const RunTag run : want.runs) {
    const Directory::Entry* entry = directory_.recall(run);
    const Announcement* held = run == self_.run()                             ? &self_.announced()
                               : entry && !entry->struck_off && !entry->stale ? &entry->announcement
                                                                              : nullptr;
    if (held && held->stage != Stage::arriving) links_.gossip(from, encode(*held));
  }
}

void Gossip::handle(Instant now, Peer from, const Digest& digest) {
  Digest own = own_digest(digest.salt);
  if (own.hashes == digest.hashes) {
    if (now >= back_at_ + kGoodbyeFetchedIn || suspects().empty()) matched_at_ = now;
    give_up_stale(now);
    return note_knows_everybody();
  }
  own.is_reply = true;
  std::vector<Rumour> rumours;
  for (size_t part = 0; part < kDirectoryParts; ++part) {
    if (own.hashes[part] == digest.hashes[part]) continue;
    directory_.list_living(part, rumours);
    if (self_.is_present() && part_of(self_.run()) == part)
      rumours.push_back({self_.run(), self_.announced().version});
  }
  if (links_.is_swamped(now) && rumours.size() > kHandful) {
    const auto runs = rumours | std::views::transform(&Rumour::run);
    return send_handful(from, std::vector<RunTag>{runs.begin(), runs.end()});
  }
  if (!digest.is_reply) links_.send(from, own);
  tell(links_, from, rumours);
}

std::optional<Peer> Gossip::admit(Instant now, Announcement announcement) {
  if (refuses_claim(announcement)) return std::nullopt;
  const Directory::Entry* before = directory_.recall(announcement.member.run);
  const bool is_news = announcement.stage == Stage::present &&
                       (!before || before->announcement.version < announcement.version);
  const bool was_suspected = before && before->rumour().suspected;
  if (const std::optional<Peer> namesake = directory_.find(announcement.member.id)) {
    const Announcement& listed = directory_.entry(*namesake).announcement;
    if (before && listed.member.run != announcement.member.run && listed.stage == Stage::present)
      displaced_twin_ = listed;
  }
  make_room(now);
  const std::optional<Peer> peer = directory_.admit(now, std::move(announcement));
  if (peer && (was_suspected || links_.is_lost(now, *peer))) healed_at_ = now;
  if (peer && is_news) spread_rumour(now, directory_.entry(*peer).rumour(), peer);
  return peer;
}

void Gossip::link_came_up(Instant now, Peer peer) {
  const Rumour rumour = directory_.entry(peer).rumour();
  if (rumour.suspected) tell(links_, peer, {&rumour, 1});
  if (displaced_twin_ && displaced_twin_->member.id == directory_.member(peer).id)
    links_.send(peer, *std::exchange(displaced_twin_, std::nullopt));
  if (!self_.is_present()) return;
  // This node may have announced itself again while the handshake was under way.
  const Rumour own{self_.run(), self_.announced().version};
  if (self_.published_lately(now)) tell(links_, peer, {&own, 1});
  const bool was_alone = std::ranges::none_of(links_.up(), [&](Peer other) {
    return other != peer && now - links_.view(other).heard_at < kAloneAfter;
  });
  if (was_alone) healed_at_ = back_at_ = now;
  const bool knows_more = !has_strong_partner(now) && is_strong(directory_.member(peer));
  if (was_alone || knows_more || rumour.suspected || links_.is_partner(now, peer)) compare_with(now, peer);
}

void Gossip::ask_after(std::span<const Peer> missed) {
  if (missed.empty() || links_.up().empty()) return;
  std::vector<Rumour> rumours;
  for (const Peer peer : missed) {
    if (directory_.entry(peer).is_worth_telling()) rumours.push_back(directory_.entry(peer).rumour());
  }
  tell(links_, std::ranges::max(links_.up(), {}, [&](Peer peer) { return links_.view(peer).heard_at; }),
       rumours);
}

void Gossip::suspect(Instant now, Peer peer) {
  const Rumour rumour = directory_.entry(peer).rumour();
  if (directory_.suspect(now, rumour.run, rumour.version))
    spread_rumour(now, directory_.entry(peer).rumour(), std::nullopt);
}

void Gossip::tell_of_suspicion(Peer outsider) {
  links_.send(outsider, Have{{directory_.entry(outsider).rumour()}});
}

void Gossip::handle_timeout(Instant now) {
  if (now >= self_.next_wake()) publish(now);
  if (now >= flush_at_) flush(now);
  if (now < compare_at_) return;
  std::erase_if(changes_, [&](const auto& each) { return each.second.next() + kBurstOfChanges < now; });
  compare_at_ = now + (now < news_at_ + kNewsIsLateFor ? kCompareAfterNews : kCompareEvery);
  std::vector<Peer> peers = partners(now);
  if (self_.is_present() && !has_strong_partner(now)) {
    std::vector<Peer> others{links_.up().begin(), links_.up().end()};
    std::erase_if(others, [&](Peer peer) { return contains(peers, peer) || links_.is_outsider(peer); });
    if (!others.empty()) compare_with(now, others[random_.below(others.size())]);
  }
  if (peers.empty()) return;
  compare_with(now, peers[random_.below(peers.size())]);
  if (++comparisons_ == kEnoughComparisons) note_knows_everybody();
}

void Gossip::publish(Instant now) {
  const Directory::Entry before{self_.announced()};
  self_.publish(now);
  const bool first = before.announcement.stage == Stage::arriving;
  if (!first && !is_pressing(&before, self_.announced()))
    return spread(now, self_.announced(), true, std::nullopt);
  const Bytes message = encode(self_.announced());
  for (const Peer peer : links_.up()) links_.gossip(peer, message);
  spread_rumour(now, {self_.run(), self_.announced().version}, std::nullopt);
  if (first) compare_at_ = now;
}

void Gossip::spread(Instant now, const Announcement& announcement, bool pressing, std::optional<Peer> from) {
  // The rumour follows pressing news too, in case that is lost.
  spread_rumour(now, {announcement.member.run, announcement.version}, from);
  if (pressing) push(now, encode(announcement), from);
}

void Gossip::push(Instant now, const Bytes& message, std::optional<Peer> from) {
  for (const Peer partner : audience(now)) {
    if (partner != from) links_.gossip(partner, message);
  }
}

void Gossip::spread_rumour(Instant now, const Rumour& rumour, std::optional<Peer> from) {
  if (news_.size() < kMaxMembers) news_.push_back({rumour, from});
  flush_at_ = std::min(flush_at_, now + kFlushEvery);
}

void Gossip::flush(Instant now) {
  const bool tells = !news_.empty() && now >= next_rumours_at_;
  for (const Peer partner : tells ? audience(now) : std::vector<Peer>{}) {
    std::vector<Rumour> rumours;
    for (const News& news : news_) {
      if (news.from != partner) rumours.push_back(news.rumour);
    }
    tell(links_, partner, rumours);
  }
  if (tells) {
    news_.clear();
    next_rumours_at_ =
        now + std::min(kRumourPausePerMember * std::ssize(directory_.members()), kLongestRumourPause);
  }
  wishes_.ask(now);
  flush_at_ = wishes_.empty() && news_.empty() ? kNever : now + kFlushEvery;
}

void Gossip::compare_with(Instant now, Peer peer) {
  links_.send(peer, own_digest(static_cast<uint16_t>(random_())));
  ask_after_stale(now, peer);
  ask_after_suspects(now, peer);
}

std::vector<Peer> Gossip::suspects() const {
  std::vector<Peer> peers;
  std::ranges::copy_if(directory_.not_living(), std::back_inserter(peers),
                       [&](Peer peer) { return directory_.entry(peer).rumour().suspected; });
  return peers;
}

// No digest covers suspects either, so nothing else shows that one said goodbye beyond a cut.
void Gossip::ask_after_suspects(Instant now, Peer peer) {
  if (now >= healed_at_ + kSuspectsAskedAfterFor || links_.is_swamped(now)) return;
  const std::vector<Peer> all = suspects();
  const size_t first = all.size() > kSuspectsAskedAfterAtOnce ? random_.below(all.size()) : 0;
  std::vector<Rumour> questions;
  for (size_t i = 0; i < std::min(all.size(), kSuspectsAskedAfterAtOnce); ++i)
    questions.push_back({directory_.member(all[(first + i) % all.size()]).run, 0, true});
  tell(links_, peer, questions);
}

void Gossip::note_long_sleep() {
  directory_.doubt_all();
  may_have_stale_ = true;
  first_matched_at_ = kNever;
}

std::vector<Peer> Gossip::stale_members() {
  std::vector<Peer> stale;
  if (!may_have_stale_) return stale;
  std::ranges::copy_if(directory_.members(), std::back_inserter(stale), [&](Peer peer) {
    return directory_.entry(peer).stale && directory_.entry(peer).is_living();
  });
  may_have_stale_ = !stale.empty();
  return stale;
}

// No digest covers them. Whoever knows a run corrects a rumour of version 0, and nobody fetches a suspect
// that it does not know, so this lists nobody anywhere.
void Gossip::ask_after_stale(Instant now, Peer peer) {
  std::vector<Rumour> questions;
  for (const Peer each : stale_members()) questions.push_back({directory_.member(each).run, 0, true});
  if (questions.empty() || (links_.is_swamped(now) && links_.has_gossip_for(peer))) return;
  tell(links_, peer, questions);
}

// The others have forgotten them, so nobody else watches them. One that lives refutes this.
void Gossip::give_up_stale(Instant now) {
  first_matched_at_ = std::min(first_matched_at_, now);
  if (now < first_matched_at_ + kStaleConfirmedWithin) return;
  for (const Peer peer : stale_members()) suspect(now, peer);
}

std::vector<Peer> Gossip::partners(Instant now) const {
  std::vector<Peer> peers;
  std::ranges::copy_if(links_.up(), std::back_inserter(peers),
                       [&](Peer peer) { return links_.is_partner(now, peer); });
  return peers;
}

// Those who are left out hear it from the others, or at their next comparison.
std::vector<Peer> Gossip::audience(Instant now) {
  std::vector<Peer> peers = partners(now);
  if (!links_.is_swamped(now)) return peers;
  std::erase_if(peers, [&](Peer peer) { return links_.has_gossip_for(peer); });
  keep_handful(peers, directory_, random_);
  return peers;
}

bool Gossip::has_strong_partner(Instant now) const {
  return std::ranges::any_of(links_.up(), [&](Peer peer) {
    return links_.is_partner(now, peer) && is_strong(directory_.member(peer));
  });
}

Digest Gossip::own_digest(uint16_t salt) const {
  Digest digest{.salt = salt};
  const Rumour own{self_.run(), self_.announced().version};
  for (size_t part = 0; part < kDirectoryParts; ++part) {
    const bool has_own = self_.is_present() && part_of(own.run) == part;
    digest.hashes[part] =
        static_cast<uint16_t>(scramble(directory_.sum_of(part) + (has_own ? own.hash() : 0) + salt));
  }
  return digest;
}

}  // namespace tidemesh
