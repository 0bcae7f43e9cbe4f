#include "control/fair_rate.h"
#include "guest/guests.h"

// Passing on a guest's camera and microphone.
namespace tidemesh::guest {
namespace {

using meeting::Hosting;

// Its copies are sent from its host's uplink. Members' cameras are served no better above this rate, and
// an encoder may overshoot it by a fifth.
constexpr Rate kMostForCamera = Rate::from_kbps(2500);
constexpr Rate kUsualCeiling = Rate::from_kbps(400);
constexpr Rate kPolicedCamera = Rate::from_kbps(3000 / Policer::kTolerance);

}  // namespace

void Guests::set_camera(Instant now, GuestId id, std::optional<RateRange> range) {
  Guest* guest = find_here(id);
  if (!guest) return;
  if (range) range = RateRange{std::min(range->min, kMostForCamera), std::min(range->max, kMostForCamera)};
  guest->intake.camera = range;
  if (range && guest->intake.rate) guest->intake.rate->set_range(*range, now);
  follow_tracks(now, id, *guest);
  if (range && !guest->intake.rate) tell(id, Target{});
}

void Guests::set_thumbnail(Instant now, GuestId id, Rate rate) {
  Guest* guest = find_here(id);
  if (!guest) return;
  guest->intake.thumbnail = rate;
  follow_tracks(now, id, *guest);
}

void Guests::set_microphone(Instant now, GuestId id, bool on) {
  Guest* guest = find_here(id);
  if (!guest) return;
  guest->intake.microphone = on;
  follow_tracks(now, id, *guest);
}

bool Guests::may_send(const Guest& guest, Track track) const {
  const GuestMember* member = admitted(guest);
  return member && meeting_.may_send(*member, track) &&
         (track == Track::speech ? guest.intake.is_speaking() : guest.intake.camera && !guest.awaits_lane) &&
         (track != Track::thumbnail || guest.intake.thumbnail > Rate{});
}

// The meeting is told of the tracks that the guest has on and the chairs allow.
void Guests::follow_tracks(Instant now, GuestId id, Guest& guest) {
  Intake& intake = guest.intake;
  follow_far_lane(now, guest);
  const bool camera = may_send(guest, Track::video);
  const bool microphone = may_send(guest, Track::speech);
  if (camera && !intake.rate) {
    intake.rate.emplace(*intake.camera, intake.camera->max, now);
    intake.pause = VideoPause{now};
  }
  if (!camera && intake.rate) {
    intake.rate.reset();
    if (intake.camera) tell(id, Target{});
  }
  offer_lane(id, guest);
  Hosting& told = *guest.hosting;
  // A viewer who has shed a screen learns from this that the camera fits again.
  std::optional<uint64_t> ceiling = told.ceiling_kbps;
  if (camera && (ceiling || intake.camera->max > kUsualCeiling))
    ceiling = static_cast<uint64_t>(std::ceil(intake.camera->max.kbps()));
  const std::tuple sent{camera, microphone, may_send(guest, Track::thumbnail), ceiling};
  auto announced = std::tie(told.camera, told.microphone, told.thumbnail, told.ceiling_kbps);
  if (announced == sent || !guest.afford(now)) return;
  if (told.microphone != microphone) told.speech_frames = intake.next_number(Track::speech);
  announced = sent;
  guest.announced_at = std::min(guest.announced_at, now);
  meeting_.host(now, told);
}

void Guests::steer_camera(Instant now, GuestId id, Guest& guest) {
  Intake& intake = guest.intake;
  CameraRate& rate = *intake.rate;
  const StreamId stream = stream_of(guest.run, Track::video);
  const RateLimit limit = delivery_.steer_guests_camera(stream, rate.following(), rate.range());
  if (intake.uplink.is_opening(now)) intake.symbols.forget_loss();
  rate.hold_to(intake.uplink.update(now, intake.symbols.loss(), deadline_of(guest), rate.target()));
  const Mesh& mesh = context_.mesh;
  rate.count_heads(now, mesh.heads(), mesh.cameras());
  rate.update(now, limit, context_.uplink.spare());
  if (const Rate small = intake.thumbnail; small > Rate{})
    delivery_.steer_guests_camera(other_size(stream), small, {small, small});

  const bool was_paused = intake.pause.is_on();
  intake.pause.update(now, limit.is_watched || streams_.contains(stream) || intake.thumbnail == Rate{});
  std::vector<KeyWanted> keys;
  for (const Track size : {Track::video, Track::thumbnail}) {
    // A guest's key frames have the least time to spare, and so are missed by the most.
    KeyFrameLimiter& limiter =
        intake.key_frames.try_emplace(size, context_.deadline, /*follows_up=*/true).first->second;
    const bool resumes = size == Track::video && intake.pause.should_end(now);
    if (delivery_.poll_guests_key_request(stream_of(guest.run, size)) || resumes) limiter.request();
    if (!limiter.poll(now)) continue;
    keys.push_back({size});
    if (resumes) intake.pause.end();
    if (size == Track::video && intake.uplink.is_opening(now))
      intake.key_frame_overdue_at = now + context_.deadline;
  }
  // A browser's window often holds that one back, and its viewers would wait a second for the next.
  if (now >= intake.key_frame_overdue_at) {
    intake.key_frame_overdue_at = kNever;
    keys.push_back({Track::video});
  }

  const bool has_new_target = rate.poll_target().has_value();
  const bool has_new_size =
      !intake.uplink.is_opening(now) && rate.poll_frame_size(intake.uplink.capacity(), context_.deadline);
  if (rate.poll_frame_rate() || has_new_target || has_new_size || was_paused != intake.pause.is_on())
    tell(id, Target{rate.target(), rate.frame_rate(), rate.frame_size(), intake.pause.is_on()});
  for (const KeyWanted key : keys) tell(id, key);
}

void Guests::publish(Instant now, Guest& guest, const Publish& published) {
  if (!may_send(guest, published.track)) return;
  if (published.track == Track::video &&
      !cameras_[guest.hosting->pass.who].admit(now, published.sealed.size(), kPolicedCamera))
    return;
  std::optional<PlainFrame> frame = guest.intake.open(now, context_.secret, guest.hosting->pass,
                                                      context_.deadline, guest.extension, published);
  if (!frame) return;
  if (frame->sent_at <= now) return pass_on(now, guest, published.track, published.number, std::move(*frame));
  release_at_ = std::min(release_at_, frame->sent_at);
  guest.intake.held.add({published.track, published.number, std::move(*frame)});
}

void Guests::pass_on(Instant now, Guest& guest, Track track, FrameNumber number, PlainFrame frame) {
  if (!guest.keys.allows(now, frame.key_number)) return;
  const StreamId stream = stream_of(guest.run, track);
  delivery_.publish_for_guest(now, stream, number, frame);
  context_.delivered.push_back(
      {{}, stream, number, std::move(frame), {.fall_rate = {}}, guest.hosting->pass.who});
}

void Guests::publish_early(Instant now, Guest& guest, const stripe::Piece& piece) {
  const auto has_good_key = [&](const PlainFrame& claim) { return guest.keys.allows(now, claim.key_number); };
  const auto vet = [&](const Publish& begun) {
    return may_send(guest, begun.track) ? guest.intake.peek(now, context_.deadline, begun, has_good_key)
                                        : std::nullopt;
  };
  for (const auto& [sent_at, symbol] : guest.intake.head_start.add(now, guest.run, piece, vet)) {
    if (now < sent_at + context_.deadline && may_send(guest, track_of(symbol.frame.stream)))
      delivery_.begin_for_guest(now, sent_at, symbol);
  }
}

void Guests::forget_rested_cameras(Instant now) {
  std::erase_if(cameras_, [&](const auto& each) { return each.second.is_rested(now, kPolicedCamera); });
}

}  // namespace tidemesh::guest
