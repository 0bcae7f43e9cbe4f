#include "meeting/roster.h"

#include <ranges>

namespace tidemesh::meeting {

void remove_repeats(Present& people) {
  std::ranges::sort(people, {}, &Member::id);
  people.erase(std::ranges::unique(people, {}, &Member::id).begin(), people.end());
}

// Another run of that key may have taken its place.
void Roster::handle(const MeshEvent& event) {
  if (!mesh_.is_suspected(event.peer)) std::erase(missed_claimants_, mesh_.member(event.peer).id);
  const PeerId& id = mesh_.member(event.peer).id;
  const std::optional<Peer> peer = mesh_.find(id);
  joined_.erase(id);
  sending_.erase(id);
  if (!peer || mesh_.member(*peer).relays_only) return;
  joined_.insert(id);
  if (mesh_.member(*peer).camera || mesh_.member(*peer).microphone) sending_.insert(id);
}

void Roster::follow_guests() {
  sending_guests_.clear();
  for (const Member& guest : mesh_.guests()) {
    if (guest.camera || guest.microphone) sending_guests_.push_back(guest.run);
  }
}

const Member* Roster::find_on_the_mesh(const PeerId& id) const {
  if (id == mesh_.self().id) return is_joined_ ? &mesh_.self() : nullptr;
  if (const std::optional<Peer> peer = mesh_.find(id))
    return mesh_.member(*peer).relays_only ? nullptr : &mesh_.member(*peer);
  const auto guest = known_.latest.find(id);
  return guest == known_.latest.end() ? nullptr : mesh_.guest(guest->second.pass.run, id);
}

const Member* Roster::find(const PeerId& id) const {
  const Member* person = find_on_the_mesh(id);
  return person ? person : quiet_.find(id);
}

Present Roster::senders() const {
  Present people;
  if (is_joined_ && (mesh_.self().camera || mesh_.self().microphone)) people.push_back(&mesh_.self());
  for (const PeerId& id : sending_) people.push_back(find_on_the_mesh(id));
  for (const RunTag run : sending_guests_) people.push_back(mesh_.guest(run));
  std::erase(people, nullptr);
  return people;
}

Present Roster::signallers(Signal::Kind kind) const {
  Present people;
  for (const Entry* signal : log_.raised(kind) | std::views::values) {
    const Member* person = mesh_.participant(signal->as<Signal>()->run);
    if (person && person == find_on_the_mesh(signal->author)) people.push_back(person);
  }
  return people;
}

std::vector<PeerId> Roster::recorders() const {
  std::vector<PeerId> ids = signalling(log_, signallers(Signal::Kind::recording), Signal::Kind::recording);
  if (ids.empty() && reported_recorder_) ids.push_back(*reported_recorder_);
  return ids;
}

std::vector<PeerId> Roster::streamers() const {
  return signalling(log_, signallers(Signal::Kind::streaming), Signal::Kind::streaming);
}

Present Roster::camera_claimants() const {
  Present people = signallers(Signal::Kind::camera);
  std::ranges::copy_if(senders(), std::back_inserter(people), &Member::camera);
  remove_repeats(people);
  return people;
}

bool Roster::follow_silence(Instant now) {
  constexpr Duration kRefutedWithin = 5s;
  std::map<RunTag, Instant> before = std::exchange(suspected_since_, {});
  std::vector<PeerId> missed;
  for (const Member* member : camera_claimants()) {
    const std::optional<Peer> peer = mesh_.find(member->id);
    if (!peer || !mesh_.is_suspected(*peer)) continue;
    const Instant since = suspected_since_[member->run] = before.try_emplace(member->run, now).first->second;
    if (now - since >= kRefutedWithin) missed.push_back(member->id);
  }
  return std::exchange(missed_claimants_, missed) != missed;
}

Present Roster::sample(size_t count) const {
  Present people;
  const auto add_first = [&](const auto& ids) {
    const size_t enough = people.size() + count;
    for (auto id = ids.begin(); id != ids.end() && people.size() < enough; ++id) {
      if (const Member* person = find(*id)) people.push_back(person);
    }
  };
  add_first(std::array{mesh_.self().id});
  add_first(joined_);
  add_first(known_.latest | std::views::keys);
  add_first(quiet_.ids());
  remove_repeats(people);
  people.resize(std::min(people.size(), count));
  return people;
}

Present Roster::on_the_mesh() const {
  Present people;
  if (is_joined_) people.push_back(&mesh_.self());
  for (const Peer peer : mesh_.members()) {
    if (!mesh_.member(peer).relays_only) people.push_back(&mesh_.member(peer));
  }
  for (const Member& guest : mesh_.guests()) people.push_back(&guest);
  return people;
}

Present Roster::everybody() const {
  Present people = on_the_mesh();
  for (const Member& guest : quiet_.listed()) people.push_back(&guest);
  return people;
}

Present Roster::relays() const {
  Present nodes;
  for (const Peer peer : mesh_.members()) {
    if (mesh_.member(peer).relays_only) nodes.push_back(&mesh_.member(peer));
  }
  return nodes;
}

Present Roster::outside() const {
  Present people;
  for (const Peer peer : mesh_.outsiders()) {
    if (!mesh_.member(peer).relays_only) people.push_back(&mesh_.member(peer));
  }
  for (const Member& guest : known_.outside) people.push_back(&guest);
  for (const Entry* knock : log_.raised(Signal::Kind::knocking) | std::views::values) {
    const Member* node = mesh_.participant(knock->as<Signal>()->run);
    if (node && node->id == knock->author && node->relays_only) people.push_back(node);
  }
  return people;
}

}  // namespace tidemesh::meeting
