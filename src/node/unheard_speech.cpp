#include "node/unheard_speech.h"

#include <algorithm>

#include "wire/frame_seal.h"

namespace tidemesh {
namespace {

constexpr Duration kTimeToConnect = 3s;  // as much as promise 3 gives a newcomer
constexpr size_t kMostGone = 16384;      // about 1.5 MB

}  // namespace

Instant UnheardSpeech::list_whole_at() {
  if (list_whole_at_ == kNever && mesh_.members_matched_at() != kLongAgo)
    list_whole_at_ = mesh_.members_matched_at();
  return list_whole_at_;
}

void UnheardSpeech::handle(Instant now, const MeshEvent& event) {
  const Member& member = mesh_.member(event.peer);
  const bool is_gone = event.kind == MeshEvent::Kind::gone;
  // Once the list has been whole, whoever is new to it came after this node.
  note_count(now, member, !is_gone && list_whole_at() != kNever, is_gone || !member.microphone);
  forget_if_many();
}

// Whoever was given up may come back in the same run, and would then be counted from its first frame.
void UnheardSpeech::forget_if_many() {
  if (speakers_.size() > mesh_.heads() + kMostGone)
    std::erase_if(speakers_, [&](const auto& each) { return !mesh_.participant(each.first); });
}

void UnheardSpeech::review_guests(Instant now, const meeting::GuestList& guests) {
  for (Member& guest : std::exchange(speaking_guests_, {})) {
    const auto word = guests.latest.find(guest.id);
    if (word == guests.latest.end() || word->second.pass.run != guest.run ||
        word->second.stage != meeting::Hosting::Stage::gone)
      continue;
    guest.speech_frames = static_cast<FrameNumber>(word->second.speech_frames);
    note_count(now, guest, false, true);
  }
  for (const Member& guest : mesh_.guests()) {
    note_count(now, guest, now - kTimeToConnect > list_whole_at(), !guest.microphone);
    if (guest.microphone) speaking_guests_.push_back(guest);
  }
  forget_if_many();
}

// One who comes back is taken as this node takes those whom it finds on arrival. False while they are away.
bool UnheardSpeech::follow_audience(Instant now, const Member& member, Speaker& speaker) {
  const bool is_elsewhere = !is_meant_(member);
  if (is_elsewhere && !speaker.is_elsewhere) playout_.end_watch(now, stream_of(member.run, Track::speech));
  if (is_elsewhere || speaker.is_elsewhere)
    speaker = {member.id, now, member.speech_frames, member.microphone, is_elsewhere};
  return !is_elsewhere;
}

void UnheardSpeech::review_audiences(Instant now) {
  for (auto& [run, speaker] : speakers_) {
    if (const Member* member = mesh_.participant(run); member != nullptr && member->id == speaker.id)
      follow_audience(now, *member, speaker);
  }
}

void UnheardSpeech::note_count(Instant now, const Member& member, bool came_later, bool has_stopped) {
  const Speaker fresh =
      came_later ? Speaker{member.id, now} : Speaker{member.id, now, member.speech_frames, member.microphone};
  Speaker& speaker = speakers_.try_emplace(member.run, fresh).first->second;
  if (speaker.id != member.id) speaker = fresh;
  if (!follow_audience(now, member, speaker) || !has_stopped) return;
  const StreamId stream = stream_of(member.run, Track::speech);
  if (!speaker.came_midway) playout_.miss_start(member.id, stream, speaker.next, member.speech_frames);
  playout_.miss_end(now, member.id, stream, member.speech_frames);
  // The count of one who went with its microphone on may date from when that came on.
  speaker.came_midway &= member.microphone && member.speech_frames <= speaker.next;
  speaker.next = std::max(speaker.next, member.speech_frames);
}

void UnheardSpeech::note_frame(const Member& source, FrameNumber number, Instant sent_at,
                               Duration since_previous) {
  const auto found = speakers_.find(source.run);
  if (found == speakers_.end()) return;
  Speaker& speaker = found->second;
  const bool lost_previous =
      since_previous < kMaxSincePrevious && sent_at - since_previous > speaker.listed_at + kTimeToConnect;
  if (!speaker.came_midway || lost_previous)
    playout_.miss_start(source.id, stream_of(source.run, Track::speech), speaker.next, number);
  speaker.came_midway = false;
  speaker.next = std::max(speaker.next, number);
  speaker.heard_at = sent_at;
}

bool UnheardSpeech::lacks(RunTag run, FrameNumber count) const {
  const auto found = speakers_.find(run);
  return found != speakers_.end() && !found->second.is_elsewhere && !found->second.came_midway &&
         overdue(run, {0, count}) > 0;
}

void UnheardSpeech::note_tally(Instant now, RunTag run, FrameNumber count, Instant asked_at) {
  const auto found = speakers_.find(run);
  if (found == speakers_.end() || found->second.is_elsewhere) return;
  Speaker& speaker = found->second;
  // An earlier one may be from before it came back to this audience.
  if (speaker.came_midway && asked_at < speaker.listed_at) return;
  const StreamId stream = stream_of(run, Track::speech);
  if (!std::exchange(speaker.came_midway, false)) {
    playout_.miss_start(speaker.id, stream, speaker.next, count);
    playout_.miss_end(now, speaker.id, stream, count);
  }
  speaker.next = std::max(speaker.next, count);
}

void UnheardSpeech::add_hearsay(Instant now, Instant since, std::vector<SpeechTally>& tallies) const {
  for (const auto& [run, speaker] : speakers_) {
    if (speaker.heard_at < since) continue;
    tallies.push_back({.run = run,
                       .frames = speaker.next,
                       .open_ms = SpeechTally::ms_between(since, now),
                       .is_hearsay = true});
  }
}

uint64_t UnheardSpeech::overdue(RunTag run, FrameSpan due) const {
  const auto found = speakers_.find(run);
  const FrameNumber first =
      found == speakers_.end() || found->second.came_midway ? due.first : found->second.next;
  const uint64_t accounted = std::max<uint64_t>(first, playout_.tally(stream_of(run, Track::speech)).next);
  return due.end - std::min<uint64_t>(due.end, accounted);
}

}  // namespace tidemesh
