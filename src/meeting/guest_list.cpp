#include "meeting/guest_list.h"

#include "meeting/admission.h"

namespace tidemesh::meeting {

GuestList list_guests(const Log& log, const Mesh& mesh, Date today) {
  const auto node_of = [&](const auto& key) -> const Member* {
    const std::optional<Peer> peer = mesh.find(key);
    return peer ? &mesh.member(*peer) : nullptr;
  };
  GuestList list;
  for (const Entry& entry : log.all<Hosting>()) {
    const Hosting& hosting = *entry.as<Hosting>();
    const Pass& pass = hosting.pass;
    const Member* host = pass.host == mesh.self().run ? &mesh.self() : node_of(pass.host);
    if (!host || host->id != entry.author) continue;
    // A guest can displace no node.
    if (node_of(pass.run) || node_of(pass.who) || pass.run == mesh.self().run || pass.who == mesh.self().id)
      continue;
    const auto [known, is_new] = list.latest.try_emplace(pass.who, hosting);
    if (!is_new && pass.since > known->second.pass.since) known->second = hosting;
  }

  std::map<RunTag, size_t> hosted;
  for (const auto& [id, hosting] : list.latest) {
    const Pass& pass = hosting.pass;
    if (hosting.stage != Hosting::Stage::here || ++hosted[pass.host] > kMostGuestsOfOneHost) continue;
    const Member member{.id = id,
                        .run = pass.run,
                        .name = pass.name,
                        .camera = hosting.camera,
                        .microphone = hosting.microphone,
                        .thumbnail = hosting.thumbnail};
    (standing_of(log, id, today) == Standing::admitted ? list.admitted : list.outside)
        .push_back({member, pass.host});
  }
  std::ranges::stable_sort(list.admitted, {}, &Member::run);
  const auto repeats = std::ranges::unique(list.admitted, {}, &Member::run);
  list.admitted.erase(repeats.begin(), repeats.end());
  return list;
}

bool is_same_guest(const GuestMember& a, const GuestMember& b) {
  const auto fields = [](const GuestMember& m) {
    return std::tie(m.id, m.run, m.host, m.name, m.camera, m.microphone, m.thumbnail);
  };
  return fields(a) == fields(b);
}

}  // namespace tidemesh::meeting
