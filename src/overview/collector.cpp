#include "overview/collector.h"

#include "base/algorithms.h"

namespace tidemesh::overview {
namespace {

constexpr Duration kReviewEvery = 1s;
// A leaf speaks for a few people, and others for many, who would all be missed together.
constexpr Duration kLeafRepeats = 2s;
constexpr Duration kBranchRepeats = 1s;
constexpr Duration kNewsRepeats = 400ms;  // once, in case it was lost
constexpr Duration kExpiresAfter = 7500ms;
constexpr Duration kSilentAfter = 2500ms;
// For a datagram that goes anyway.
constexpr Duration kUsualWait = 1s;
constexpr Duration kWaitOfNews = 100ms;
constexpr Duration kNewsSpacing = 200ms;
// So that a call in which all are in trouble is not given more of it.
constexpr Rate kMostRate = Rate::from_kbps(12);
constexpr Duration kLongestBurst = 2s;

// In place of the last word of a member who has fallen silent. Those below it have gone elsewhere.
Digest silence_of(const Member& member, const Digest& last) {
  Digest digest{
      .regions = {{member.relays_only ? ShortId{} : short_id(member.id), last.regions.front().place}},
      .sender = last.sender};
  if (!member.relays_only) digest.add(Diagnosis{Case{short_id(member.id), Trouble::disconnected, 100, 100}});
  return digest;
}

}  // namespace

Collector::Collector(const DeliveryContext& context, Delivery& delivery, const meeting::Meeting& meeting,
                     Instant now)
    : context_(context),
      meeting_(meeting),
      is_carried_(delivery.carry_digests(std::bind_front(&Collector::handle_record, this))),
      tree_(context.mesh, meeting.log()),
      review_(kReviewEvery, now + kReviewEvery) {}

void Collector::set_own(Digest own) {
  may_have_news_ |= own.is_news_after(own_);
  own_ = std::move(own);
}

bool Collector::handle_record(Instant now, Peer from, Reader& in) {
  const size_t before = in.rest().size();
  std::optional<Digest> digest = read_digest(in);
  if (!digest) return false;
  bytes_received_ += before - in.rest().size();
  Heard& heard = heard_[from];
  may_have_news_ |= digest->is_news_after(heard.digest);
  heard = {std::move(*digest), now};
  if (heard.digest.regions.empty()) heard_.erase(from);
  return true;
}

void Collector::handle_gone(Peer peer) {
  tree_.forget(peer);
  std::erase(recipients_, peer);
  std::erase(former_, peer);
  may_have_news_ |= heard_.erase(peer) > 0;
}

void Collector::expire(Instant now) {
  const Mesh& mesh = context_.mesh;
  const auto is_silent = [&](Peer peer) { return now - mesh.link(peer).heard_at > kSilentAfter; };
  // Otherwise the silence is more likely this node's own.
  const bool hears_others = !std::ranges::all_of(mesh.linked(), is_silent) || mesh.members().size() == 1;
  for (auto each = heard_.begin(); each != heard_.end();) {
    auto& [peer, heard] = *each;
    // A link also falls silent, some seconds later, when a member has gone to another parent.
    const bool has_expired = now > heard.at + kExpiresAfter;
    const bool broke_off = !has_expired && mesh.link(peer).heard_at < heard.at + kLeafRepeats + kUsualWait;
    if (hears_others && is_silent(peer) && (broke_off || mesh.is_out_of_touch(now, peer))) {
      may_have_news_ |= heard.digest.totals().nodes > 0;
      heard.digest = silence_of(mesh.member(peer), heard.digest);
      ++each;
    } else {
      each = has_expired ? heard_.erase(each) : std::next(each);
    }
  }
}

void Collector::review_recipients(Instant now) {
  Mesh& mesh = context_.mesh;
  tree_.review(now);
  std::vector<Peer> recipients;
  if (tree_.parent()) {
    recipients = {*tree_.parent()};
  } else {
    for (const PeerId& id : meeting_.log().orders().chairs().all()) {
      const Member* chair = meeting_.log().is_chair(id) ? mesh.participant(id) : nullptr;
      const std::optional<Peer> node = chair ? mesh.find(mesh.origin_of(chair->run)) : std::nullopt;
      if (!node) continue;
      if (!mesh.has_link(*node)) mesh.want_link(now, *node, std::nullopt, Cause::spare_dial);
      recipients.push_back(*node);
    }
    sort_unique(recipients);
  }
  const auto withdraw_from = [&](const std::vector<Peer>& peers) {
    for (const Peer peer : peers) {
      if (!contains(recipients, peer)) send(now, peer, {}, kWaitOfNews);
    }
  };
  // Twice, since one that was lost would leave a whole branch counted double.
  withdraw_from(std::exchange(former_, {}));
  if (recipients == recipients_) return;
  withdraw_from(former_ = std::exchange(recipients_, recipients));
  sent_ = {};
  may_have_news_ = true;
}

void Collector::handle_timeout(Instant now) {
  if (!is_carried_) return;
  if (review_.due(now)) {
    expire(now);
    review_recipients(now);
  }
  const Duration repeats = sent_.depth == 0 && sent_.cases.empty() ? kLeafRepeats : kBranchRepeats;
  const bool is_due = now >= sent_at_ + (sent_news_ ? kNewsRepeats : repeats);
  if (!(is_due || (may_have_news_ && now >= sent_at_ + kNewsSpacing)) || !allowance_.has(now)) return;
  may_have_news_ = false;
  Digest digest = sum();
  const bool is_news = digest.is_news_after(sent_);
  if (!is_due && !is_news) return;
  const uint64_t before = bytes_sent_;
  for (const Peer peer : recipients_)
    send(now, peer, digest, is_news || sent_news_ ? kWaitOfNews : kUsualWait);
  const size_t bytes_each = (bytes_sent_ - before) / std::max<size_t>(recipients_.size(), 1);
  allowance_.spend(now, kMostRate.time_for(static_cast<double>(bytes_each)), kLongestBurst);
  sent_ = std::move(digest);
  sent_at_ = now;
  sent_news_ = is_news;
}

void Collector::send(Instant now, Peer to, const Digest& digest, Duration may_wait) {
  const Bytes record = write_digest(digest);
  if (record.size() > kMaxPayloadBytes) return;  // only made-up counts are so long
  bytes_sent_ += record.size();
  context_.uplink.send_control(now, to, record, may_wait);
}

Digest Collector::sum() const {
  Digest digest = own_;
  digest.sender = !tree_.parent() ? Sender::root : tree_.is_near() ? Sender::near_child : Sender::far_child;
  for (const auto& [peer, heard] : heard_) {
    if (heard.digest.sender != Sender::root && peer != tree_.parent()) digest.add(heard.digest);
  }
  digest.trim();
  return digest;
}

// A cut can leave several roots.
Digest Collector::whole() const {
  Digest digest = tree_.parent() ? Digest{.regions = {Region{}}} : sum();
  for (const auto& [peer, heard] : heard_) {
    if (heard.digest.sender == Sender::root) digest.add(heard.digest);
  }
  std::erase_if(digest.regions,
                [](const Region& each) { return each.totals.people + each.totals.nodes == 0; });
  digest.trim();
  return digest;
}

}  // namespace tidemesh::overview
