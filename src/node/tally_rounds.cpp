#include "node/tally_rounds.h"

#include "meeting/messages.h"

namespace tidemesh {
namespace {

// Among 600 that is 2.2 s, in which the asker gets 8 kB.
constexpr Duration kRoundGap = 1s;
constexpr Duration kRoundGapPerNode = 2ms;
constexpr int kHurriedRoundsInAGap = 4;
constexpr Duration kShortestRoundGap = 100ms;  // that others are held to
// Tallies that pass a node within this share a datagram.
constexpr Duration kGathering = 40ms;
// Any of them may be lost.
constexpr uint64_t kRoundsOfHearsay = 3;
constexpr size_t kMostAskers = 16;
constexpr Duration kAskerKeepsItsPlace = 10s;
constexpr size_t kMostWaitingTallies = 2048;

}  // namespace

Duration TallyRounds::gap() const { return kRoundGap + std::ssize(mesh_.members()) * kRoundGapPerNode; }

void TallyRounds::hurry(Instant now) {
  const Instant last = round_ == 0 ? kLongAgo : asked_at_[round_ % asked_at_.size()];
  if (ask_at_ != kNever) ask_at_ = std::min(ask_at_, std::max(now, last + gap() / kHurriedRoundsInAGap));
}

void TallyRounds::spread(Instant now, const AskTallies& ask, std::optional<Peer> but) {
  for (const Peer peer : mesh_.partners(now)) {
    if (peer != but && !mesh_.is_outsider(peer)) mesh_.post(peer, meeting::encode(ask));
  }
}

void TallyRounds::handle(Instant now, Peer from, const AskTallies& ask) {
  if (ask.asker == mesh_.self().run || mesh_.is_outsider(from)) return;
  if (askers_.size() == kMostAskers && !askers_.contains(ask.asker)) {
    const auto idlest =
        std::ranges::min_element(askers_, {}, [](const auto& each) { return each.second.heard_at; });
    if (now < idlest->second.heard_at + kAskerKeepsItsPlace) return;
    askers_.erase(idlest);
  }
  Asker& asker = askers_[ask.asker];
  // Only a later round changes the way back, so that has no loop.
  if (ask.round <= asker.round || now < asker.heard_at + kShortestRoundGap) return;
  if (ask.round > asker.hearsay_until) asker.deaf_since = kNever;
  if (asker.round > 0 && ask.round > asker.round + 1) {
    asker.deaf_since = std::min(asker.deaf_since, asker.heard_at);
    asker.hearsay_until = ask.round + kRoundsOfHearsay - 1;
  }
  asker.round = ask.round;
  asker.heard_at = now;
  asker.way_back = mesh_.member(from).run;
  spread(now, ask, from);
  std::vector<SpeechTally> own = hooks_.own(now, asker.deaf_since);
  for (SpeechTally& tally : own) tally.round = ask.round;
  pass_back(now, asker, own);
}

void TallyRounds::pass_back(Instant now, Asker& asker, std::span<const SpeechTally> tallies) {
  if (asker.waiting.size() >= kMostWaitingTallies) return;
  asker.waiting.insert(asker.waiting.end(), tallies.begin(), tallies.end());
  answer_at_ = std::min(answer_at_, now + kGathering);
}

void TallyRounds::handle(Instant now, Peer from, const SpeechTallies& answer) {
  if (mesh_.is_outsider(from)) return;
  if (const auto asker = askers_.find(answer.asker); asker != askers_.end())
    return pass_back(now, asker->second, answer.tallies);
  if (answer.asker != mesh_.self().run || ask_at_ == kNever) return;
  for (const SpeechTally& tally : answer.tallies) {
    if (tally.round > 0 && tally.round <= round_ && round_ - tally.round < asked_at_.size())
      hooks_.take(now, asked_at_[tally.round % asked_at_.size()], tally);
  }
}

void TallyRounds::handle_timeout(Instant now) {
  if (now >= ask_at_) {
    ask_at_ = now + gap();
    asked_at_[++round_ % asked_at_.size()] = now;
    spread(now, {mesh_.self().run, round_}, std::nullopt);
    for (const SpeechTally& tally : hooks_.own(now, kNever)) hooks_.take(now, now, tally);
  }
  if (now < answer_at_) return;
  answer_at_ = kNever;
  for (auto& [run, asker] : askers_) {
    const std::vector<SpeechTally> waiting = std::exchange(asker.waiting, {});
    const std::optional<Peer> way = mesh_.find(asker.way_back);
    for (size_t at = 0; way && at < waiting.size(); at += SpeechTallies::kMost) {
      const auto some = std::span{waiting}.subspan(at, std::min(waiting.size() - at, SpeechTallies::kMost));
      mesh_.post(*way, meeting::encode(SpeechTallies{run, {some.begin(), some.end()}}));
    }
  }
}

}  // namespace tidemesh
