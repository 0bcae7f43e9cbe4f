#include "overview/overseer.h"
#include "governor/governor.h"

#include <cmath>

#include "mesh/announcement.h"

namespace tidemesh::overview {
namespace {

constexpr Duration kReadEvery = 500ms;
constexpr Duration kPictureLasts = 250ms;
// When its root changes, or dies.
constexpr Duration kTreeMendsWithin = 2500ms;
// A node has at least ten turns a second.
constexpr Duration kLongestTurn = 250ms;
constexpr Duration kStallExplains = 2s;
// A page that is well speaks every 2 s.
constexpr Duration kWordLasts = 5s;
constexpr Duration kLeastBetweenWords = 100ms;
// Of the deadline. A queue that long on a last mile costs frames.
constexpr double kLongQueue = 0.25;
// Of the deadline, for the round trip to the nearest member.
constexpr double kFarAbove = 0.8;

uint16_t narrowed(uint64_t count) { return static_cast<uint16_t>(std::min<uint64_t>(count, UINT16_MAX)); }
uint32_t in_units(Rate rate) { return static_cast<uint32_t>(std::lround(rate / kUploadUnit)); }

// A way that has only just become long may be a queue.
bool is_far_from_all(const Mesh& mesh, Duration deadline, bool has_queue) {
  return !mesh.linked().empty() && std::ranges::all_of(mesh.linked(), [&](Peer peer) {
    const LinkView& link = mesh.link(peer);
    return (has_queue ? link.base_rtt : 2 * link.way_in()) > deadline * kFarAbove;
  });
}

}  // namespace

Overseer::Overseer(const DeliveryContext& context, Delivery& delivery, const meeting::Meeting& meeting,
                   const guest::Guests& guests, std::function<Reception(Instant)> reception,
                   std::string place, Instant now)
    : context_(context),
      meeting_(meeting),
      guests_(guests),
      reception_(std::move(reception)),
      place_(std::move(place)),
      collector_(context, delivery, meeting, now),
      reading_(kReadEvery, now),
      ran_at_(now),
      recording_(1s, now) {}

void Overseer::note_playback(const Playback& playback) {
  player_.dropped = narrowed(uint64_t{player_.dropped} + playback.dropped);
  player_.lag_ms = std::max(player_.lag_ms, playback.lag_ms);
}

void Overseer::note_playback(Instant now, guest::GuestId id, const Playback& playback) {
  std::optional<guest::Reading> guest = guests_.reading(now, id);
  if (!guest || now < examined_[id].told_at + kLeastBetweenWords) return;
  guest->around.is_busy = is_poor_host_;
  examined_[id].examiner.add(now, playback, guest->around);
  examined_[id].told_at = now;
}

Playback Overseer::take_playback(const std::vector<StreamStatus>& streams, Circumstances& around) {
  Playback playback{.lag_ms = player_.lag_ms};
  Duration delays{};
  uint64_t played = 0;
  for (const StreamStatus& stream : streams) {
    const auto is_its = [&](Track track) {
      return [&, track](const StreamStatus& each) {
        return each.track == track && each.source == stream.source;
      };
    };
    // A camera counts once: in the size that is coming.
    if (stream.track != Track::speech) {
      const Track other_track = stream.track == Track::video ? Track::thumbnail : Track::video;
      const auto other = std::ranges::find_if(streams, is_its(other_track));
      if (other != streams.end() &&
          (other->state == StreamState::playing || stream.state == StreamState::shed) &&
          (stream.state != other->state || stream.track == Track::video)) {
        around.reduced += stream.state == StreamState::shed;
        continue;
      }
    }
    const auto known = std::ranges::find_if(streams_, is_its(stream.track));
    const StreamStatus& before = known == streams_.end() ? stream : *known;
    const auto since = [&](auto count) {
      return narrowed(stream.*count - std::min(stream.*count, before.*count));
    };
    playback.streams.push_back({short_id(stream.source), stream.track == Track::speech, stream.state,
                                since(&StreamStatus::frames_played), since(&StreamStatus::frames_missed)});
    played += playback.streams.back().played;
    delays += stream.delay * playback.streams.back().played;
  }
  if (played > 0) playback.delay_ms = narrowed(std::max(std::lround(to_ms(delays) / played), 1L));
  // A slow player speaks seldom, so what it says is spread over the readings that follow.
  playback.dropped = std::min(player_.dropped, narrowed(played));
  player_.dropped = (player_.dropped - playback.dropped) / 2;
  player_.lag_ms /= 2;
  return playback;
}

// The host's own knowledge stands in for a guest who says nothing.
void Overseer::add_guests(Instant now, Digest& digest) {
  std::map<guest::GuestId, Examined> present;
  for (guest::Reading& guest : guests_.readings(now)) {
    Examined& examined = present[guest.id] = std::move(examined_[guest.id]);
    guest.around.is_busy = is_poor_host_;
    if (guest.around.is_silent || now > examined.told_at + kWordLasts)
      examined.examiner.add(now, guest.sent, guest.around);
    digest.add(examined.examiner.diagnosis(guest.who));
    digest.regions.front().totals += {.guests = 1, .walled = guest.is_walled};
  }
  examined_ = std::move(present);
}

Totals Overseer::own_supply() const {
  const Reach reach = context_.mesh.self().reach;
  const uint32_t upload = in_units(context_.uplink.capacity_with_guests());
  Totals totals{.walled = reach == Reach::symmetric && meeting_.is_joined(),
                .nodes = 1,
                .open_nodes = reach == Reach::open,
                .upload = reach == Reach::symmetric ? 0 : upload,
                .open_upload = reach == Reach::open ? upload : 0,
                .untested_upload = reach == Reach::unknown ? upload : 0};
  if (reach != Reach::symmetric) totals += std::apply(room_for_guests, guests_.usable_room());
  return totals;
}

void Overseer::handle_timeout(Instant now) {
  if (now > std::exchange(ran_at_, now) + kLongestTurn) stalled_at_ = now;
  if (reading_.due(now)) {
    const Mesh& mesh = context_.mesh;
    const ShortId self = short_id(mesh.self().id);
    Reception reception = reception_(now);
    const auto long_queue = context_.deadline * kLongQueue;
    Circumstances around{
        .is_busy = context_.mesh.governor().health().thrift() == 1 || now < stalled_at_ + kStallExplains,
        .has_short_downlink =
            reception.line.down || reception.line.busy_down || mesh.downlink_strain() > long_queue};
    around.is_far = is_far_from_all(mesh, context_.deadline, around.has_short_downlink);
    is_poor_host_ = around.is_busy || around.has_short_downlink;
    const Playback playback = take_playback(reception.streams, around);
    own_.add(now, playback, around);
    streams_ = std::move(reception.streams);

    // Somebody who has not joined is no landmark, and may go by their login.
    Digest digest{.regions = {{mesh.self().relays_only ? ShortId{} : self, place_, own_supply()}}};
    if (meeting_.is_joined()) digest.add(own_.diagnosis(self));
    const Offer uplink = context_.uplink.state();
    if (reception.line.busy_up || uplink.queue > long_queue || uplink.utilisation > 1) uplink_full_at_ = now;
    if (is_source(mesh.self()) && now < uplink_full_at_ + kStallExplains)
      digest.add(Suspect{.source = self, .admits = true});
    add_guests(now, digest);
    collector_.set_own(std::move(digest));
  }
  collector_.handle_timeout(now);
  if (!recording_.due(now)) return;
  note_absence(now);
  record(now);
  // A chair who has left may shut the lid.
  has_been_joined_ |= meeting_.is_joined();
  if (!chairs() || (has_been_joined_ && !meeting_.is_joined())) timeline_.is_under_way = false;
}

// Within a run it goes by the stopwatch, so a clock that is set makes none.
void Overseer::note_absence(Instant now) {
  const int64_t at = second_of(now);
  const std::optional<Instant> before = std::exchange(recorded_at_, now);
  if (!before)
    return timeline_.add_absence(at, std::abs(at - std::max(timeline_.last_at, timeline_.ran_until)));
  timeline_.add_absence(at, (now - *before) / 1s);
  if (asked_at_ + kWordLasts >= *before) guests_timeline_.add_absence(at, (now - *before) / 1s);
}

// The page of a guest who chairs keeps asking.
void Overseer::record(Instant now) {
  if (!chairs() && now > asked_at_ + kWordLasts) return;
  Timeline& timeline = chairs() ? timeline_ : guests_timeline_;
  const Mesh& mesh = context_.mesh;
  const auto is_lost = [&](Peer peer) { return mesh.is_out_of_touch(now, peer); };
  has_lost_everybody_ =
      mesh.linked().empty() && (has_lost_everybody_ || std::ranges::any_of(mesh.members(), is_lost));
  const Picture& seen = picture(now);
  const int64_t at = second_of(now);
  std::vector<meeting::Silent> silent = meeting_.silent_nodes(now);
  const int64_t call_ms = timeline.samples.empty() ? 0 : 1000 * (at - timeline.samples.front().at);
  std::erase_if(silent, [&](const meeting::Silent& node) {
    const auto silent_ms = static_cast<int64_t>(meeting_.members_date() - node.last_sign);
    return !mesh.find(node.id) && silent_ms > call_ms + kWordLasts / 1ms;  // it had gone before the call
  });
  timeline.add_silent(at, silent, [&](const PeerId& id) {
    return mesh.find(id) && seen.totals.nodes > mesh.members().size() && !has_lost_everybody_;
  });
  timeline.was_outnumbered |=
      meeting_.history().keeping().quorum().state == meeting::Quorum::State::elsewhere &&
      !timeline.silences_that_count().empty();
  // The others' last word is stale. But its own guests may carry on a call.
  if (has_lost_everybody_ && (seen.totals.nodes > 1 || seen.totals.guests == 0 || seen.totals.receiving == 0))
    return timeline.add_blind_second(at);
  timeline.add(at, seen);
  const auto* title = meeting_.log().find<meeting::Title>();
  if (title && seen.totals.receiving > 0) timeline.title = title->text;
}

Result<Picture> Overseer::picture_for(Instant now, const PeerId& person) {
  if (!meeting_.log().is_chair(person)) return fail("only a chair is told how the others hear and see");
  asked_at_ = now;
  return picture(now);
}

const Picture& Overseer::picture(Instant now) {
  if (now < pictured_at_ + kPictureLasts) return picture_;
  Digest whole = collector_.whole();
  const bool lacks_many = whole.totals().nodes < picture_.totals.nodes * 3 / 4;
  if (lacks_many && now < pictured_at_ + kTreeMendsWithin) return picture_;
  picture_ = portray(now, std::move(whole), context_.mesh, meeting_);
  pictured_at_ = now;
  return picture_;
}

}  // namespace tidemesh::overview
