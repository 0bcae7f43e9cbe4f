#include "sim/chaired_call.h"

namespace tidemesh::lab {

using meeting::Section;

ChairedCall::ChairedCall(const Scenario& scenario)
    : record(scenario, draw_cast(scenario).value()), peers(record.cast.peers.size()), saved_(peers.size()) {}

void ChairedCall::at(Duration time, PeerIndex peer, Deed deed) {
  peers[peer].deeds.emplace(time, std::move(deed));
}

void ChairedCall::act(Duration time, PeerIndex peer, meeting::Action action, std::optional<PeerIndex> about,
                      Duration patience) {
  at(time, peer, [=, this](Node& node, Instant reading) mutable {
    if (about) action.who = peers[*about].id.to_string();
    const meeting::Log& log = node.meeting().log();
    const Result<meeting::EntryId> message = node.meeting().act(reading, action);
    // Its writer is told to try again in a moment, and does.
    if (!message && action.verb == meeting::Action::Verb::say && patience > 0s &&
        !node.meeting().check_caught_up(reading))
      return act(time + 100ms, peer, action, std::nullopt, patience - 100ms);
    if (!message) ++peers[peer].refused;
    if (message && *message != 0) peers[peer].written.push_back(*message);
    for (const Section section : {Section::orders, Section::signals}) {
      for (const auto& [id, entry] : log.by_id(section)) {
        if (entry->author == node.id() && !peers[peer].got_at.contains(id)) peers[peer].written.push_back(id);
      }
    }
  });
}

void ChairedCall::deafen(Duration time, PeerIndex peer) {
  // No signature will check against another meeting's key.
  at(time, peer, [](Node& node, Instant) { const_cast<Key&>(node.meeting().log().key()) = {}; });
}

void ChairedCall::run() {
  options.on_turn = std::bind_front(&ChairedCall::take_turn, this);
  if (options.threads == 1) {
    options.on_frame = [this](PeerIndex viewer, const PlayFrame& frame, Duration play_by) {
      played_[{frame.source, viewer, track_of(frame.stream)}].push_back(play_by - record.scenario.deadline);
    };
  }
  simulate(record, options);
}

void ChairedCall::take_turn(Duration now, PeerIndex index, Node& node, Instant reading) {
  Peer& peer = peers[index];
  const meeting::Log& log = node.meeting().log();
  const auto look = [&] {
    for (const Section section : {Section::orders, Section::signals}) {
      if (std::exchange(peer.hashes[static_cast<size_t>(section)], log.hash(section)) == log.hash(section))
        continue;
      for (const auto& [id, entry] : log.by_id(section)) peer.got_at.try_emplace(id, now);
    }
    const meeting::Archive& archive = node.meeting().history().archive();
    for (const Section section : meeting::kHistorySections) {
      uint64_t& hash = peer.hashes[static_cast<size_t>(section)];
      if (std::exchange(hash, archive.hash(section) + archive.stubs().in(section).size()) == hash ||
          section == Section::visits)
        continue;
      peer.chat.clear();
      for (const meeting::Archive::Item& item : archive.between(section, {}, meeting::kBeyondAll)) {
        if (archive.is_withheld(item.position.second)) continue;
        peer.got_at.try_emplace(item.position.second, now);
        peer.chat.insert(item.position.second);
      }
    }
  };
  if (peer.id != node.id()) peer.id = node.id();
  look();
  for (; !peer.deeds.empty() && peer.deeds.begin()->first <= now; look())
    peer.deeds.extract(peer.deeds.begin()).mapped()(node, reading);
  if (std::exchange(peer.version, node.meeting().version()) != peer.version || on_sent)
    note_receipts(index, node.meeting());
}

void ChairedCall::note_receipts(PeerIndex index, const meeting::Meeting& meeting) {
  for (const meeting::EntryId id : peers[index].chat) {
    if (!saved_[index].contains(id) && meeting.history().archive().is_saved(id)) saved_[index].insert(id);
    if (meeting.state_of(id) != meeting::ChatState::sent || !peers[index].shown_as_sent.insert(id).second)
      continue;
    if (!on_sent) continue;
    const auto copies = std::ranges::count_if(saved_, [id](const auto& saved) { return saved.contains(id); });
    on_sent(static_cast<size_t>(copies) - saved_[index].count(id));
  }
}

std::vector<PeerIndex> ChairedCall::guests(bool with_camera) const {
  std::vector<PeerIndex> found;
  for (PeerIndex peer = 0; peer < peers.size(); ++peer) {
    const PeerSpec& spec = record.cast.peers[peer];
    if (!spec.door && spec.camera.has_value() == with_camera) found.push_back(peer);
  }
  return found;
}

size_t ChairedCall::frames(PeerIndex source, PeerIndex viewer, Track track, Duration from,
                           Duration to) const {
  const auto found = played_.find({peers[source].id, viewer, track});
  if (found == played_.end()) return 0;
  return static_cast<size_t>(
      std::ranges::count_if(found->second, [&](Duration at) { return at >= from && at < to; }));
}

}  // namespace tidemesh::lab
