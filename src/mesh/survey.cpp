#include "mesh/survey.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

// Four times the upload is worth 5 ms: enough to order a region, too little to prefer the next one.
constexpr float kBonusPerDoublingMs = 2.5f;
constexpr Duration kFirstRetry = 150ms;
constexpr uint8_t kMostBackOff = 9;
constexpr Duration kTimingLasts = 60s;
constexpr Duration kGiveUpAfter = 1500ms;
constexpr Duration kDisregardFor = 5s;
// Knocks a round at members that hold no promise, so that a search which began badly still ends well.
constexpr size_t kLongShots = 1;
// Members a round. A newcomer's search gets through the largest directory in 160 ms.
constexpr size_t kWindow = 1024;

}  // namespace

void keep_cheapest(Candidates& candidates, size_t count) {
  const auto end = candidates.begin() + static_cast<ptrdiff_t>(std::min(count, candidates.size()));
  std::ranges::partial_sort(candidates, end, {}, [](const auto& each) {
    return std::pair{each.cost_ms, each.peer};
  });
  candidates.erase(end, candidates.end());
}

void Survey::member_changed(Peer peer) {
  if (index(peer) >= records_.size()) records_.resize(index(peer) + 1);
  const Announcement& announcement = directory_.entry(peer).announcement;
  Record& record = records_[index(peer)];
  record.bonus_ms =
      kBonusPerDoublingMs * static_cast<float>(std::log2(1 + announcement.member.strength.kbps() / 1000));
  record.reach = announcement.member.reach;
  record.present = announcement.stage == Announcement::Stage::present && !links_.is_outsider(peer);
  if (std::exchange(record.unanswered, 0) > 0) record.knock_again_at = kLongAgo;
  find_anchor(peer);
}

void Survey::find_anchor(Peer peer) {
  const std::vector<RunTag>& anchors = directory_.member(peer).anchors;
  Record& record = records_[index(peer)];
  record.anchored_here = std::ranges::count(anchors, own_run_) > 0;
  record.anchor = std::nullopt;
  for (const RunTag anchor : anchors) {
    if (!record.anchor) record.anchor = directory_.find(anchor);
  }
}

void Survey::forget(Peer peer) {
  if (index(peer) < records_.size()) records_[index(peer)] = {};
  pursued_since_.erase(peer);
}

bool Survey::pursue(Instant now, Peer peer) {
  const bool is_up = links_.view(peer).up;
  if (is_up || !links_.is_full(now, peer)) {
    dialer_.want(now, peer);
    if (is_up || now < pursued_since_.try_emplace(peer, now).first->second + kGiveUpAfter) return true;
  }
  pursued_since_.erase(peer);
  Record& record = records_[index(peer)];
  record.rtt_ms = kUnknown;
  record.knock_again_at = now + kDisregardFor;
  return false;
}

void Survey::forgive_silence() {
  for (Record& record : records_) {
    if (record.rtt_ms != kUnknown) continue;
    record.knock_again_at = kLongAgo;
    record.unanswered = std::min<uint8_t>(record.unanswered, 1);
  }
}

void Survey::handle(Instant now, Instant arrived, Peer peer, const Address& from, const Answer& answer) {
  Record& record = records_[index(peer)];
  if (record.unanswered == 0) return;
  if (answer.passed_on) return knocker_.knock_at(answer.from, from);  // the way is now open to time it
  record.rtt_ms = static_cast<float>(to_ms(arrived - answer.knocked_at));
  record.unanswered = 0;
  record.knock_again_at = now + kTimingLasts;
}

float Survey::likely_cost_ms(const Record& record) const {
  if (record.rtt_ms != kUnknown) return record.rtt_ms - record.bonus_ms;
  if (record.anchored_here) return -record.bonus_ms;
  const bool has_anchor = record.anchor && index(*record.anchor) < records_.size();
  return (has_anchor ? records_[index(*record.anchor)].rtt_ms : kUnknown) - record.bonus_ms;
}

std::optional<Duration> Survey::likely_rtt(Peer peer) const {
  const auto timed = [&](std::optional<Peer> whom) -> std::optional<Duration> {
    if (!whom || index(*whom) >= records_.size() || records_[index(*whom)].rtt_ms == kUnknown)
      return std::nullopt;
    return from_ms(records_[index(*whom)].rtt_ms);
  };
  std::optional<Duration> rtt = timed(peer);
  for (const RunTag anchor : directory_.member(peer).anchors) {
    if (!rtt) rtt = timed(directory_.find(anchor));
  }
  return rtt;
}

size_t Survey::window_end() const { return std::min(window_start_ + kWindow, records_.size()); }

size_t Survey::explore(Instant now, float cost_to_beat_ms, size_t most) {
  if (knocker_.is_backed_up()) return most;
  const Reach own_reach = reachability_.reach();
  std::vector<std::pair<float, Peer>> promising;
  size_t long_shots = 0;
  for (size_t i = window_start_; i < window_end(); ++i) {
    const Record& record = records_[i];
    const auto peer = static_cast<Peer>(i);
    if (!record.present || now < record.knock_again_at || !reaches_allow_link(own_reach, record.reach))
      continue;
    if (!record.anchor && record.rtt_ms == kUnknown) find_anchor(peer);
    const float cost = likely_cost_ms(record);
    const bool untimed_open = record.reach == Reach::open && record.rtt_ms == kUnknown;
    if (cost <= cost_to_beat_ms || (untimed_open && cost == kUnknown)) {
      if (!reachability_.is_witness(peer))
        promising.emplace_back(untimed_open ? std::min(cost, cost_to_beat_ms) : cost, peer);
    } else if (untimed_open && long_shots++ < kLongShots) {
      knock(now, peer);
    }
  }
  std::ranges::sort(promising, {}, [&](const auto& each) {
    return std::tuple{each.first, records_[index(each.second)].reach, each.second};
  });
  promising.resize(std::min(promising.size(), most));
  for (const auto& [cost, peer] : promising) knock(now, peer);
  return promising.size();
}

void Survey::knock(Instant now, Peer peer) {
  Record& record = records_[index(peer)];
  if (record.unanswered > 1) record.rtt_ms = kUnknown;
  record.knock_again_at = now + kFirstRetry * (1 << record.unanswered);
  const Announcement& target = directory_.entry(peer).announcement;
  if (record.reach != Reach::symmetric) knocker_.knock_straight(target, reachability_.address().seen_at());
  if (record.reach != Reach::open) knocker_.knock_by_anchor(target.member, record.unanswered);
  record.unanswered += record.unanswered < kMostBackOff;
}

Candidates Survey::candidates(Instant now) {
  std::erase_if(pursued_since_, [&](const auto& each) {
    return links_.view(each.first).up || !links_.is_wanted(now, each.first);
  });
  for (const Peer peer : links_.up()) {
    Record& record = records_[index(peer)];
    record.rtt_ms = static_cast<float>(to_ms(links_.view(peer).base_rtt));
    record.knock_again_at = now + kTimingLasts;
  }
  const Reach own_reach = reachability_.reach();
  const bool has_site = !links_.on_site().empty();
  Candidates timed;
  const auto consider = [&](Peer peer) {
    const Record& record = records_[index(peer)];
    if (record.present && record.rtt_ms != kUnknown && reaches_allow_link(own_reach, record.reach) &&
        !(has_site && links_.view(peer).on_site)) {
      timed.push_back({peer, record.rtt_ms - record.bonus_ms, record.reach});
    }
  };
  window_start_ = window_end() < records_.size() ? window_end() : 0;
  for (size_t i = window_start_; i < window_end(); ++i) consider(static_cast<Peer>(i));
  const auto is_outside = [&](Peer peer) {
    return index(peer) < window_start_ || index(peer) >= window_end();
  };
  for (const Peer peer : links_.up()) {
    if (is_outside(peer)) consider(peer);
  }
  for (const auto& [peer, since] : pursued_since_) {
    if (is_outside(peer)) consider(peer);
  }
  return timed;
}

}  // namespace tidemesh
