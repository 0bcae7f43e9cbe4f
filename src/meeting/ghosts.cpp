#include "meeting/ghosts.h"

#include "meeting/attendance.h"
#include "meeting/stamps.h"

namespace tidemesh::meeting {
namespace {

// To catch up, write it, and have it pushed. The guess is corrected for those who take longer.
constexpr Duration kVisitComesWithin = 3s;
// By then the mesh has given up any ghost.
constexpr Duration kWatchedFor = 3min;

// How long after the roll a page may be signed again, if it has been that many times already.
constexpr Duration due_after(Stamp corrections) {
  return static_cast<int>(corrections * corrections) * 200ms;
}
static_assert(due_after(kRoomForCorrections - 1) > kWatchedFor);

bool is_listed_in(const std::vector<Body>& pages, const Key& meeting, const PeerId& id) {
  return std::ranges::any_of(pages, [&](const Body& page) {
    const RollPage* roll = roll_of(page);
    return roll && RollPage::page_of(fingerprint_of(id), roll->pages) == roll->page &&
           roll->lists(meeting, fingerprint_of(id));
  });
}

}  // namespace

const Entry* Ghosts::visit_of(const PeerId& id, RunTag run) const {
  return log_.find({kTopic<Visit>, id, static_cast<uint32_t>(run)});
}

std::vector<Ghosts::Doubt> Ghosts::doubts(Situation at, const Action& action, Instant in_step_at) const {
  if (!has_roll(action)) return {};
  std::map<std::pair<PeerId, RunTag>, Attendee> visits;
  for (const Attendee& each : attendance(log_, {}, at.today)) visits[{each.id, each.run}] = each;
  std::vector<Doubt> doubts;
  for (const Member* member : at.present) {
    const std::optional<Instant> since = witness_.merely_listed_since(mesh_.origin_of(member->run));
    if (!since) continue;
    const auto visit = visits.find({member->id, member->run});
    const bool has_visit = visit != visits.end();
    const bool goes_on = has_visit && visit->second.left == 0;
    if (has_visit && action.verb != Action::Verb::door) continue;
    if (goes_on && visit->second.arrived + kLongestMeeting >= at.today) continue;
    doubts.push_back({member->id, member->run, has_visit ? visit_of(member->id, member->run)->id : 0,
                      goes_on || in_step_at < *since + kVisitComesWithin});
    at.ghosts.insert(member->id);
  }
  if (doubts.empty()) return {};
  if (const Result<std::vector<Body>> without = draft_orders(at, action))
    std::erase_if(doubts, [&](const Doubt& each) { return is_listed_in(*without, log_.key(), each.id); });
  return doubts;
}

void Ghosts::watch(Instant now, const Entry& page, std::vector<Doubt> doubts) {
  if (page.as<Door>() || page.as<NewLink>())
    watched_[page.body.index()] = {std::move(doubts), {}, roll_of(page.body)->pages, page.stamp, now};
}

// Nothing while that is not known yet. Only a run that is alive, and has been admitted, writes its visit.
std::optional<bool> Ghosts::is_real(const Doubt& doubt) const {
  if (const Entry* visit = visit_of(doubt.id, doubt.run); visit && visit->id != doubt.visit) return true;
  if (!doubt.on_roll) return std::nullopt;
  // It may have been restarted.
  const Member* member = mesh_.participant(doubt.id);
  if (!member) return false;
  return witness_.merely_listed_since(mesh_.origin_of(member->run)) ? std::nullopt : std::optional{true};
}

std::vector<Entry> Ghosts::take_corrections(Instant now) {
  std::erase_if(watched_, [&](const auto& each) {
    return each.second.doubts.empty() || now > each.second.since + kWatchedFor;
  });
  std::vector<Entry> corrections;
  for (auto& [topic, watched] : watched_) {
    std::map<uint64_t, std::vector<Doubt>> wrong;  // by page
    std::erase_if(watched.doubts, [&](const Doubt& doubt) {
      const uint64_t number = RollPage::page_of(fingerprint_of(doubt.id), watched.pages);
      const auto last = watched.corrected.find(number);
      if (last != watched.corrected.end() && now < watched.since + due_after(last->second - watched.stamp))
        return false;
      const std::optional<bool> real = is_real(doubt);
      if (real && *real != doubt.on_roll) wrong[number].push_back(doubt);
      return real.has_value();
    });
    for (const auto& [number, doubts] : wrong) {
      Stamp& stamp = watched.corrected.try_emplace(number, watched.stamp).first->second;
      const Entry* page = log_.find({topic, {}, watched.pages + number});
      const bool is_overruled =
          std::ranges::any_of(log_.between({topic}, {topic + 1}), [&](const Entry& other) {
            return other.stamp >= watched.stamp && other.author != mesh_.self().id;
          });
      if (!page || page->stamp != stamp || is_overruled) continue;
      Entry& correction = corrections.emplace_back(Entry{page->author, ++stamp, page->body});
      std::vector<Fingerprint>& listed = roll_of(correction.body)->listed;
      for (const Doubt& doubt : doubts) {
        const Fingerprint name = veil_of(log_.key(), fingerprint_of(doubt.id));
        std::erase(listed, name);
        if (!doubt.on_roll && listed.size() < RollPage::kMostListed) listed.push_back(name);
      }
    }
  }
  return corrections;
}

}  // namespace tidemesh::meeting
