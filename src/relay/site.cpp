#include "relay/site.h"

#include <algorithm>
#include <utility>

#include "governor/governor.h"

namespace tidemesh {
namespace {

// Of its tail. Stalls are few, so a member is taken to be steady again only 15 s after the last.
constexpr double kStallsAbove = 0.0125;
constexpr double kSteadyBelow = 0.001;
// The estimator of the line needs the others' traffic at least as often as it takes a reading.
constexpr Duration kReportEvery = 50ms;
// Longer than a stall and the wait for a report.
constexpr Duration kSilentAfter = 250ms;
constexpr Duration kAskAfter = 150ms;
constexpr Duration kIdleLinksSpeakWithin = 1s;

// For a member's own links and gossip, at most this share of the line for all of them. Among hundreds of
// members those take about 250 kbit/s, and one that falls behind does not even learn of its colleagues.
constexpr Rate kUpkeep = Rate::from_kbps(450);
constexpr double kMostForUpkeep = 0.3;
// The rest goes to the gateway and to each camera alike. Speech takes this much of what a camera does.
constexpr double kWeightOfSpeech = 0.15;

// A round trip of 90 ms on the gateway's Wi-Fi lost no frame from sources 15 ms away, but far ones have less
// to spare. Sound Wi-Fi takes a few. See journal/bug-slow-office-gateway.md.
constexpr Duration kBearableHandicap = 25ms;
// So losing a tenth is not bearable.
constexpr double kHandicapOfLossMs = 300;

// Two colleagues see the same of the link between them, and only the outside tells whose fault that is. But
// the outside alone is no evidence, since they have other neighbours.
bool is_slow(const Handicap& its, const Handicap& least) {
  return its.on_lan > kBearableHandicap &&
         std::max(its.on_lan - least.on_lan, its.outside - least.outside) > kBearableHandicap;
}

Duration handicap_of_loss(const LinkView& link) {
  return from_ms(kHandicapOfLossMs * std::max(link.loss_in, link.loss_out));
}
Duration handicap_of(const LinkView& link) { return link.rtt + handicap_of_loss(link); }

double weight_of(const Member& member) { return member.camera + kWeightOfSpeech * member.microphone; }

}  // namespace

bool Site::Other::is_heard(Instant now) const { return now - heard_at < kSilentAfter; }

size_t Site::on_sent(Instant now, size_t bytes) {
  bytes_sent_ += bytes;
  const Duration since = std::min(now - std::exchange(sent_at_, now), kSilentAfter);
  return bytes + static_cast<size_t>(others_sending_.bytes_in(since));
}

void Site::sum_up_traffic(Instant now) {
  const Duration since = now - std::exchange(reported_at_, now);
  own_.sending = Rate::of(static_cast<double>(std::exchange(bytes_sent_, 0)), since);
  own_.receiving = Rate::of(static_cast<double>(std::exchange(bytes_received_, 0)), since);
  others_sending_ = Rate{};
  Rate receiving;
  for (const auto& [peer, other] : others_) {
    if (!other.is_heard(now)) continue;
    others_sending_ = others_sending_ + other.report.sending;
    receiving = receiving + other.report.receiving;
  }
  others_receiving_ = others_receiving_ + (receiving - others_receiving_) * std::min(to_seconds(since), 1.0);
}

void Site::forget(Peer peer) {
  others_.erase(peer);
  if (gateway_ == peer) choose_gateway(reported_at_);
}

bool Site::review(Instant now) {
  if (now < reported_at_ + kReportEvery) return false;
  std::erase_if(others_, [&](const auto& other) { return !mesh_.is_on_site(other.first); });
  sum_up_traffic(now);
  own_.fit = !mesh_.on_site().empty() && reaches_outside(now) && !leaving_;
  own_.stalls = mesh_.governor().health().waits().tail() > (own_.stalls ? kSteadyBelow : kStallsAbove);
  own_.handicap = own_handicap();
  choose_gateway(now);
  return !mesh_.on_site().empty();
}

// All depend on the gateway, so it asks as soon as it is in doubt. The others can wait for their links to
// speak.
bool Site::reaches_outside(Instant now) {
  const std::span<const Peer> outside = mesh_.neighbours();
  if (outside.empty()) return false;
  Duration silence = Duration::max();
  for (const Peer peer : outside)
    silence = std::min(silence, now - mesh_.link(peer).confirmed_at - mesh_.link(peer).rtt);
  if (!gateway_ && silence > kAskAfter) mesh_.probe(now, outside[probes_++ % outside.size()]);
  return silence < (gateway_ && own_.fit ? kIdleLinksSpeakWithin : kAskAfter + kSilentAfter);
}

Handicap Site::own_handicap() const {
  Handicap handicap;
  if (mesh_.on_site().empty()) return handicap;
  // Most links to the outside are quiet, and the one that has lost least has only been lucky.
  Duration of_losses{};
  int outside = 0;
  for (const Peer peer : mesh_.linked()) {
    const LinkView& link = mesh_.link(peer);
    if (link.dozes()) continue;
    if (link.on_site) {
      handicap.on_lan = std::min(handicap.on_lan, handicap_of(link));
      continue;
    }
    handicap.outside = std::min(handicap.outside, link.rtt);
    of_losses += handicap_of_loss(link);
    ++outside;
  }
  handicap.outside = std::min(handicap.outside + of_losses / std::max(outside, 1), Handicap::kMost);
  // A quick link to a colleague who is behind the same slow hop is no alibi. Those who are clearly nearer to
  // the outside are in front of it, so only they count, if there are any.
  std::optional<Duration> to_those_in_front;
  for (const auto& [peer, other] : others_) {
    if (!other.report.fit || !other.is_heard(reported_at_) ||
        handicap.outside - other.report.handicap.outside <= kBearableHandicap)
      continue;
    to_those_in_front = std::min(to_those_in_front.value_or(Handicap::kMost), handicap_of(mesh_.link(peer)));
  }
  handicap.on_lan = to_those_in_front.value_or(handicap.on_lan);
  return handicap;
}

void Site::choose_gateway(Instant now) {
  std::map<RunTag, int> votes{{own_.vote, 1}};
  for (const auto& [peer, other] : others_) votes[other.report.vote] += other.is_heard(now);

  Handicap least = own_.fit ? own_.handicap : Handicap{};
  for (const auto& [peer, other] : others_) {
    if (!other.is_heard(now) || !other.report.fit) continue;
    least.on_lan = std::min(least.on_lan, other.report.handicap.on_lan);
    least.outside = std::min(least.outside, other.report.handicap.outside);
  }

  const auto standing = [&](const Member& member, const SiteReport& report) {
    const bool is_quick = !is_slow(report.handicap, least);
    return std::tuple{report.fit, is_quick, !report.stalls, votes[member.run], member.run};
  };
  auto best = standing(mesh_.self(), own_);
  gateway_.reset();
  for (const auto& [peer, other] : others_) {
    const auto its = standing(mesh_.member(peer), other.report);
    if (!other.is_heard(now) || its < best) continue;
    best = its;
    gateway_ = peer;
  }
  own_.vote = std::get<RunTag>(best);
}

std::optional<Rate> Site::cap() const {
  std::optional<Rate> sum = own_.cap;
  for (const auto& [peer, other] : others_)
    sum = sum && other.report.cap ? std::optional{*sum + *other.report.cap} : std::nullopt;
  return sum;
}

Rate Site::reserved() const {
  Rate sum = own_.reserved;
  for (const auto& [peer, other] : others_) sum = sum + other.report.reserved;
  return sum;
}

std::vector<StreamId> Site::wanted() const {
  if (others_.empty()) return own_.wanted;
  std::map<StreamId, double> scores;
  const auto count = [&](const SiteReport& report) {
    double place = 0;
    for (const StreamId camera : report.wanted) scores[camera] += 1 / ++place;
  };
  count(own_);
  for (const auto& [peer, other] : others_) count(other.report);

  std::vector<StreamId> cameras;
  for (const auto& [camera, score] : scores) {
    const std::optional<Peer> source = mesh_.find(mesh_.origin_of(run_of(camera)));
    if (source && !mesh_.is_on_site(*source)) cameras.push_back(camera);
  }
  std::ranges::stable_sort(cameras, std::greater{}, [&](StreamId camera) { return scores[camera]; });
  return cameras;
}

// One that has fallen silent keeps its part while its link lasts, since it may still be using it.
Rate Site::part_of(Rate whole) const {
  if (others_.empty()) return whole;
  const auto members = static_cast<double>(others_.size() + 1);
  const Rate upkeep = std::min(kUpkeep, whole * (kMostForUpkeep / members));
  double weights = 1 + weight_of(mesh_.self());
  for (const auto& [peer, other] : others_) weights += weight_of(mesh_.member(peer));
  const Rate part = upkeep + (whole - upkeep * members) * ((weight_of(mesh_.self()) + !gateway_) / weights);
  return std::min(part, own_.cap.value_or(part));
}

}  // namespace tidemesh
