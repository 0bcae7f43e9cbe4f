#include "guest/company.h"

#include <cmath>
#include <utility>

namespace tidemesh::guest {
namespace {

// An idle link starts to ask after 1.1 s, so by now it has asked three times. The rest of two seconds is for
// the guest's move.
constexpr Duration kSilentAfter = 1350ms;
// After this, a link that has been closed cannot be told from one that fell silent.
constexpr Duration kLongestPause = 2s;
// A member that is still listed after this is reached by way of others.
constexpr Duration kLostFor = 30s;
// When a meeting splits, those who are seen and heard matter more than a few who are not.
constexpr double kSenderWeight = 5;
constexpr double kCutOffBelow = 0.7;
constexpr double kWorthTelling = 0.1;

double weight_of(const Member& member) { return member.camera || member.microphone ? kSenderWeight : 1; }

// A node looks only while guests ask, so its first guest may come after the cut.
std::vector<RunTag> lately_linked(Instant now, const Mesh& mesh) {
  std::vector<RunTag> runs;
  for (const Peer peer : mesh.members()) {
    if (mesh.link(peer).up || mesh.is_link_lost(now, peer)) runs.push_back(mesh.member(peer).run);
  }
  return runs;
}

}  // namespace

Company CompanyMeter::measure(Instant now, const Mesh& mesh, size_t senders) {
  const double listed =
      static_cast<double>(mesh.members().size()) + (kSenderWeight - 1) * static_cast<double>(senders);
  double answering = 0, lost = 0;
  const auto is_silent = [&](Peer peer) {
    const LinkView& link = mesh.link(peer);
    return !link.dozes() && now > std::max(link.confirmed_at, link.dozed_until) + link.rtt + kSilentAfter;
  };
  // Those of the last look, because a silent link is soon down. One that was closed had answered until then.
  if (now > std::exchange(looked_at_, now) + kLongestPause) answered_ = lately_linked(now, mesh);
  for (const RunTag run : std::exchange(answered_, {})) {
    if (const std::optional<Peer> peer = mesh.find(run); peer && is_silent(*peer)) lost_at_[run] = now;
  }
  for (const Peer peer : mesh.linked()) {
    if (is_silent(peer) || mesh.link(peer).dozes()) continue;
    answered_.push_back(mesh.member(peer).run);
    lost_at_.erase(mesh.member(peer).run);
    answering += weight_of(mesh.member(peer));
  }
  std::erase_if(lost_at_,
                [&](const auto& each) { return now > each.second + kLostFor || !mesh.find(each.first); });
  for (const auto& [run, at] : lost_at_) lost += weight_of(mesh.member(*mesh.find(run)));

  const double own = weight_of(mesh.self());
  const double reached = own + (answering > 0 ? listed * answering / (answering + lost) : 0);
  const bool cut_off = reached < kCutOffBelow * (own + listed);
  if (cut_off) before_cut_ = std::max(before_cut_, own + listed);
  if (reached >= kCutOffBelow * before_cut_) before_cut_ = 0;
  return {static_cast<uint32_t>(std::lround(reached)), cut_off, before_cut_ > 0 || answering == 0};
}

bool differs(const Company& told, const Company& latest) {
  return told.cut_off != latest.cut_off || told.lacking != latest.lacking ||
         std::abs(static_cast<double>(told.reached) - latest.reached) > kWorthTelling * told.reached;
}

}  // namespace tidemesh::guest
