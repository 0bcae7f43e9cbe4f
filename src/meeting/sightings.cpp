#include "meeting/sightings.h"

#include "meeting/admission.h"
#include "meeting/attendance.h"

namespace tidemesh::meeting {
namespace {

// Nobody is forgotten because the one member who saw them is removed later.
constexpr size_t kReporters = 2;
constexpr size_t kMostNoted = 16'384;
// The oldest so many of a full share are soon to go. One report adds far fewer.
constexpr size_t kSoonToGo = 64;
constexpr size_t kMostRenewals = 8;

bool is_known_to_chairs(const Log& log, const PeerId& id, Date today) {
  return log.latest_appointment(id) || certificate_of(log, id, today);
}

// Those whose word counts though nobody has seen them.
Credits first_credits(const Log& log, const Present& present, Date today) {
  Credits credits;
  for (const Member* member : present) credits[fingerprint_of(member->id)] = kCreditOfListed;
  for (const Entry& entry : log.all<Sighting>()) {
    if (is_known_to_chairs(log, entry.author, today)) credits[fingerprint_of(entry.author)] = kFullCredit;
  }
  return credits;
}

// Whose word is worth most comes first: the chairs, and then by credit, which those whom they see divide.
std::pair<bool, Credit> rank_of(const Log& log, const Credits& credits, const PeerId& id, Date today) {
  const auto found = credits.find(fingerprint_of(id));
  const Credit credit = found == credits.end() ? 0 : found->second;
  return {!log.is_chair(id), is_known_to_chairs(log, id, today) ? 0 : kFullCredit - credit};
}

// The chairs, and as many more as it takes.
bool is_reporter(const Log& log, const Mesh& mesh, const Credits& credits, Date today,
                 size_t reporters = kReporters) {
  const auto rank = [&](const PeerId& id) { return std::pair{rank_of(log, credits, id, today), id}; };
  const auto own = rank(mesh.self().id);
  const auto ahead =
      std::ranges::count_if(mesh.members(), [&](Peer peer) { return rank(mesh.member(peer).id) < own; });
  return log.is_chair(mesh.self().id) || static_cast<size_t>(ahead) < reporters;
}

}  // namespace

Seen seen_in(const Log& log, const Present& present, Date today) {
  Seen seen;
  const Credits credits =
      follow_sightings(log, first_credits(log, present, today), [&](const PeerId&, const Sighting& sighting) {
        for (const Fingerprint& member : sighting.listed) {
          Sight& sight = seen[member];
          sight.time = std::max(sight.time, sighting.time);
        }
      });
  for (size_t place = 0; place < seen.size(); ++place) {
    auto& [member, sight] = seen.item(place);
    sight.credit = credits.at(member);
  }
  return seen;
}

std::set<Fingerprint> discredited(const Log& log, const Seen& seen) {
  std::set<Fingerprint> unseen;
  for (const Entry& visit : log.all<Visit>()) {
    const Fingerprint member = fingerprint_of(visit.author);
    if (!seen.contains(member) && !log.is_regular(visit.author)) unseen.insert(member);
  }
  std::set<Fingerprint> claimed;
  for (const Entry& entry : log.all<Sighting>()) {
    for (const Fingerprint& member : entry.as<Sighting>()->listed) {
      if (unseen.contains(member)) claimed.insert(member);
    }
  }
  return claimed;
}

std::vector<Sighting> renewals(const Log& log, const PeerId& author, Date today) {
  std::vector<const Entry*> own;
  for (const Entry& entry : log.between({kTopic<Sighting>, author}, {kTopic<Sighting>, author, UINT64_MAX}))
    own.push_back(&entry);
  if (own.size() + kSoonToGo <= Log::kMostOfOneAuthor) return {};
  std::ranges::sort(own, {}, &Entry::order);
  const auto only_in_oldest = [&](size_t count) {
    std::set<Fingerprint> names;
    for (const Entry* entry : own | std::views::take(count)) {
      // A renewal has one date for all, so it is only for sightings too old to count for a door.
      const Sighting& sighting = *entry->as<Sighting>();
      if (sighting.time + kDay < today) names.insert(sighting.listed.begin(), sighting.listed.end());
    }
    for (size_t place = own.size(); place > count && !names.empty(); --place) {
      for (const Fingerprint& name : own[place - 1]->as<Sighting>()->listed) names.erase(name);
    }
    return names;
  };
  if (only_in_oldest(own.size() + kSoonToGo - Log::kMostOfOneAuthor).empty()) return {};

  // It looks further ahead, so that renewals are few and full.
  std::set<Fingerprint> names = only_in_oldest(2 * kSoonToGo);
  std::vector<Sighting> renewed;
  for (const Entry* entry : own | std::views::take(2 * kSoonToGo)) {
    const Sighting& sighting = *entry->as<Sighting>();
    for (const Fingerprint& name : sighting.listed) {
      if (sighting.time + kDay >= today || names.erase(name) == 0) continue;
      if (renewed.empty() || renewed.back().listed.size() == RollPage::kMostListed) {
        if (renewed.size() == kMostRenewals) return renewed;
        renewed.emplace_back();
      }
      renewed.back().time = std::max(renewed.back().time, sighting.time);
      renewed.back().listed.push_back(name);
    }
  }
  return renewed;
}

// An older log has no sightings, and its visits are all there is to go by.
void Lookout::start(const Log& log, const std::set<PeerId>& visitors) {
  for (const Entry& visit : log.all<Visit>()) {
    if (!visitors.contains(visit.author)) continue;
    const Visit& was = *visit.as<Visit>();
    Date& last = older_[fingerprint_of(visit.author)];
    last = std::max({last, was.arrived, was.left});
  }
}

void Lookout::note(const PeerId& id, bool own_guest) {
  const Fingerprint member = fingerprint_of(id);
  if (!reported_.contains(member) && unreported_.size() < kMostNoted) unreported_.emplace(member, own_guest);
}

void Lookout::note_return(const Log& log, const PeerId& id, const Visit& visit) {
  const Date goodbye = last_goodbye(log, id);
  if (goodbye == 0 || visit.arrived <= goodbye) return;
  const Fingerprint member = fingerprint_of(id);
  if (std::exchange(returned_[member], goodbye) != goodbye) reported_.erase(member);
}

// Only its host sees a guest. Any other may be made up.
void Lookout::look(const Mesh& mesh) {
  for (const Peer peer : mesh.linked()) note(mesh.member(peer).id, false);
  for (const GuestMember& guest : mesh.guests()) {
    if (guest.host == mesh.self().run) note(guest.id, true);
  }
}

std::vector<Sighting> Lookout::report(const Log& log, const Mesh& mesh, Date today) {
  if (today - reported_since_ > kSightingLasts / 2 || reported_.size() > kMostNoted) {
    reported_.clear();
    returned_.clear();
    reported_since_ = today;
  }
  // A member that is only made up does not last from one report to the next. An old announcement of one who
  // only ever waited may, but it has no visit.
  std::set<PeerId> members;
  for (const Peer peer : mesh.members()) {
    const Member& member = mesh.member(peer);
    members.insert(member.id);
    const Visit* visit = log.find<Visit>(member.id, static_cast<uint32_t>(member.run));
    if (!visit) continue;
    note_return(log, member.id, *visit);
    if (last_members_.contains(member.id) || mesh.link(peer).up) note(member.id, false);
  }
  last_members_ = std::move(members);
  for (const GuestMember& guest : mesh.guests()) {
    const Visit* visit = log.find<Visit>(guest.id, static_cast<uint32_t>(guest.run));
    if (!visit || guest.host != mesh.self().run) continue;
    note_return(log, guest.id, *visit);
    note(guest.id, true);
  }
  note(mesh.self().id, false);
  const bool is_beyond_a_cut = has_lost_reporters(log, mesh, today);
  if ((unreported_.empty() && older_.empty()) || !log.organiser()) return {};

  std::map<Fingerprint, std::set<PeerId>> lately_by;
  const auto note_reporter = [&](const PeerId& author, const Sighting& sighting) {
    if (!older_.empty()) {
      for (const Fingerprint& member : sighting.listed) older_.erase(member);
    }
    if (sighting.time > today + kHour || sighting.time + kSightingLasts / 2 < today) return;
    for (const Fingerprint& member : sighting.listed) {
      if (!unreported_.contains(member)) continue;
      const auto goodbye = returned_.find(member);
      if (goodbye == returned_.end() || sighting.time > goodbye->second) lately_by[member].insert(author);
    }
  };
  const Credits credits = follow_sightings(log, first_credits(log, {}, today), note_reporter);
  const bool reports_all = is_beyond_a_cut || is_reporter(log, mesh, credits, today);
  const auto own_rank = rank_of(log, credits, mesh.self().id, today);
  // A reporter takes no absentee's word for its own, or one member could speak for both with a made-up key.
  const auto stands_in = [&](const PeerId& author) {
    return rank_of(log, credits, author, today) <= own_rank &&
           (!reports_all || mesh.participant(author) || is_known_to_chairs(log, author, today));
  };
  std::vector<Sighting> sightings;
  std::erase_if(unreported_, [&](const auto& each) {
    const auto& [member, own_guest] = each;
    const std::set<PeerId>& by = lately_by[member];
    if (static_cast<size_t>(std::ranges::count_if(by, stands_in)) < kReporters &&
        !by.contains(mesh.self().id)) {
      if (!reports_all && !own_guest) return false;
      if (sightings.empty() || sightings.back().listed.size() == RollPage::kMostListed)
        sightings.push_back({today});
      sightings.back().listed.push_back(member);
    }
    reported_.insert(member);
    return true;
  });
  // The reporters' own logs may lack some. Twice as many step in with each round, so that few say the same.
  if (!older_.empty() && is_reporter(log, mesh, credits, today, older_reporters_ *= 2))
    std::ranges::move(take_older(today), std::back_inserter(sightings));
  return sightings;
}

// Each is dated by its own last visit, to the hour, so that a lock passes only those of today.
std::vector<Sighting> Lookout::take_older(Date today) {
  std::map<Date, std::vector<Fingerprint>> by_hour;
  for (const auto& [member, last] : std::exchange(older_, {}))
    by_hour[std::clamp(last - last % kHour, today - std::min(today, kDay), today)].push_back(member);
  std::vector<Sighting> sightings;
  for (const auto& [hour, members] : by_hour) {
    for (size_t place = 0; place < members.size(); ++place) {
      if (place % RollPage::kMostListed == 0) sightings.push_back({hour});
      sightings.back().listed.push_back(members[place]);
    }
  }
  return sightings;
}

// Reporters who are beyond a cut stay listed for a while, and a chair there may close the door meanwhile. So
// a node that has just lost its link to one steps in, once a whole round has brought no sighting.
bool Lookout::has_lost_reporters(const Log& log, const Mesh& mesh, Date today) {
  constexpr Date kListedBeyondACut = 90'000;
  uint64_t sum = 0;
  std::set<PeerId> reporters;
  for (const Entry& sighting : log.all<Sighting>()) {
    sum += sighting.id;
    reporters.insert(sighting.author);
  }
  bool has_lost_link = false;
  for (const Peer peer : mesh.members()) {
    const PeerId& id = mesh.member(peer).id;
    if (mesh.link(peer).up && reporters.contains(id)) linked_at_[id] = today;
    has_lost_link |= !mesh.link(peer).up && linked_at_.contains(id);
  }
  std::erase_if(linked_at_, [&](const auto& each) { return today - each.second > kListedBeyondACut; });
  const bool has_waited =
      std::exchange(waited_at_, unreported_.empty() ? std::nullopt : std::optional{sum}) == sum;
  return has_lost_link && has_waited;
}

void Lookout::add_to(Seen& seen, Date today) const {
  for (const auto& [member, last] : older_) {
    if (!seen.contains(member)) seen[member] = {std::min(last, today), kFullCredit};
  }
  for (const auto& [member, own_guest] : unreported_) seen[member] = {today, kFullCredit};
}

}  // namespace tidemesh::meeting
