#include "overview/picture.h"

#include "base/algorithms.h"

namespace tidemesh::overview {
namespace {

using Names = std::map<ShortId, Picture::Person>;

std::string name_of(const Member& member, const meeting::Meeting& meeting) {
  const std::string* vouched = meeting.vouched_name(member.id);
  return vouched ? *vouched : member.name;
}

// One pass, which ends as soon as all are found. In a healthy call that is before it comes to the guests.
Names look_up(const Digest& whole, const Mesh& mesh, const meeting::Meeting& meeting) {
  std::vector<ShortId> wanted;
  for (const Region& region : whole.regions) {
    if (region.place.empty() && region.head != ShortId{}) wanted.push_back(region.head);
  }
  for (const Case& each : whole.cases) wanted.push_back(each.who);
  for (const Suspect& each : whole.suspects) wanted.push_back(each.source);
  sort_unique(wanted);

  Names names;
  const auto has_all_after = [&](const Member& member) {
    if (std::ranges::binary_search(wanted, short_id(member.id))) {
      names[short_id(member.id)] = {member.id, name_of(member, meeting)};
    }
    return names.size() == wanted.size();
  };
  if (!has_all_after(mesh.self()) &&
      !std::ranges::any_of(mesh.members(), [&](Peer peer) { return has_all_after(mesh.member(peer)); }) &&
      !std::ranges::any_of(mesh.guests(), has_all_after))
    std::ignore = std::ranges::any_of(meeting.quiet_guests(), has_all_after);
  return names;
}

void lessen(uint32_t& count, uint32_t by) { count -= std::min(count, by); }

// A parent stands in for a silent child, but nobody does for those who fell silent along with their parent.
std::vector<Peer> dropped_unnoticed(Instant now, const Digest& whole, const Mesh& mesh, size_t unreported) {
  std::vector<Peer> lost;
  if (unreported == 0 || mesh.linked().empty()) return lost;
  std::ranges::copy_if(mesh.members(), std::back_inserter(lost), [&](Peer peer) {
    const Member& member = mesh.member(peer);
    return !member.relays_only && mesh.is_out_of_touch(now, peer) &&
           !contains(whole.cases, short_id(member.id), &Case::who);
  });
  // Then some have lost only their link to this node.
  if (lost.size() > unreported) std::erase_if(lost, [&](Peer peer) { return !mesh.is_suspected(peer); });
  lost.resize(std::min(lost.size(), unreported));
  return lost;
}

}  // namespace

// A camera may be on only some pages. But a whole far region can find a source too far, with no fault of its.
bool is_to_blame(const Suspect& suspect, uint32_t receiving) {
  constexpr uint32_t kMany = 10;
  if (suspect.admits && suspect.viewers >= std::max(receiving / 10, 1u)) return true;
  const bool are_most = 2 * suspect.viewers >= receiving && suspect.viewers >= 2;
  return are_most || suspect.viewers >= suspect.as_too_far + std::max(kMany, receiving / 5);
}

Picture portray(Instant now, Digest whole, const Mesh& mesh, const meeting::Meeting& meeting) {
  Names names = look_up(whole, mesh, meeting);
  Picture picture{.totals = whole.totals(), .causes = whole.causes};
  const size_t heads = meeting.present().size();
  picture.unreported = heads - std::min<size_t>(heads, picture.totals.people);
  // For a moment, those whose parent has died are counted both there and at their next.
  for (const auto count : {&Totals::people, &Totals::guests, &Totals::receiving, &Totals::troubled,
                           &Totals::hear_badly, &Totals::see_badly}) {
    picture.totals.*count = std::min(picture.totals.*count, static_cast<uint32_t>(heads));
    for (Region& region : whole.regions)
      region.totals.*count = std::min(region.totals.*count, picture.totals.*count);
  }
  const size_t nodes = mesh.members().size() + 1;
  picture.unheard_nodes = nodes - std::min<size_t>(nodes, picture.totals.nodes);
  const auto lost =
      std::ranges::count_if(mesh.members(), [&](Peer peer) { return mesh.is_out_of_touch(now, peer); });
  picture.counts_too_many = picture.totals.nodes + static_cast<size_t>(lost) > nodes;
  picture.cameras = mesh.cameras() + mesh.self().camera +
                    static_cast<size_t>(std::ranges::count(mesh.guests(), true, &Member::camera));
  const auto count_of = [&](Trouble cause) -> uint32_t& {
    return picture.causes[static_cast<size_t>(cause)];
  };

  for (const Suspect& suspect : whole.suspects) {
    if (!is_to_blame(suspect, picture.totals.receiving) || !names.contains(suspect.source)) continue;
    lessen(count_of(Trouble::network), suspect.as_network);
    lessen(count_of(Trouble::too_far), suspect.as_too_far);
    count_of(Trouble::speaker) += suspect.as_network + suspect.as_too_far;
    std::erase_if(whole.cases, [&](const Case& each) { return each.suspect == suspect.source; });
    Picture::Person& speaker = picture.troubled.emplace_back(names.at(suspect.source));
    speaker.viewers = suspect.viewers;
    // What holds up all that it receives will hold up what it sends.
    const auto own = std::ranges::find(whole.cases, suspect.source, &Case::who);
    speaker.cause =
        own != whole.cases.end() && own->cause != Trouble::network ? own->cause : Trouble::speaker;
    if (own != whole.cases.end()) whole.cases.erase(own);
  }

  // They have no host that could speak for them.
  for (const auto& [id, latest] : meeting.guest_list().latest) {
    if (latest.stage != meeting::Hosting::Stage::no_room) continue;
    picture.totals += {.people = 1, .guests = 1, .troubled = 1, .hear_badly = 1, .see_badly = 1};
    ++count_of(Trouble::no_host);
    if (picture.troubled.size() < kMostCases / 2)
      picture.troubled.push_back({id, latest.pass.name, Trouble::no_host, 100, 100});
  }
  for (const Peer peer : dropped_unnoticed(now, whole, mesh, picture.unreported)) {
    --picture.unreported;
    picture.totals += {.people = 1, .troubled = 1, .hear_badly = 1, .see_badly = 1};
    ++count_of(Trouble::disconnected);
    const Member& member = mesh.member(peer);
    if (picture.troubled.size() < kMostCases / 2)
      picture.troubled.push_back({member.id, name_of(member, meeting), Trouble::disconnected, 100, 100});
  }
  for (const Case& each : whole.cases) {
    const auto named = names.find(each.who);
    if (named == names.end() || picture.troubled.size() == kMostCases) continue;
    picture.troubled.push_back(
        {named->second.id, named->second.name, each.cause, each.speech_lost, each.video_lost});
  }

  for (const Region& region : whole.regions)
    picture.areas.push_back(
        {region.place, region.place.empty() ? names[region.head].name : "", region.totals});
  std::ranges::sort(picture.areas, [](const Picture::Area& a, const Picture::Area& b) {
    return std::tie(b.totals.people, a.place, a.member) < std::tie(a.totals.people, b.place, b.member);
  });
  return picture;
}

}  // namespace tidemesh::overview
