#include "meeting/credit.h"

#include <algorithm>
#include <utility>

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
  FingerprintMap<const PeerId*> unheard;  // null once it has been heard
  size_t names = 0;
  for (const Entry& entry : log.all<Sighting>()) {
    unheard[fingerprint_of(entry.author)] = &entry.author;
    names += entry.as<Sighting>()->listed.size();
  }
  credits.reserve(credits.size() + std::min(names, kMostFollowed));
  // The chairs come first, so that all whom they have seen have their credit before any is divided.
  std::set<std::tuple<bool, Credit, Fingerprint>, std::greater<>> due;
  const auto queue = [&](const Fingerprint& member, Credit credit) {
    if (const auto found = unheard.find(member); found != unheard.end() && found->second)
      due.emplace(log.latest_appointment(*found->second) != nullptr, credit, member);
  };
  for (const auto& [member, credit] : credits) queue(member, credit);

  std::vector<bool> is_counted;  // by place in the credits, for the author at hand
  for (size_t followed = 0; !due.empty() && followed < kMostFollowed;) {
    const auto [has_chaired, credit, member] = due.extract(due.begin()).value();
    const PeerId* author = std::exchange(unheard[member], nullptr);
    if (!author || log.is_removed(*author)) continue;
    const size_t most =
        has_chaired || names <= kMostFollowed ? names : kFollowedForFullCredit * credit / kFullCredit;
    std::vector<size_t> lesser;
    for (const Entry* entry : sightings_by(log, *author, most)) {
      const Sighting& sighting = *entry->as<Sighting>();
      if (take) take(entry->author, sighting);
      if (!has_chaired) followed += sighting.listed.size();
      is_counted.resize(credits.size() + sighting.listed.size());
      for (const Fingerprint& seen : sighting.listed) {
        const size_t place = credits.place_of(seen);
        if (is_counted[place] || credits.item(place).second >= credit) continue;
        is_counted[place] = true;
        lesser.push_back(place);
      }
    }
    const Credit share = has_chaired ? credit : std::max<Credit>(credit / (lesser.size() + 1), 1);
    for (const size_t place : lesser) {
      is_counted[place] = false;
      auto& [seen, own] = credits.item(place);
      if (own < share) queue(seen, own = share);
    }
  }
  return credits;
}

}  // namespace tidemesh::meeting
