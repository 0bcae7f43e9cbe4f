#include "node/parts.h"

namespace tidemesh {

void Node::Parts::follow_orders(Instant now) {
  keys->follow_orders(now, meeting.serves_guests() && std::ranges::any_of(tracks, &OwnTrack::sent));
}

bool Node::Parts::wants_key_frame(Instant now, Track picture) {
  if (delivery->poll_key_request(picture)) key_frames(picture).request();
  return key_frames(picture).poll(now);
}

// A track is sent while its user has it on and the meeting allows it. Viewers drop it as soon as they hear
// that it is off, so that news waits for its last frames.
void Node::Parts::follow_track(Instant now, Track which) {
  OwnTrack& own = track(which);
  const bool sent = own.on && meeting.may_send(mesh.self(), which);
  if (std::exchange(own.sent, sent) == sent) return;
  if (which == Track::speech) speech_frames = own.next_number();
  if (which == Track::speech && !sent) end_tallies(now);
  announce_at = sent ? now : now + deadline();
  members_changed = true;
  announce_tracks(now);
  if (which == Track::thumbnail) rates->set_thumbnail(sent ? thumbnail_rate : Rate{});
  if (which != Track::video) return;
  rates->set_camera(now, sent ? camera_range : std::nullopt);
  if (own.on && !sent) events.emplace_back(TargetRate{});
}

void Node::Parts::announce_tracks(Instant now) {
  if (now < announce_at) return;
  announce_at = kNever;
  if (track(Track::video).sent && camera_range) mesh.set_ceiling(camera_range->max);
  mesh.set_tracks(now, track(Track::video).sent, track(Track::speech).sent, thumbnail_rate > Rate{},
                  speech_frames);
  speakers.invalidate();
  guests->invalidate();
}

void Node::set_camera(Instant now, std::optional<RateRange> range) {
  Parts& p = *parts_;
  OwnTrack& camera = p.track(Track::video);
  const bool was_sent = camera.sent;
  camera.on = range.has_value();
  p.camera_range = range;
  p.meeting.set_signal(now, meeting::Signal::Kind::camera, camera.on);
  p.follow_track(now, Track::video);
  if (was_sent && camera.sent) {
    p.rates->set_camera(now, range);
    p.mesh.set_ceiling(range->max);
  }
  if (camera.on && !camera.sent) p.events.emplace_back(TargetRate{});
  set_thumbnail(now, p.thumbnail_rate);
}

void Node::set_thumbnail(Instant now, Rate rate) {
  Parts& p = *parts_;
  OwnTrack& thumbnail = p.track(Track::thumbnail);
  p.thumbnail_rate = rate;
  thumbnail.on = rate > Rate{} && p.track(Track::video).on;
  p.follow_track(now, Track::thumbnail);
  if (thumbnail.sent) p.rates->set_thumbnail(rate);
}

bool Node::is_video_watched() const {
  const Parts& p = *parts_;
  return p.delivery->rate_limit().is_watched || contains(p.guests->wanted(), own_stream(Track::video));
}

void Node::set_microphone(Instant now, bool on) {
  parts_->track(Track::speech).on = on;
  parts_->follow_track(now, Track::speech);
  if (!on) parts_->tallied_at = kNever;
}

void Node::set_speech_level(Instant now, AudioLevel level) {
  parts_->voices.set_level(now, parts_->mesh.self().run, level);
}

bool Node::skip_speech(uint32_t frames) {
  OwnTrack& speech = parts_->track(Track::speech);
  if (!speech.sent || parts_->voices.is_held(parts_->mesh.self().run)) return false;
  speech.skip(frames);
  return true;
}

Result<FrameNumber> Node::publish(Instant now, Instant handed_at, Track track, const FrameInfo& info,
                                  ByteView data) {
  Parts& p = *parts_;
  Result<OwnTrack::Numbered> accepted = p.track(track).accept(std::min(handed_at, now), info, data);
  if (!accepted) return tl::unexpected{accepted.error()};
  // A refused frame keeps its number, so that those after it still name their references rightly. But speech
  // under a mute does not, so that what a listener misses is what the meeting was meant to hear.
  if (!p.track(track).sent) {
    if (track == Track::speech) p.track(track).take_back_number();
    return p.meeting.why_silenced(track);
  }
  if (track == Track::speech) {
    p.voices.note_frame(now, p.mesh.self().run);
    if (p.voices.is_held(p.mesh.self().run)) {
      p.track(track).take_back_number();
      return fail("many microphones are on, and {} others are louder", OwnVoices::kMostHeard);
    }
  }
  p.meeting.notice_absence(now);
  if (const Result<> allowed = p.meeting.check(now, meeting::Deed::take_part); !allowed)
    return tl::unexpected{allowed.error()};
  if (!p.rates->admit(now, track, data.size())) {
    return fail("frames are coming much faster than the target allows");
  }
  if (track != Track::speech && info.key) p.key_frames(track).key_frame_sent();
  p.follow_orders(now);
  if (!p.keys->encrypt(now, track, accepted->number, accepted->frame))
    return fail("this node has no key for your room yet");
  p.delivery->publish(now, own_stream(track), accepted->number, accepted->frame);
  p.guests->forward(now, id(), own_stream(track), accepted->number, accepted->frame, {});
  return accepted->number;
}

}  // namespace tidemesh
