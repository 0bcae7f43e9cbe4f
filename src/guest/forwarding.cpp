#include "guest/guests.h"
#include "guest/pod/host.h"

// Sending guests the frames of the streams that seating.cpp has chosen for them.
namespace tidemesh::guest {
namespace {

// Ours, SCTP's, DTLS's, UDP's and IP's, with the signature.
constexpr size_t kFrameOverheadBytes = 180;
constexpr size_t kBytesPerOverheadByte = 12;
constexpr size_t kPacketOverheadBytes = 93;
// Of the deadline. Planning for a guest who is further would only cost the others their time to ask for
// repair.
constexpr double kMostLead = 0.6;
// A batch, and the queue behind the other guests' copies.
constexpr Duration kTimeInHost = 10ms;
// For the hop between two guests, and for repair. A frame that has waited until it is hurried costs a pod
// twice as much, which would lengthen the queue.
constexpr Duration kTimeInPod = 60ms;
// Of what the node can send. A frame without that time is missed three times as often in a pod as on a
// guest's own line, so it goes through one only where the upload is needed.
constexpr double kIdleBelow = 0.35;
// All that goes to a closed tab would be repaired, and so cost the host several times what it did.
constexpr Duration kSilentInPod = 200ms;
// Of frames that left with less, for jitter and the browser's turn, nearly all were missed.
constexpr Duration kLeastTimeInHand = 3ms;
// For a thumbnail that has waited so long, a mix would cost those behind it more than it saves.
constexpr Duration kQueueThatEndsMixes = 12ms;
// Until then a new large picture cannot be shown, and the old one is still sent. Both together were two
// fifths more than a host's usual load, at each change of speaker.
constexpr Duration kKeyFrameComesWithin = 600ms;
constexpr Duration kNamingSpan = 1s;

}  // namespace

void Guests::request_key_frame(Instant now, GuestId id, const PeerId& source) {
  Guest* guest = find_here(id);
  const Member* member = context_.mesh.participant(source);
  if (!guest || !member) return;
  for (const StreamId stream : guest->fitting) {
    if (run_of(stream) == member->run && is_picture(stream)) ask_for_key_frame(now, *guest, stream);
  }
}

void Guests::ask_for_key_frame(Instant now, Guest& guest, StreamId stream) {
  if (guest.key_frames.may_ask(now, stream)) delivery_.request_key_frame(now, stream);
}

// A guest allows for the whole round trip, less what it knows the way back to take.
void Guests::tell_delivery() {
  for (const auto& [stream, known] : streams_) {
    size_t count = 0;
    Duration lead{};
    for (const auto& [id, guest] : guests_) {
      const std::optional<Duration> rtt = guest.downlink.rtt();
      if (!guest.taken.contains(stream) || !rtt || guest.is_bridged || guest.is_far()) continue;
      const Duration needs = *rtt - guest.least_ways.up + kTimeInHost;
      if (needs > context_.deadline * kMostLead) continue;
      ++count;
      lead = std::max(lead, needs);
    }
    delivery_.set_guests(stream, count, lead);
  }
}

void Guests::forward(Instant now, const PeerId& signer, StreamId id, FrameNumber number,
                     const PlainFrame& frame, const ClockInterval& clock) {
  const auto found = streams_.find(id);
  if (found == streams_.end() || found->second.source != signer) return;
  Stream& stream = found->second;
  stream.bytes += frame.data.size() + frame.data.size() / kBytesPerOverheadByte + kFrameOverheadBytes;
  stream.next = std::max(stream.next, number + 1);
  const Duration lasts = usable(context_.deadline) - clock.margin();
  // Whatever the clocks say, it was sent before it arrived.
  const Duration offset = std::min(clock.offset, now - frame.sent_at);
  const Instant play_by = frame.sent_at + offset + lasts;
  if (play_by < now) return;
  const Mesh& mesh = context_.mesh;
  const Bytes sealed = run_of(id) == mesh.self().run ? stream.seal.seal(mesh.identity(), number, frame)
                                                     : stream.seal.reseal(number, frame);
  const auto outgoing = std::make_shared<Dispatch::Frame>(Dispatch::Frame{
      id, play_by, {{header_of(id, number, frame, sealed.size()), sealed}, {frame.sent_at + offset, lasts}}});
  struct PodsPart {
    Instant leave_by = kNever;
    std::vector<GuestId> viewers;
    size_t lesser = 0;
  };
  std::map<pod::PodId, PodsPart> pods;
  bool is_bridged = false;
  const std::optional<AudienceId> audience = audience_of(signer, run_of(id), frame.key_number);
  for (auto& [guest_id, guest] : guests_) {
    const auto taken = guest.taken.find(id);
    if (taken == guest.taken.end()) continue;
    if (audience && !meeting_.placement().hears(guest.hosting->pass.who, *audience)) continue;
    is_bridged |= guest.is_bridged;
    if (guest.is_bridged || (guest.is_in_pod && is_picture(id) && now > guest.heard_at + kSilentInPod))
      continue;
    const Instant expires = play_by + guest.least_ways.up + guest.extension;
    const Instant leave_by = expires - guest.downlink.rtt().value_or(0ms);
    const bool is_late = leave_by < now;
    const bool awaits_key_frame = guest.size_changes.awaits_key_frame(id, frame.info.key && !is_late);
    if (awaits_key_frame) ask_for_key_frame(now, guest, id);
    if (is_late) continue;  // it would count against the guest's line
    auto& [since, named_at, key, lesser] = taken->second;
    give_keys(guest_id, guest, signer, run_of(id), key);
    since = std::min(since, now);
    const bool urgent = track_of(id) == Track::speech;
    if (now < since + kNamingSpan || now >= named_at + kNamingSpan) {
      named_at = now;
      guest.bundler.add(now, signer_record({id, signer}), expires, urgent);
      bundles_due_ = std::min(bundles_due_, guest.bundler.next_wake());
    }
    if (awaits_key_frame && track_of(id) == Track::video && now < since + kKeyFrameComesWithin) continue;
    if (guest.is_local) {
      for (const SharedBytes& record : outgoing->dated.records())
        guest.bundler.add(now, *record, expires, urgent);
      send_bundles(now, guest_id, guest);
    } else if (const std::optional<pod::PodId> pod =
                   guest.is_in_pod ? pods_->pod_of(guest_id) : std::nullopt) {
      pods[*pod].leave_by = std::min(pods[*pod].leave_by, leave_by - kTimeInPod);
      pods[*pod].viewers.push_back(guest_id);
      pods[*pod].lesser = std::max(pods[*pod].lesser, lesser);
    } else {
      dispatch_.add(now, leave_by, outgoing, {&guest_id, 1}, lesser);
    }
  }
  for (const auto& [pod, part] : pods) dispatch_.add(now, part.leave_by, outgoing, part.viewers, part.lesser);
  dispatch(now);
  if (is_bridged)
    hand_to_bridge({signer, id, number, frame.info, frame.sent_at + offset, play_by, frame.data},
                   frame.key_number);
}

// The uplink gives guests two turns in three while members wait too.
Rate Guests::pace_for_guests() const {
  const Rate capacity = context_.uplink.capacity_with_guests();
  return std::max(capacity - relaying_, capacity * (2.0 / 3));
}

// A guest is sent a frame whole or not at all.
void Guests::dispatch(Instant now) {
  const Rate pace = pace_for_guests();
  const bool is_idle = context_.uplink.upload() < capacity() * kIdleBelow;
  while (const std::optional<Dispatch::Job> job = dispatch_.poll(now, pace)) {
    auto& [stream, play_by, dated] = *job->frame;
    const std::vector<SharedBytes> records = dated.records();
    std::vector<GuestId> in_pod;
    for (const GuestId id : job->guests) {
      Guest* guest = find_here(id);
      if (guest == nullptr || !guest->taken.contains(stream)) continue;
      const Instant expires = play_by + guest->least_ways.up + guest->extension;
      const Instant leave_by = expires - guest->downlink.rtt().value_or(0ms);
      if (leave_by < now + dispatch_.backlog(pace) / 2 + kLeastTimeInHand) {
        dispatch_.note_too_late(now, *job);
        continue;
      }
      context_.uplink.queued_for_guest(leave_by);
      const bool goes_direct = !guest->is_in_pod || (is_idle && leave_by < now + kTimeInPod);
      const auto pod = goes_direct ? std::nullopt : pods_->pod_of(id);
      if (pod && (in_pod.empty() || pod == pods_->pod_of(in_pod.front()))) {
        guest->watched_bytes += records.size() * records.front()->size();
        in_pod.push_back(id);
        continue;
      }
      const bool is_worth_a_mix =
          track_of(stream) != Track::thumbnail || now < job->added_at + kQueueThatEndsMixes;
      for (const SharedBytes& record : records)
        guest->bundler.add(now, *record, expires, !is_picture(stream), is_worth_a_mix);
      send_bundles(now, id, *guest);
    }
    if (in_pod.empty()) continue;
    pods_->note_queue(now, dispatch_.backlog(pace));
    pods_->spread(now, {dated, play_by, !is_picture(stream)}, in_pod);
    send_pods_output(now);
  }
}

std::vector<std::pair<PeerId, FrameNumber>> Guests::spoken_for(Instant now, GuestId id) const {
  std::vector<std::pair<PeerId, FrameNumber>> counts;
  if (guests_.at(id).is_bridged) return counts;
  for (const auto& [stream, taken] : guests_.at(id).taken) {
    const auto known = streams_.find(stream);
    if (is_picture(stream) || known == streams_.end()) continue;
    const FrameNumber due = delivery_.speech_due(now, stream).value_or(FrameSpan{}).end;
    if (const FrameNumber count = std::max(due, known->second.next); count > 0)
      counts.emplace_back(known->second.source, count);
  }
  return counts;
}

void Guests::send_bundles(Instant now) {
  bundles_due_ = kNever;
  pods_->handle_timeout(now);
  send_pods_output(now);
  for (auto& [id, guest] : guests_) {
    send_probe(now, id, guest);
    send_bundles(now, id, guest);
  }
}

void Guests::send_bundles(Instant now, GuestId id, Guest& guest) {
  while (std::optional<Bundler::Message> message = guest.bundler.poll(now)) {
    if (!guest.is_local) dispatch_.note_handed(now, message->bytes.size() + kPacketOverheadBytes);
    outbox_.push_back({id, Media{std::move(message->bytes)}, message->expires, message->urgent});
  }
  bundles_due_ = std::min(bundles_due_, guest.bundler.next_wake());
}

}  // namespace tidemesh::guest
