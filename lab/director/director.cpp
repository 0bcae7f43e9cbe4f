#include "director/director.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tidemesh::lab {
namespace {

constexpr uint64_t kInviterDraws = 0x696e76;
constexpr uint64_t kAudienceDraws = 0x617564;
constexpr uint64_t kEventDraws = 0x657674;
// Somebody who has only just started is not yet in a position to invite others.
constexpr Duration kSettlesIn = 3s;

Disk disk_after(const Action& action) {
  const auto* crash = get_if<Crash>(&action);
  return crash ? crash->disk : get<Leave>(action).disk;
}

std::vector<PeerIndex> with_their_sites(const std::vector<PeerIndex>& peers, const Cast& cast) {
  std::set<PeerIndex> all;
  for (const PeerIndex peer : peers) std::ranges::copy(cast.on_line_of(peer), std::inserter(all, all.end()));
  return {all.begin(), all.end()};
}

}  // namespace

Director::Director(const Scenario& scenario, const Cast& cast)
    : scenario_(scenario),
      cast_(cast),
      random_(scenario.seed ^ kInviterDraws),
      audience_(cast, scramble(scenario.seed ^ kAudienceDraws)),
      conditions_(cast),
      peers_(cast.peers.size()) {
  for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) {
    const PeerSpec& spec = cast.peers[peer];
    agenda_.insert({spec.start, Step::arrive, peer});
    if (spec.watch && spec.rewatch > 0s) agenda_.insert({spec.start + spec.rewatch, Step::rewatch, peer});
  }
  for (const Camera& camera : cast.cameras) {
    agenda_.insert({camera.start, Step::camera, camera.peer});
    agenda_.insert({camera.stop, Step::camera, camera.peer});
  }
  if (scenario.spotlight_every > 0s) agenda_.insert({scenario.spotlight_every, Step::spotlight});
  for (size_t event = 0; event < scenario.events.size(); ++event) {
    agenda_.insert({scenario.events[event].at, Step::event, event});
  }
}

Duration Director::next_at() const {
  const bool more = !agenda_.empty() && agenda_.begin()->at < scenario_.duration;
  return more ? agenda_.begin()->at : Duration::max();
}

std::vector<Cue> Director::advance(const RecentBytes& recent_bytes) {
  now_ = next_at();
  while (!agenda_.empty() && agenda_.begin()->at == now_)
    take(agenda_.extract(agenda_.begin()).value(), recent_bytes);
  audience_.settle(cues_);
  return std::exchange(cues_, {});
}

void Director::take(const Entry& entry, const RecentBytes& recent_bytes) {
  const auto peer = static_cast<PeerIndex>(entry.subject);
  switch (entry.step) {
    case Step::undo:
      return undo(entry.subject);
    case Step::arrive:
      return arrive(peer);
    case Step::event:
      return fire(entry.subject, recent_bytes);
    case Step::camera:
      return update_camera(peer);
    case Step::rewatch:
      agenda_.insert({now_ + cast_.peers[peer].rewatch, Step::rewatch, peer});
      return audience_.rewatch(peer);
    case Step::spotlight:
      agenda_.insert({now_ + scenario_.spotlight_every, Step::spotlight});
      return audience_.move_spotlight();
  }
}

void Director::arrive(PeerIndex peer) {
  const PeerSpec& spec = cast_.peers[peer];
  const auto& group = scenario_.groups[spec.group];
  const bool late = !spec.door && group.start_s.high > 0 && !group.first_invitation;
  const cue::Entry entry = late ? cue::Entry::fresh_invitation : cue::Entry::first_invitation;
  start(peer, peer == cast_.doors.front() ? cue::Entry::founds : entry, Disk::empty);
}

void Director::fire(size_t event, const RecentBytes& recent_bytes) {
  const ScenarioEvent& what = scenario_.events[event];
  Random random{scramble(scenario_.seed ^ kEventDraws) + event};
  const Fault fault = aim(what, random, recent_bytes);
  if (fault.who.empty()) return;

  const size_t number = faults_.size();
  faults_.push_back(fault);
  actions_.push_back(&what.action);
  if (what.lasts) agenda_.insert({now_ + *what.lasts, Step::undo, number});

  switch (fault.kind) {
    case FaultKind::crash:
      for (const PeerIndex peer : fault.who) stop(peer, cue::Kill{});
      return;
    case FaultKind::leave:
      for (const PeerIndex peer : fault.who) stop(peer, cue::Quit{});
      return;
    case FaultKind::cheat:
      for (const PeerIndex peer : fault.who) stop(peer, cue::TurnCheat{get<TurnCheat>(what.action).how});
      return;
    case FaultKind::pause:
      for (const PeerIndex peer : fault.who) set_frozen(peer, true);
      return;
    default:
      return conditions_.impose(number, fault, what.action, random, cues_);
  }
}

Fault Director::aim(const ScenarioEvent& event, Random& random, const RecentBytes& recent_bytes) const {
  std::vector<PeerIndex> up = peers_up();
  if (holds_alternative<Bulk>(event.action) && now_ == 0s) {
    up.resize(peers_.size());
    std::iota(up.begin(), up.end(), 0);
  }
  Fault fault{static_cast<FaultKind>(event.action.index()),
              {now_},
              select_peers(event.who, cast_, up, random, recent_bytes)};
  if (hits_whole_line(fault.kind)) fault.who = with_their_sites(fault.who, cast_);
  const auto* cut = get_if<Cut>(&event.action);
  if (!cut) return fault;

  fault.one_way = cut->one_way;
  const auto is_hit = [&](PeerIndex peer) { return std::ranges::binary_search(fault.who, peer); };
  if (cut->from) {
    std::erase_if(up, is_hit);
    fault.from = select_peers(*cut->from, cast_, up, random, recent_bytes);
    return fault;
  }
  // "Everyone else" takes in those who start later, or they would bridge the cut.
  for (PeerIndex peer = 0; peer < peers_.size(); ++peer) {
    if (!is_hit(peer)) fault.from.push_back(peer);
  }
  return fault;
}

void Director::undo(size_t number) {
  Fault& fault = faults_[number];
  fault.span.to = now_;
  switch (fault.kind) {
    case FaultKind::crash:
    case FaultKind::leave: {
      const Disk disk = disk_after(*actions_[number]);
      const cue::Entry entry = disk == Disk::keep ? cue::Entry::from_disk : cue::Entry::fresh_invitation;
      for (const PeerIndex peer : fault.who) start(peer, entry, disk);
      return;
    }
    case FaultKind::pause:
      for (const PeerIndex peer : fault.who) set_frozen(peer, false);
      return;
    default:
      return conditions_.lift(number, fault, cues_);
  }
}

void Director::start(PeerIndex peer, cue::Entry entry, Disk disk) {
  cue::Start start{.entry = entry, .disk = disk, .cap = conditions_.told_cap(peer)};
  if (entry == cue::Entry::fresh_invitation) {
    const auto inviter = choose_inviter(peer);
    start.inviter = inviter.value_or(0);
    if (!inviter) start.entry = cue::Entry::first_invitation;
  }
  cues_.push_back({peer, start});
  peers_[peer] = {.running = true, .started = now_};
  audience_.set_present(peer, true);
  update_camera(peer);
}

void Director::stop(PeerIndex peer, Cue::What how) {
  cues_.push_back({peer, std::move(how)});
  if (peers_[peer].filming) audience_.set_camera(peer, false);
  audience_.set_present(peer, false);
  peers_[peer] = {};
}

void Director::set_frozen(PeerIndex peer, bool frozen) {
  peers_[peer].frozen = frozen;
  cues_.push_back(frozen ? Cue{peer, cue::Freeze{}} : Cue{peer, cue::Thaw{}});
}

void Director::update_camera(PeerIndex peer) {
  const std::optional<CameraIndex> index = cast_.peers[peer].camera;
  if (!index) return;
  const Camera& camera = cast_.cameras[*index];
  const bool on = peers_[peer].running && camera.start <= now_ && now_ < camera.stop;
  if (std::exchange(peers_[peer].filming, on) == on) return;
  cues_.push_back(on ? Cue{peer, cue::CameraOn{}} : Cue{peer, cue::CameraOff{}});
  audience_.set_camera(peer, on);
}

std::optional<PeerIndex> Director::choose_inviter(PeerIndex newcomer) {
  std::vector<PeerIndex> able = peers_up();
  std::erase_if(
      able, [&](PeerIndex peer) { return cast_.peers[peer].guest || conditions_.is_cut(peer, newcomer); });
  if (able.empty()) return std::nullopt;
  const PeerIndex oldest = std::ranges::min(able, {}, [&](PeerIndex peer) { return peers_[peer].started; });
  std::erase_if(able, [&](PeerIndex peer) { return now_ - peers_[peer].started < kSettlesIn; });
  return able.empty() ? oldest : able[random_.below(able.size())];
}

std::vector<PeerIndex> Director::peers_up() const {
  std::vector<PeerIndex> up;
  for (PeerIndex peer = 0; peer < peers_.size(); ++peer) {
    if (peers_[peer].running && !peers_[peer].frozen) up.push_back(peer);
  }
  return up;
}

}  // namespace tidemesh::lab
