#include "meeting/guest_list.h"

#include <ranges>

#include "meeting/admission.h"
#include "mesh/guest_run.h"

namespace tidemesh::meeting {

GuestList list_guests(const Log& log, const Mesh& mesh, std::span<const Hosting* const> own,
                      const std::function<bool(const PeerId&)>& admits, const GuestList& before) {
  GuestList list;
  const auto add = [&](const Hosting& hosting) {
    const Pass& pass = hosting.pass;
    list.keys_named.insert(pass.who);
    list.runs_named.insert({pass.run, pass.host});
    // A guest can displace no node, by its key or by its run.
    if (mesh.find(pass.who) || pass.who == mesh.self().id) return;
    const auto [known, is_new] = list.latest.try_emplace(pass.who, hosting);
    if (!is_new && pass.since > known->second.pass.since) known->second = hosting;
  };
  for (const Hosting* hosting : own) add(*hosting);
  for (const Entry& entry : log.all<Hosting>()) {
    const RunTag run = entry.as<Hosting>()->pass.host;
    const std::optional<Peer> peer = mesh.find(run);
    const Member* host = run == mesh.self().run ? &mesh.self() : peer ? &mesh.member(*peer) : nullptr;
    if (host && host->id == entry.author) add(*entry.as<Hosting>());
  }

  const auto is_owned = [&](const Pass& pass) {
    return is_under(pass.host, pass.run) && mesh.is_earned(pass.host);
  };
  std::vector<const Pass*> passes;
  std::map<RunTag, size_t> hosted;
  std::set<RunTag> named;
  for (const auto& [id, hosting] : list.latest) {
    const Pass& pass = hosting.pass;
    const bool is_taken = is_owned(pass) ? mesh.is_earned(pass.run) : mesh.is_nodes_run(pass.run);
    if (hosting.stage != Hosting::Stage::here || is_taken || ++hosted[pass.host] > kMostGuestsOfOneHost)
      continue;
    passes.push_back(&pass);
    if (!named.insert(pass.run).second) list.rivalled.insert(pass.run);
    if (is_owned(pass)) list.owned.insert(pass.run);
  }
  for (const Pass* each : passes) {
    const Pass& pass = *each;
    const PeerId& id = pass.who;
    if (list.owned.contains(pass.run) && !is_owned(pass)) continue;
    list.claims.emplace(pass.run, pass.host);
    const auto [holder, is_first] = list.holders.try_emplace(pass.run, id);
    if (is_first) continue;
    list.contested.insert(pass.run);
    if (const auto had = before.holders.find(pass.run); had != before.holders.end() && had->second == id)
      holder->second = id;
  }

  for (const auto& [run, id] : list.holders) {
    const Hosting& hosting = list.latest.at(id);
    const Pass& pass = hosting.pass;
    const Member member{.id = id,
                        .run = pass.run,
                        .name = pass.name,
                        .camera = hosting.camera,
                        .microphone = hosting.microphone,
                        .thumbnail = hosting.thumbnail,
                        .speech_frames = static_cast<uint32_t>(hosting.speech_frames),
                        .ceiling = Rate::from_kbps(static_cast<uint32_t>(hosting.ceiling_kbps.value_or(0)))};
    (admits(id) ? list.admitted : list.outside)
        .push_back({member, pass.host, 1ms * static_cast<int64_t>(hosting.extension_ms.value_or(0))});
  }
  return list;
}

bool may_depend_on(const GuestList& list, const Log& log, const Member& member) {
  return list.keys_named.contains(member.id) || list.runs_named.contains(member.run) ||
         !log.all_by<Hosting>(member.id).empty();
}

bool is_same_guest(const GuestMember& a, const GuestMember& b) {
  const auto fields = [](const GuestMember& m) {
    return std::tie(m.id, m.run, m.host, m.name, m.camera, m.microphone, m.thumbnail, m.speech_frames,
                    m.ceiling, m.extension);
  };
  return fields(a) == fields(b);
}

}  // namespace tidemesh::meeting
