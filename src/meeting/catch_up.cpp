#include "meeting/catch_up.h"

#include <algorithm>

namespace tidemesh::meeting {
namespace {

constexpr size_t kWitnesses = 2;
constexpr size_t kAskedAtOnce = 3;
// By then every door that is up has been knocked at twice and greeted, whatever the first one said.
constexpr Duration kSearch = 2s;
// A member that never agrees must not keep this node out.
constexpr Duration kLongestDispute = 5s;
constexpr Duration kLongestFetch = 30s;  // a full log, at the pace at which history is sent
constexpr Duration kAnswerGrace = 50ms;

}  // namespace

void CatchUp::note(Instant now, Peer from, Answer answer) {
  if (done_) return;
  asked_[from].answer = answer;
  disputed_since_ = std::min(disputed_since_, now);
  review(now);
}

void CatchUp::review(Instant now) {
  size_t witnesses = 0;
  size_t agreeing = 0;
  size_t differing = 0;
  for (const auto& [peer, asked] : asked_) {
    if (!asked.answer) continue;
    ++(asked.answer->in_step ? agreeing : differing);
    if (asked.answer->in_step && asked.answer->caught_up) witnesses += asked.answer->chair ? kWitnesses : 1;
  }
  // Everybody may have started at once, or there may be only one other member.
  const bool nobody_knows_more = has_searched(now) && agreeing > 0 && differing == 0;
  done_ = witnesses >= kWitnesses || nobody_knows_more || now > disputed_since_ + kLongestDispute;
}

std::vector<Peer> CatchUp::take_due(Instant now, const Mesh& mesh) {
  std::erase_if(asked_, [&](const auto& each) { return !mesh.link(each.first).up; });
  if (!done_) review(now);
  std::vector<Peer> due;
  if (done_) return due;
  auto waiting = static_cast<size_t>(
      std::ranges::count_if(asked_, [&](const auto& each) { return now < each.second.again_at; }));
  std::vector<Peer> linked{mesh.linked().begin(), mesh.linked().end()};
  std::ranges::stable_sort(linked, {}, [&](Peer peer) { return asked_[peer].again_at; });
  for (const Peer peer : linked) {
    if (now < asked_[peer].again_at || waiting++ >= kAskedAtOnce) break;
    asked_[peer].again_at = now + mesh.link(peer).rtt + kAnswerGrace;
    due.push_back(peer);
  }
  return due;
}

bool CatchUp::is_newcomer(Instant now) const { return !founder_ && now < started_at_ + kLongestFetch; }

bool CatchUp::has_searched(Instant now) const { return now >= started_at_ + kSearch; }

}  // namespace tidemesh::meeting
