#include "meeting/sightings.h"

#include "meeting/admission.h"

namespace tidemesh::meeting {
namespace {

// Nobody is forgotten because the one member who saw them is removed later.
constexpr size_t kReporters = 2;
constexpr size_t kMostNoted = 16'384;
// Names in the sightings of those who have never chaired. Two reporters of a daily call of 600 list a quarter
// as many in two weeks. Made-up keys that have seen each other could list half a million, and stall the node.
constexpr size_t kMostFollowed = 65'536;

auto sightings_by(const Log& log, const PeerId& id) {
  return log.between({kTopic<Sighting>, id}, {kTopic<Sighting>, id, UINT64_MAX});
}

bool is_known_to_chairs(const Log& log, const PeerId& id, Date today) {
  return log.find<Appointment>(id) || certificate_of(log, id, today);
}

// Calls `visit` for each sighting whose author's word counts, one author after another.
void follow_sightings(const Log& log, const Present& present, Date today, const auto& visit) {
  std::map<Fingerprint, PeerId> unproven;
  for (const Entry& entry : log.all<Sighting>()) unproven.emplace(fingerprint_of(entry.author), entry.author);
  std::vector<PeerId> proven;
  const auto prove = [&](const Fingerprint& member) {
    if (const auto found = unproven.extract(member)) proven.push_back(found.mapped());
  };
  for (const auto& [member, id] : std::map{unproven}) {
    if (is_known_to_chairs(log, id, today)) prove(member);
  }
  for (const Member* member : present) prove(fingerprint_of(member->id));
  size_t followed = 0;
  for (size_t next = 0; next < proven.size(); ++next) {
    if (standing_of(log, proven[next], today) == Standing::removed) continue;
    const bool has_chaired = log.find<Appointment>(proven[next]) != nullptr;
    for (const Entry& entry : sightings_by(log, proven[next])) {
      if (!has_chaired && (followed += entry.as<Sighting>()->listed.size()) > kMostFollowed) break;
      visit(entry.author, *entry.as<Sighting>());
      for (const Fingerprint& member : entry.as<Sighting>()->listed) prove(member);
    }
  }
}

// The chairs, and as many more as it takes: first those whose word counts, by key.
bool is_reporter(const Log& log, const Mesh& mesh, const std::set<Fingerprint>& unseen, Date today) {
  const auto rank = [&](const PeerId& id) {
    return std::tuple{!log.is_chair(id),
                      !is_known_to_chairs(log, id, today) && unseen.contains(fingerprint_of(id)), id};
  };
  const auto own = rank(mesh.self().id);
  const auto ahead =
      std::ranges::count_if(mesh.members(), [&](Peer peer) { return rank(mesh.member(peer).id) < own; });
  return log.is_chair(mesh.self().id) || static_cast<size_t>(ahead) < kReporters;
}

}  // namespace

Seen seen_in(const Log& log, const Present& present, Date today) {
  Seen seen;
  follow_sightings(log, present, today, [&](const PeerId&, const Sighting& sighting) {
    for (const Fingerprint& member : sighting.listed) seen[member] = std::max(seen[member], sighting.time);
  });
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

// An older log has no sightings, and its visits are all there is to go by.
void Lookout::start(const Log& log, const PeerId& self) {
  if (!log.is_chair(self) || !log.all<Sighting>().empty()) return;
  for (const Entry& visit : log.all<Visit>()) note(visit.author, false);
}

void Lookout::note(const PeerId& id, bool own_guest) {
  const Fingerprint member = fingerprint_of(id);
  if (!reported_.contains(member) && unreported_.size() < kMostNoted) unreported_.emplace(member, own_guest);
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
    reported_since_ = today;
  }
  // A member that is only made up does not last from one report to the next.
  std::set<PeerId> members;
  for (const Peer peer : mesh.members()) members.insert(mesh.member(peer).id);
  for (const PeerId& id : members) {
    if (last_members_.contains(id)) note(id, false);
  }
  last_members_ = std::move(members);
  note(mesh.self().id, false);
  if (unreported_.empty() || !log.organiser()) return {};

  std::set<Fingerprint> unseen{fingerprint_of(mesh.self().id)};
  for (const PeerId& id : last_members_) unseen.insert(fingerprint_of(id));
  std::map<Fingerprint, std::set<PeerId>> lately_by;
  follow_sightings(log, {}, today, [&](const PeerId& author, const Sighting& sighting) {
    for (const Fingerprint& member : sighting.listed) unseen.erase(member);
    if (sighting.time > today + kHour || sighting.time + kSightingLasts / 2 < today) return;
    for (const Fingerprint& member : sighting.listed) {
      if (unreported_.contains(member)) lately_by[member].insert(author);
    }
  });
  const bool reports_all = is_reporter(log, mesh, unseen, today);
  std::vector<Sighting> sightings;
  std::erase_if(unreported_, [&](const auto& each) {
    const auto& [member, own_guest] = each;
    const std::set<PeerId>& by = lately_by[member];
    if (by.size() < kReporters && !by.contains(mesh.self().id)) {
      if (!reports_all && !own_guest) return false;
      if (sightings.empty() || sightings.back().listed.size() == RollPage::kMostListed)
        sightings.push_back({today});
      sightings.back().listed.push_back(member);
    }
    reported_.insert(member);
    return true;
  });
  return sightings;
}

void Lookout::add_to(Seen& seen, Date today) const {
  for (const auto& [member, own_guest] : unreported_) seen[member] = today;
}

}  // namespace tidemesh::meeting
