#include "director/conditions.h"

#include <algorithm>

namespace tidemesh::lab {

void Conditions::impose(size_t number, const Fault& fault, const Action& action, Random& random,
                        std::vector<Cue>& cues) {
  for (const PeerIndex peer : fault.who) {
    const PeerIndex first = hits_whole_line(fault.kind) ? cast_.first_on_line_of(peer) : peer;
    peers_[peer].effects[number] =
        first == peer ? draw_effect(peer, fault, action, random) : peers_[first].effects[number];
  }
  if (!fault.one_way) {
    for (const PeerIndex peer : fault.from) peers_[peer].effects[number] = {.cut_off = fault.who};
  }
  announce(fault, cues);
}

void Conditions::lift(size_t number, const Fault& fault, std::vector<Cue>& cues) {
  for (Peer& peer : peers_) peer.effects.erase(number);
  announce(fault, cues);
}

bool Conditions::is_cut(PeerIndex a, PeerIndex b) const {
  const auto loses = [&](PeerIndex from, PeerIndex to) {
    return std::ranges::any_of(peers_[from].effects, [&](const auto& each) {
      return std::ranges::binary_search(each.second.cut_off, to);
    });
  };
  return loses(a, b) || loses(b, a);
}

Conditions::Effect Conditions::draw_effect(PeerIndex peer, const Fault& fault, const Action& action,
                                           Random& random) {
  Effect effect{.cut_off = fault.from};
  if (const auto* set = get_if<SetLink>(&action)) {
    if (set->up_kbps) effect.up = Rate::from_kbps(draw(*set->up_kbps, random));
    if (set->down_kbps) effect.down = Rate::from_kbps(draw(*set->down_kbps, random));
    if (set->access_ms) effect.access = from_ms(draw(*set->access_ms, random));
    if (set->loss) effect.loss = draw(*set->loss, random);
    effect.told = set->told;
  }
  if (holds_alternative<Move>(action))
    effect.place = static_cast<Place>(1 + peers_[peer].moves++ % (kPlaces - 1));
  if (const auto* step = get_if<StepClock>(&action)) effect.clock_step = from_ms(draw(step->by_ms, random));
  if (const auto* flood = get_if<Flood>(&action)) effect.flood_per_second = draw(flood->pps, random);
  if (const auto* bulk = get_if<Bulk>(&action)) effect.bulk = *bulk;
  if (const auto* slow = get_if<Slow>(&action)) effect.host_speed = slow->speed;
  return effect;
}

void Conditions::announce(const Fault& fault, std::vector<Cue>& cues) const {
  for (const PeerIndex peer : fault.who) cues.push_back({peer, sum_up(peer, fault.kind)});
  if (fault.one_way) return;
  for (const PeerIndex peer : fault.from) cues.push_back({peer, sum_up(peer, fault.kind)});
}

Cue::What Conditions::sum_up(PeerIndex peer, FaultKind kind) const {
  cue::CutOff cut;
  cue::MoveTo move;
  cue::WallClock clock;
  cue::Flooding flooding;
  cue::HostSpeed host;
  for (const auto& [number, effect] : peers_[peer].effects) {
    cut.peers.insert(cut.peers.end(), effect.cut_off.begin(), effect.cut_off.end());
    move.place = effect.place.value_or(move.place);
    clock.stepped_by += effect.clock_step;
    flooding.per_second += effect.flood_per_second;
    host.speed = std::min(host.speed, effect.host_speed);
  }
  if (kind == FaultKind::cut) return cut;
  if (kind == FaultKind::move) return move;
  if (kind == FaultKind::step_clock) return clock;
  if (kind == FaultKind::flood) return flooding;
  if (kind == FaultKind::slow) return host;
  return link_of(peer);
}

cue::Link Conditions::link_of(PeerIndex peer) const {
  const PeerSpec& spec = cast_.peers[peer];
  LinkSpec link = spec.link;
  std::optional<Rate> cap = spec.first_cap();
  for (const auto& [number, effect] : peers_[peer].effects) {
    link.up = effect.up.value_or(link.up);
    link.down = effect.down.value_or(link.down);
    link.access = effect.access.value_or(link.access);
    link.loss = effect.loss.value_or(link.loss);
    if (effect.bulk) ++(effect.bulk->up ? link.bulk_up : link.bulk_down);
    if (effect.told && effect.up && spec.cap == Cap::line) cap = effect.up;
  }
  return {link, cap};
}

}  // namespace tidemesh::lab
