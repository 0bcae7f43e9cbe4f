#include "meeting/keeping/inquiry.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

using Priority = Outbox::Priority;

constexpr Duration kWantLasts = 300ms;  // three polls of whoever waits
constexpr Duration kLeastGap = 100ms;
// Three hops each way, a round among the keepers, and perhaps a block.
constexpr Duration kAskAgainAfter = 600ms;
constexpr Duration kWideAfter = 1s;
constexpr Duration kWideEvery = 1200ms;
constexpr Duration kRouteLasts = 12s;
constexpr size_t kMostRoutes = 8192;
constexpr size_t kMostUnproved = 16;
// A member may pass on the questions of a few hundred at once.
constexpr Duration kQuestionCost = 2ms;
// When all ask and nobody answers, a node spreads ten questions a second.
constexpr Duration kSpreadingCost = 100ms;
// What gossip has not brought by then is fetched by a walk.
constexpr Duration kGossipTakes = 300ms;

}  // namespace

Inquiry::Inquiry(const Log& log, const Holdings& holdings, Mesh& mesh, Outbox& outbox, Exchange& exchange,
                 std::function<bool(Peer)> trusts)
    : log_(log),
      holdings_(holdings),
      mesh_(mesh),
      outbox_(outbox),
      exchange_(exchange),
      trusts_(std::move(trusts)) {}

void Inquiry::want(Instant since, Instant now, EntryId stop) const {
  wanted_since_ = std::max(wanted_since_, since);
  wanted_at_ = now;
  if (stop != 0) stops_wanted_at_[stop] = now;
}

bool Inquiry::is_fetching(Instant since) const {
  return std::ranges::any_of(unproved_, [&](const Unproved& each) { return each.asked_at >= since; });
}

void Inquiry::note_block(Peer from, const PeerId& author) {
  upstream_ = from;
  last_leader_ = author;
}

void Inquiry::forget(Peer peer) {
  work_.erase(peer);
  if (upstream_ == peer) upstream_.reset();
  std::erase_if(come_, [&](const Asked& each) { return each.from == peer; });
  for (auto& from : way_back_ | std::views::values) {
    if (from == peer) from.reset();
  }
  for (Unproved& each : unproved_) {
    if (each.from == peer) each.from.reset();
  }
}

void Inquiry::ask_if_due(Instant now) {
  std::erase_if(stops_wanted_at_, [&](const auto& each) {
    return now >= each.second + kWantLasts || holdings_.chain().stopped_in(each.first);
  });
  if (now >= wanted_at_ + kWantLasts || (proved_as_of_ >= wanted_since_ && stops_wanted_at_.empty())) {
    unanswered_since_ = kNever;
    return;
  }
  const bool is_wide = now - unanswered_since_ >= kWideAfter;
  const Duration gap = is_wide || is_fetching(wanted_since_) ? kWideEvery
                       : last_asked_at_ < wanted_since_      ? kLeastGap
                                                             : kAskAgainAfter;
  if (now < last_asked_at_ + gap) return;
  const Key secret = mesh_.draw_secret();
  AskHead ask{Reader{secret}.u64(), is_wide};
  if (!stops_wanted_at_.empty()) {
    StopRequest& stop = ask.stop.emplace_back(StopRequest{stops_wanted_at_.begin()->first, mesh_.self().id});
    stop.signature = mesh_.identity().sign(stop.signed_part(log_.key()));
  }
  asked_at_[ask.nonce] = last_asked_at_ = now;
  unanswered_since_ = std::min(unanswered_since_, now);
  way_back_.try_emplace(ask.nonce);
  routes_.push_back({ask.nonce, now + kRouteLasts});
  come_.push_back({std::move(ask), std::nullopt});
}

void Inquiry::handle(Instant now, Peer from, const AskHead& ask) {
  Allowance& work = work_[from];
  if (!work.has(now) || routes_.size() >= kMostRoutes || !way_back_.try_emplace(ask.nonce, from).second)
    return;
  work.spend(now, kQuestionCost + std::ssize(ask.stop) * kAnswerCost);
  routes_.push_back({ask.nonce, now + kRouteLasts});
  come_.push_back({ask, from});
}

void Inquiry::handle(Instant now, std::optional<Peer> from, const Head& head) {
  if (from && !work_[*from].has(now)) return;
  if (from) work_[*from].spend(now, kSignatureCost);
  std::vector<Peer> onward;
  Instant asked_at = kLongAgo;
  for (const uint64_t nonce : head.nonces) {
    if (const auto own = asked_at_.find(nonce); own != asked_at_.end())
      asked_at = std::max(asked_at, own->second);
    const auto way = way_back_.find(nonce);
    if (way != way_back_.end() && way->second && way->second != from) onward.push_back(*way->second);
  }
  if (onward.empty() && asked_at == kLongAgo) return;
  if (from && !is_signed_by(head.leader, head.signed_part(log_.key()), head.signature)) return;
  if (from && holdings_.chain().has_named(head.leader)) note_block(*from, head.leader);
  sort_unique(onward);
  for (const Peer peer : onward) outbox_.send(peer, head, Priority::order);
  if (asked_at <= proved_as_of_) return;
  unanswered_since_ = kNever;
  if (unproved_.size() == kMostUnproved) unproved_.pop_front();
  unproved_.push_back({head, asked_at, from, now + kGossipTakes});
}

bool Inquiry::is_open(Instant now, Peer peer) const {
  return mesh_.link(peer).up && !mesh_.is_link_lost(now, peer) && trusts_(peer);
}

// A keeper knows who leads now, and any other node only who did.
std::optional<Peer> Inquiry::way_to(Instant now, std::optional<PeerId> leader,
                                    std::optional<Peer> but) const {
  std::vector<std::optional<Peer>> ways{mesh_.find(leader.value_or(last_leader_)), upstream_};
  for (const keepers::Keeper& keeper : holdings_.chain().keepers()) ways.push_back(mesh_.find(keeper.id));
  const auto way = std::ranges::find_if(
      ways, [&](std::optional<Peer> peer) { return peer && peer != but && is_open(now, *peer); });
  return way == ways.end() ? std::nullopt : *way;
}

void Inquiry::pass_on(Instant now, const Asked& asked, std::optional<PeerId> leader) {
  const std::optional<Peer> way = way_to(now, leader, asked.from);
  if (way) outbox_.send(*way, asked.ask, Priority::order);
  const bool is_sure = leader && way && way == mesh_.find(*leader);
  if (!asked.ask.is_wide || is_sure || !spreading_.has(now)) return;
  spreading_.spend(now, kSpreadingCost);
  for (const Peer partner : mesh_.partners(now)) {
    if (partner != asked.from && partner != way && is_open(now, partner))
      outbox_.send(partner, asked.ask, Priority::news);
  }
}

void Inquiry::answer(Instant now, std::span<const Asked> asked) {
  std::map<std::optional<Peer>, std::vector<uint64_t>> by_way;
  for (const Asked& each : asked) {
    const auto way = way_back_.find(each.ask.nonce);
    if (way != way_back_.end()) by_way[way->second].push_back(each.ask.nonce);
  }
  const keepers::Chain::Link& tip = *holdings_.chain().tip();
  for (const auto& [peer, nonces] : by_way) {
    for (size_t first = 0; first < nonces.size(); first += Head::kMostNonces) {
      const auto some = std::span{nonces}.subspan(first, std::min(nonces.size() - first, Head::kMostNonces));
      Head head{{some.begin(), some.end()}, tip.block.number, tip.digest, mesh_.self().id};
      if (peer) head.signature = mesh_.identity().sign(head.signed_part(log_.key()));
      peer ? void(outbox_.send(*peer, head, Priority::order)) : handle(now, std::nullopt, head);
    }
  }
  review(now);
}

void Inquiry::review(Instant now) {
  const keepers::Chain& chain = holdings_.chain();
  std::erase_if(unproved_, [&](Unproved& each) {
    const keepers::Chain::Link* link = chain.find(each.head.number, each.head.digest);
    const bool counts = link != nullptr && link->root == chain.tip()->root &&
                        contains(*link->keepers, each.head.leader, &keepers::Keeper::id);
    if (counts && holdings_.held_through() >= each.head.number)
      proved_as_of_ = std::max(proved_as_of_, each.asked_at);
    if (each.asked_at <= proved_as_of_ || (link != nullptr && !counts) || now >= each.asked_at + kRouteLasts)
      return true;
    if (each.from && now >= each.seek_at && mesh_.link(*each.from).up) {
      for (const Section section : exchange_.sections())
        exchange_.seek_all_of(now, section, *each.from, each.seek_at);
      each.seek_at = now + kAskAgainAfter;
    }
    return false;
  });
}

std::vector<Inquiry::Asked> Inquiry::pump(Instant now, bool is_leading, std::optional<PeerId> leader) {
  for (; !routes_.empty() && now >= routes_.front().until; routes_.pop_front()) {
    way_back_.erase(routes_.front().nonce);
    asked_at_.erase(routes_.front().nonce);
  }
  review(now);
  ask_if_due(now);
  if (is_leading) return std::exchange(come_, {});
  for (const Asked& asked : std::exchange(come_, {})) pass_on(now, asked, leader);
  return {};
}

}  // namespace tidemesh::meeting
