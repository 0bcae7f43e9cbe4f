#include "base/algorithms.h"
#include "node/parts.h"

namespace tidemesh {
namespace {

constexpr Duration kPlayingWithin = 1s;

}  // namespace

StreamState Node::Parts::state_of(Instant now, StreamId stream) const {
  const uint8_t layers = rates->layers(stream);
  if (layers == 0) return StreamState::shed;
  const bool playing = now - playout.tally(stream).played_at < kPlayingWithin;
  const StreamState state = playing ? StreamState::playing : delivery->diagnose(now, stream);
  // One that is coming back after being shed was never out of reach.
  const bool well = state == StreamState::playing || state == StreamState::connecting;
  return well && layers < kAllLayers ? StreamState::thinned : state;
}

std::vector<StreamStatus> Node::Parts::stream_statuses(Instant now) const {
  std::vector<StreamStatus> streams;
  const auto add = [&](StreamId stream) {
    const Member* source = mesh.participant(run_of(stream));
    if (!source) return;
    const Playout::Tally tally = playout.tally(stream);
    streams.push_back(
        {source->id, track_of(stream), state_of(now, stream), tally.delay, tally.played, tally.missed});
    StreamStatus& added = streams.back();
    delivery->explain_deadline(now, stream, added);
    if (const std::optional<FrameSpan> due = delivery->speech_due(now, stream))
      added.frames_overdue = unheard_speech.overdue(source->run, *due);
    added.frames_missed += added.frames_overdue;
  };
  for (const StreamId stream : watch_list.streams()) {
    add(stream);
    if (is_picture(stream) && rates->takes(other_size(stream))) add(other_size(stream));
  }
  return streams;
}

Invitation Node::invitation(size_t doors) const {
  const Parts& p = *parts_;
  Invitation fresh = p.mesh.invitation(doors);
  fresh.ticket = p.meeting.ticket();
  // Those that it remembers from another day may not be there.
  if (std::vector<Address> own = p.config.local_addresses; p.mesh.linked().empty()) {
    // One who is merely early may not be reachable, and leaves room for those who will be.
    if (!p.config.hosts && own.size() > 1) own.resize(1);
    std::erase_if(fresh.doors, [&](const Address& door) { return contains(own, door); });
    fresh.doors.insert(fresh.doors.begin(), own.begin(), own.end());
    fresh.doors.resize(std::min(fresh.doors.size(), doors));
  }
  return fresh;
}

Invitation Node::way_back(size_t doors) const {
  const std::vector<Address> back_doors = parts_->mesh.back_doors();
  Invitation fresh = invitation(doors - std::min(back_doors.size(), doors / 2));
  for (const Address& door : back_doors) {
    if (fresh.doors.size() < doors && !contains(fresh.doors, door)) fresh.doors.push_back(door);
  }
  return fresh;
}

Status Node::status(Instant now) const {
  const Parts& p = *parts_;
  const Member& self = p.mesh.self();
  Status status{.id = self.id,
                .name = self.name,
                .joined = p.mesh.joined() || p.config.hosts,
                .reach = self.reach,
                .seen_at = p.mesh.seen_at(),
                .deadline = p.deadline(),
                .members = p.meeting.is_admitted() ? p.mesh.heads() + 1 : 1,
                .links = p.mesh.linked().size(),
                .cap = p.config.cap,
                .capacity = p.uplink.state().capacity,
                .upload = p.uplink.upload(),
                .target = p.rates->target(),
                .streams_relayed = p.delivery->streams_relayed(),
                .line = p.rates->line(now),
                .counters = p.counters};
  for (const Peer peer : p.mesh.members()) {
    if (!p.mesh.is_out_of_touch(now, peer)) continue;
    const Member& member = p.mesh.member(peer);
    status.silent.push_back({member.id, member.name, member.camera || member.microphone, member.has_guests});
  }
  constexpr size_t kMostSilentNamed = 8;
  status.out_of_touch = status.silent.size();
  std::ranges::stable_partition(status.silent, &SilentMember::was_sending);
  status.silent.resize(std::min(status.silent.size(), kMostSilentNamed));
  status.reach_unconfirmed = self.reach_unconfirmed;
  status.voices_capped = p.speakers.times_capped();
  status.links_lost = p.mesh.links_lost();
  for (const Peer peer : p.mesh.on_site()) status.site.push_back(p.mesh.member(peer).id);
  const std::optional<Peer> gateway = p.uplink.site().gateway();
  if (!status.site.empty()) status.site_gateway = gateway ? p.mesh.member(*gateway).id : self.id;
  status.streams = p.stream_statuses(now);
  for (const StreamId stream : p.watch_list.left_out()) {
    if (const Member* source = p.mesh.participant(run_of(stream)))
      status.streams.push_back({source->id, track_of(stream), StreamState::shed});
  }
  return status;
}

std::vector<MemberStatus> Node::members() const { return members(parts_->meeting.present()); }

std::vector<MemberStatus> Node::members(std::span<const Member* const> others) const {
  const Parts& p = *parts_;
  // Its own user sees a track go off at once, though the others have yet to be told.
  Member self = p.mesh.self();
  self.camera = parts_->track(Track::video).on;
  self.microphone = parts_->track(Track::speech).on;
  std::vector members{p.meeting.status_of(self)};
  for (const Member* other : others) {
    if (other == &p.mesh.self() || !p.meeting.is_admitted()) continue;
    MemberStatus& status = members.emplace_back(p.meeting.status_of(*other));
    if (!p.meeting.placement().hears(self.id, other->id)) status.camera = status.microphone = false;
  }
  return members;
}

}  // namespace tidemesh
