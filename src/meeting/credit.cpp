#include "meeting/credit.h"

#include <algorithm>

#include "meeting/log.h"

namespace tidemesh::meeting {
namespace {

// Names in the sightings of those who have never chaired. Two reporters of a daily call of 600 list a quarter
// as many in two weeks. Made-up keys that have seen each other could list half a million, and stall the node.
constexpr size_t kMostFollowed = 65'536;
// If there are more, this many for a full credit, so that one member's keys cannot use them all up.
constexpr size_t kFollowedForFullCredit = kMostFollowed / 4;

// The latest first, until they hold that many names.
std::vector<const Entry*> sightings_by(const Log& log, const PeerId& id, size_t names) {
  std::vector<const Entry*> sightings;
  for (const Entry& entry : log.between({kTopic<Sighting>, id}, {kTopic<Sighting>, id, UINT64_MAX}))
    sightings.push_back(&entry);
  std::ranges::sort(sightings, std::greater{}, &Entry::order);
  size_t kept = 0;
  for (size_t listed = 0; kept < sightings.size() && listed <= names; ++kept)
    listed += sightings[kept]->as<Sighting>()->listed.size();
  sightings.resize(kept);
  return sightings;
}

}  // namespace

Credits follow_sightings(const Log& log, Credits credits, const TakeSighting& take) {
  std::map<Fingerprint, PeerId> unheard;
  size_t names = 0;
  for (const Entry& entry : log.all<Sighting>()) {
    unheard.emplace_hint(unheard.end(), fingerprint_of(entry.author), entry.author);
    names += entry.as<Sighting>()->listed.size();
  }
  // The chairs come first, so that all whom they have seen have their credit before any is divided.
  std::set<std::tuple<bool, Credit, Fingerprint>, std::greater<>> due;
  const auto queue = [&](const Fingerprint& member, Credit credit) {
    if (const auto found = unheard.find(member); found != unheard.end())
      due.emplace(log.find<Appointment>(found->second) != nullptr, credit, member);
  };
  for (const auto& [member, credit] : credits) queue(member, credit);

  for (size_t followed = 0; !due.empty() && followed < kMostFollowed;) {
    const auto [has_chaired, credit, member] = due.extract(due.begin()).value();
    const auto author = unheard.extract(member);
    if (!author || log.is_removed(author.mapped())) continue;
    const size_t most =
        has_chaired || names <= kMostFollowed ? names : kFollowedForFullCredit * credit / kFullCredit;
    std::vector<Fingerprint> listed;
    for (const Entry* entry : sightings_by(log, author.mapped(), most)) {
      const Sighting& sighting = *entry->as<Sighting>();
      if (take) take(entry->author, sighting);
      if (!has_chaired) followed += sighting.listed.size();
      listed.insert(listed.end(), sighting.listed.begin(), sighting.listed.end());
    }
    std::ranges::sort(listed);
    listed.erase(std::ranges::unique(listed).begin(), listed.end());
    std::vector<Credits::iterator> lesser;
    for (auto next = credits.begin(); const Fingerprint& seen : listed) {
      const auto own = credits.try_emplace(next, seen);
      if (own->second < credit) lesser.push_back(own);
      next = std::next(own);
    }
    const Credit share = has_chaired ? credit : std::max<Credit>(credit / (lesser.size() + 1), 1);
    for (const Credits::iterator& own : lesser) {
      if (own->second < share) queue(own->first, own->second = share);
    }
  }
  return credits;
}

}  // namespace tidemesh::meeting
