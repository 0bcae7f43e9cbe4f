#include "base/algorithms.h"
#include "node/parts.h"

namespace tidemesh {
namespace {

constexpr FrameNumber kLongestLayerCycle = 1 << (kAllLayers - 1);

}  // namespace

// Passes on whatever one part has left for another.
void Node::Parts::settle(Instant now) {
  play_delivered(now);
  rates->end_size_changes(now);
  follow_members(now);
  follow_orders(now);
  rates->take_delay_samples();
}

void Node::Parts::play_delivered(Instant now) {
  for (DeliveredFrame& each : delivered) {
    const Member* source = mesh.participant(run_of(each.stream));
    if (!source || source->id != each.signer) continue;
    if (rates->on_delivered(each)) request_key_frame(now, each.stream);
    keys->expect(now, each);
    if (track_of(each.stream) == Track::speech) note_speech(now, source->run);
    guests->forward(now, source->id, each.stream, each.number, each.frame, each.clock);
    const bool from_guest = mesh.guest(run_of(each.stream));
    const bool maybe_unwatched = from_guest || !guests->wanted().empty();
    if (maybe_unwatched && !rates->takes(each.stream)) continue;
    if (watch_list.note_played(now, each.stream) && !from_guest) mesh.vouch_for(each.source);
    if (rates->layers(each.stream) < kAllLayers) skip_top_layers(now, each);
    const Instant sent_at = each.frame.sent_at + each.clock.offset;
    if (track_of(each.stream) == Track::speech)
      unheard_speech.note_frame(*source, each.number, sent_at, each.frame.since_previous);
    if (keys->decrypt_or_keep(now, play_by(each), each)) play(now, each);
  }
  delivered.clear();
  for (DeliveredFrame& each : keys->take_decrypted()) {
    const Member* source = mesh.participant(run_of(each.stream));
    if (source && source->id == each.signer && rates->takes(each.stream)) play(now, each);
  }
}

void Node::Parts::note_speech(Instant now, RunTag speaker) {
  speakers.note_frame(now, speaker);
  if (mesh.origin_of(speaker) == mesh.self().run) voices.note_frame(now, speaker);
}

Speakers::Role Node::Parts::role_of(const Member& member) const {
  if (!meeting.may_send(member, Track::speech)) return Speakers::Role::muted;
  return meeting.log().is_chair(member.id) ? Speakers::Role::chair : Speakers::Role::speaker;
}

bool Node::Parts::is_played_here(AudienceId audience, Track track) const {
  return meeting.placement().hears(mesh.self().id, audience) ||
         (track == Track::speech && contains(callers_rooms, audience));
}

bool Node::Parts::is_meant_for_here(const Member& source, Track track) const {
  const audience::Placement& placement = meeting.placement();
  return placement.is_plain() || is_played_here(placement.audience_of(source.id), track);
}

void Node::Parts::follow_audiences(Instant now) {
  const bool has_audiences = !meeting.placement().is_plain();
  if (!std::exchange(had_audiences, has_audiences) && !has_audiences) return;
  callers_rooms = guests->rooms_of_local_guests();
  for (const StreamId stream : watch_list.streams()) {
    const Member* source = mesh.participant(run_of(stream));
    if (source == nullptr || is_meant_for_here(*source, track_of(stream))) continue;
    playout.end_watch(now, stream);
    if (is_picture(stream)) playout.end_watch(now, other_size(stream));
  }
  unheard_speech.review_audiences(now);
}

// Most parts read it from their context. These keep it, or something that follows from it.
void Node::Parts::follow_deadline() {
  const auto* order = meeting.log().find<meeting::Deadline>();
  const Duration ordered = order != nullptr ? order->time() : config.invitation.deadline;
  if (std::exchange(deadline_in_force, ordered) == ordered) return;
  uplink.set_deadline(ordered);
  playout.set_deadline(ordered);
  delivery->follow_deadline();
  keys->follow_deadline();
  guests->follow_deadline();
  video_keys = thumbnail_keys = KeyFrameLimiter{ordered};
}

void Node::Parts::follow_speakers(Instant now) {
  while (const std::optional<SpeechLevels> levels = mesh.poll_levels()) speakers.handle(now, *levels);
  if (!speakers.refresh(now)) return;
  watch_list.invalidate();
  guests->invalidate();
}

Instant Node::Parts::play_by(const DeliveredFrame& each) const {
  return each.frame.sent_at + each.clock.lowest() + usable(deadline());
}

void Node::Parts::play(Instant now, DeliveredFrame& each) {
  if (!is_played_here(each.frame.audience, track_of(each.stream))) return;
  const Instant sent_at = each.frame.sent_at + each.clock.offset;
  playout.offer(now,
                {each.signer, each.stream, each.number, each.frame.info, sent_at, play_by(each),
                 std::move(each.frame.data), each.frame.audience},
                each.frame.since_previous);
}

// What lies between a frame and its reference is of a higher layer, and so is not worth waiting for.
void Node::Parts::skip_top_layers(Instant now, const DeliveredFrame& frame) {
  const FrameInfo& info = frame.frame.info;
  const FrameNumber gap =
      std::min<FrameNumber>(info.refers_back > 0 ? info.refers_back : kLongestLayerCycle, kLongestLayerCycle);
  for (FrameNumber back = 1; back < gap && back <= frame.number; ++back) {
    playout.skip(now, frame.stream, frame.number - back);
  }
}

void Node::Parts::follow_members(Instant now) {
  while (const std::optional<MeshEvent> event = mesh.poll_event()) {
    meeting.handle(now, *event);
    speakers.handle(*event);
    watch_list.handle(*event);
    unheard_speech.handle(now, *event);
    if (coverage) coverage->handle(now, *event);
    guests->handle(*event);
    if (event->kind == MeshEvent::Kind::gone) {
      delivery->handle_gone(event->peer);
      keys->handle_gone(event->peer);
      overseer->handle_gone(event->peer);
      files.forget(event->peer);
      uplink.forget(event->peer);
    }
    members_changed = true;
  }
  if (meeting.take_change()) {
    follow_deadline();
    follow_audiences(now);
    speakers.invalidate();
    watch_list.invalidate();
    unheard_speech.review_guests(now, meeting.guests());
    if (coverage) coverage->review_guests(now, meeting.guests());
    guests->invalidate();
    for (const Track which : kTracks) follow_track(now, which);
    members_changed = true;
  }
  const uint64_t quiet_changes = meeting.roster().quiet_changes();
  members_changed |= std::exchange(quiet_changes_told, quiet_changes) != quiet_changes;
  follow_speakers(now);
  if (guests->refresh(now)) rates->set_wanted_by_guests(now, guests->wanted());
  if (const auto dropped = watch_list.refresh()) {
    rates->set_wanted(now, watch_list.streams(), watch_list.takes_thumbnails());
    for (const StreamId stream : *dropped) {
      if (!rates->takes(stream)) playout.stop(stream);
      key_frame_allowance.forget(stream);
    }
  }
}

void Node::Parts::request_key_frame(Instant now, StreamId stream) {
  if (key_frame_allowance.may_ask(now, stream)) delivery->request_key_frame(now, stream);
}

void Node::watch(Instant now, Watch watch) {
  parts_->watch_list.set(std::move(watch));
  parts_->settle(now);
}

void Node::request_key_frame(Instant now, const PeerId& source) {
  Parts& p = *parts_;
  const Member* member = p.mesh.participant(source);
  if (member && member != &p.mesh.self()) p.request_key_frame(now, p.rates->picture_of(member->run));
}

}  // namespace tidemesh
