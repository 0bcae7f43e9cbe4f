#include "node/unheard_speech.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr Duration kTimeToConnect = 3s;  // as much as promise 3 gives a newcomer

}  // namespace

void UnheardSpeech::handle(Instant now, const MeshEvent& event) {
  speakers_.resize(std::max(speakers_.size(), index(event.peer) + 1));
  std::optional<Speaker>& speaker = speakers_[index(event.peer)];
  if (event.kind == MeshEvent::Kind::gone) {
    speaker.reset();
    return;
  }
  const Member& member = mesh_.member(event.peer);
  if (!speaker) {
    // Once the list has been whole, whoever is new to it came after this node.
    const bool came_later = mesh_.members_matched_at() != kLongAgo;
    speaker = came_later ? Speaker{now} : Speaker{now, member.speech_frames, member.microphone};
  }
  if (member.microphone) return;
  const StreamId stream = stream_of(member.run, Track::speech);
  if (!speaker->came_midway) playout_.miss_start(member.id, stream, speaker->next, member.speech_frames);
  playout_.miss_end(now, member.id, stream, member.speech_frames);
  speaker = Speaker{speaker->listed_at, std::max(speaker->next, member.speech_frames)};
}

void UnheardSpeech::note_frame(Peer source, FrameNumber number, Instant sent_at, Duration since_previous) {
  if (index(source) >= speakers_.size() || !speakers_[index(source)]) return;
  Speaker& speaker = *speakers_[index(source)];
  const bool lost_previous =
      since_previous < kMaxSincePrevious && sent_at - since_previous > speaker.listed_at + kTimeToConnect;
  if (!speaker.came_midway || lost_previous) {
    const Member& member = mesh_.member(source);
    playout_.miss_start(member.id, stream_of(member.run, Track::speech), speaker.next, number);
  }
  speaker = Speaker{speaker.listed_at, std::max(speaker.next, number)};
}

}  // namespace tidemesh
