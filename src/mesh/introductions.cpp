#include "mesh/introductions.h"

#include <algorithm>

namespace tidemesh {
namespace {

using Stage = Announcement::Stage;

constexpr size_t kSources = 128;
constexpr size_t kOpen = 48;
constexpr size_t kOthers = 6;

// It must outbid an earlier run of its identity, and has inherited the NAT of one at its address.
void tell_of_earlier_runs(Peer newcomer, const Directory& directory, Links& links) {
  const Member& member = directory.member(newcomer);
  const std::optional<Address> address = links.address(newcomer);
  const auto tell_if_earlier = [&](const Announcement& other) {
    if (other.stage == Stage::arriving || other.member.run == member.run) return;
    if (other.member.id == member.id || (!other.addresses.empty() && other.addresses.front() == address)) {
      links.gossip(newcomer, encode(other));
    }
  };
  for (const Peer peer : directory.members()) tell_if_earlier(directory.entry(peer).announcement);
  for (const auto& [run, entry] : directory.departed()) tell_if_earlier(entry.announcement);
}

std::vector<Peer> choose(std::span<const Peer> neighbours, const Directory& directory, Random& random) {
  std::vector<Peer> sources;
  std::vector<Peer> others;
  size_t open_count = 0;
  size_t other_count = 0;
  const std::span<const Peer> members = directory.members();
  const size_t start = random.below(members.size() + 1);
  for (size_t i = 0; i < members.size(); ++i) {
    const Peer peer = members[(start + i) % members.size()];
    const Member& member = directory.member(peer);
    if (!directory.entry(peer).is_worth_telling()) continue;
    if (is_source(member) && sources.size() < kSources) {
      sources.push_back(peer);
    } else if (std::ranges::count(neighbours, peer) > 0 ||
               (member.reach == Reach::open ? ++open_count <= kOpen : ++other_count <= kOthers)) {
      others.push_back(peer);
    }
  }
  sources.insert(sources.end(), others.begin(), others.end());
  return sources;
}

}  // namespace

void introduce(Instant now, Peer newcomer, const AskIntroductions& ask, std::span<const Peer> neighbours,
               const Directory& directory, Links& links, Random& random) {
  const bool swamped = links.is_swamped(now);
  // It has asked again while the answer waits.
  if (swamped && links.has_gossip_for(newcomer)) return links.favour(newcomer);
  tell_of_earlier_runs(newcomer, directory, links);
  std::vector<Peer> chosen = choose(neighbours, directory, random);
  if (swamped) keep_handful(chosen, directory, random);
  std::vector<Rumour> rumours;
  for (const Peer peer : chosen) {
    if (ask.whole) links.gossip(newcomer, encode(directory.entry(peer).announcement));
    rumours.push_back(directory.entry(peer).rumour());
  }
  // The rumours show up what was lost on the way, and even none of them tell that the answer is complete.
  tell(links, newcomer, rumours);
  if (rumours.empty()) links.gossip(newcomer, encode(Have{}));
  if (swamped && ask.whole) links.favour(newcomer);
}

}  // namespace tidemesh
