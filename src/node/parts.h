#pragma once

#include <deque>

#include "control/key_frames.h"
#include "control/own_voices.h"
#include "control/watch_list.h"
#include "files/files.h"
#include "guest/guests.h"
#include "keys/media_keys.h"
#include "meeting/meeting.h"
#include "node/node.h"
#include "node/own_tracks.h"
#include "node/rate_keeper.h"
#include "node/speech_coverage.h"
#include "node/tally_rounds.h"
#include "node/unheard_speech.h"
#include "overview/overseer.h"
#include "playout/playout.h"
#include "relay/overlay.h"

namespace tidemesh {

// The modules that make up a node, and the steps that pass work between them. Only for the files that define
// Node.
struct Node::Parts {
  Parts(NodeConfig from, Instant now);

  Duration deadline() const { return deadline_in_force; }
  OwnTrack& track(Track which) { return tracks[static_cast<size_t>(which)]; }
  KeyFrameLimiter& key_frames(Track picture) { return picture == Track::video ? video_keys : thumbnail_keys; }

  // What comes in, and whom it is taken from: receiving.cpp.
  void settle(Instant now);
  void play_delivered(Instant now);
  void note_speech(Instant now, RunTag speaker);
  Speakers::Role role_of(const Member& member) const;
  bool is_played_here(AudienceId audience, Track track) const;
  bool is_meant_for_here(const Member& source, Track track) const;
  void follow_audiences(Instant now);
  void follow_deadline();
  void follow_speakers(Instant now);
  Instant play_by(const DeliveredFrame& each) const;
  void play(Instant now, DeliveredFrame& each);
  void skip_top_layers(Instant now, const DeliveredFrame& frame);
  void follow_members(Instant now);
  void request_key_frame(Instant now, StreamId stream);

  // This node's own tracks: sending.cpp.
  void follow_orders(Instant now);
  bool wants_key_frame(Instant now, Track picture);
  void follow_track(Instant now, Track which);
  void announce_tracks(Instant now);

  // Counting speech at its source: tallying.cpp.
  void end_tallies(Instant now);
  std::vector<SpeechTally> own_tallies(Instant now, Instant hearsay_since);

  // Leaving: leaving.cpp.
  void begin_handover(Instant now);
  void wait_for_holder(Instant now);
  void go_on_leaving(Instant now);

  // What its user is shown: reporting.cpp.
  StreamState state_of(Instant now, StreamId stream) const;
  std::vector<StreamStatus> stream_statuses(Instant now) const;

  NodeConfig config;
  Duration deadline_in_force = config.invitation.deadline;
  Counters counters;
  std::deque<Event> events;
  std::vector<DeliveredFrame> delivered;

  Mesh mesh;
  meeting::Meeting meeting;
  Uplink uplink;
  std::unique_ptr<Delivery> delivery;
  Playout playout;
  files::Files files;
  UnheardSpeech unheard_speech{mesh, playout,
                               [this](const Member& each) { return is_meant_for_here(each, Track::speech); }};
  std::optional<SpeechCoverage> coverage;  // while a client keeps speech
  TallyRounds tally_rounds{mesh,
                           {std::bind_front(&Parts::own_tallies, this),
                            [this](Instant now, Instant asked_at, const SpeechTally& tally) {
                              coverage->take(now, asked_at, tally);
                            }}};
  Speakers speakers{mesh, std::bind_front(&Parts::role_of, this),
                    [this](const PeerId& id) { return meeting.placement().audience_of(id); }};
  OwnVoices voices{mesh, speakers};
  WatchList watch_list{mesh, speakers, std::bind_front(&meeting::Meeting::may_send, &meeting)};
  std::array<OwnTrack, kTracks.size()> tracks;
  std::optional<RateRange> camera_range;
  Rate thumbnail_rate;
  KeyFrameLimiter video_keys{deadline()};
  KeyFrameLimiter thumbnail_keys{deadline()};
  KeyFrameAllowance key_frame_allowance;
  std::optional<RateKeeper> rates;      // always there, but made after the delivery
  std::optional<MediaKeys> keys;        // the same
  std::optional<guest::Guests> guests;  // the same
  std::optional<overview::Overseer> overseer;

  std::vector<AudienceId> callers_rooms;  // of the guests on this machine, whose client mixes for them
  bool members_changed = false;
  bool had_audiences = false;
  uint64_t quiet_changes_told = 0;
  Instant announce_at = kNever;
  int speech_keepers = 0;
  Instant tallied_at = kNever;    // by the microphone's client, if it tallies
  Instant doubted_at = kLongAgo;  // the end of the last time that it never accounted for
  FrameNumber speech_frames = 0;  // when the microphone last went on or off
  std::optional<meeting::OrderCustody::Wait> orders_wait;  // before the hand-over
  Result<> orders_held;
  Instant leave_by = kNever;
  Instant gone_at = kNever;
  bool left = false;
};

}  // namespace tidemesh
