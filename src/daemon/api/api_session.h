#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "client/codec.h"
#include "control/key_frames.h"
#include "control/video_pause.h"
#include "daemon/api/answer.h"
#include "daemon/api/attendance_answers.h"
#include "daemon/api/held_frames.h"
#include "session/file_session.h"
#include "session/meeting_follower.h"
#include "sound/speech_meter.h"

namespace tidemesh {

class Hub;
class LocalGuests;

// One client of the local API, whatever carries its bytes: a Unix socket or a WebSocket. The transport owns
// the session, feeds it what the client sends, and keeps one write under way while there is output.
// Destroying it releases the client's tracks and its watch.
class ApiSession {
 public:
  // `on_output` is called, at most once in a turn of the loop, while there is output to take or the session
  // has ended. It must not destroy the session there and then. The hub must outlive the session.
  ApiSession(Hub& hub, std::function<void()> on_output);
  ~ApiSession();
  ApiSession(const ApiSession&) = delete;

  // For the transport.

  // Any piece of the client's stream of bytes.
  void feed(ByteView bytes);
  // Replaces `out` with whole messages for the client; with none if there are none. Call it again only when
  // those are written: that is how a stalled client is noticed.
  void take_output(Bytes& out);
  // The client will send no more, but may still read. Its frames that are held get their answers now.
  void finish() { release_all_frames(); }
  // The client broke the protocol. Write what output is left, then close.
  bool ended() const { return ended_; }

  // For the hub.

  // Passes on what this client should see of an event.
  void deliver(const Event& event);
  void flush();
  void report_leaving(const Result<>& outcome);
  bool asked_to_leave() const { return asked_to_leave_; }
  // If it follows the meeting, it has been told all the chat that it wants and that the node has.
  bool has_been_told_chat() const;
  const std::optional<Watch>& watch() const { return watch_; }
  // The rate of the thumbnail that goes with this client's camera.
  Rate thumbnail() const { return thumbnail_; }

 private:
  void handle_message(ByteView message);
  void refuse(api::RequestType type, const Error& why);
  Result<> handle(const api::Hello& request);
  Result<> handle(const api::SetCamera& request);
  Result<> handle(const api::SetMicrophone& request);
  Result<> handle(const api::Publish& request);
  Result<> handle(const Watch& request);
  Result<> handle(const api::WatchTiles& request);
  Result<> handle(const api::SetThumbnail& request);
  Result<> handle(const api::SetSpeechLevel& request);
  Result<> handle(const api::RequestKeyFrame& request);
  Result<> handle(const api::SetCap& request);
  Result<> handle(const api::SetName& request);
  Result<> handle(api::GetMembers);
  Result<> handle(api::GetStatus);
  Result<> handle(api::GetInvitation);
  Result<> handle(api::GetClock);
  Result<> handle(api::Leave);
  Result<> handle(const api::Act& request);
  Result<> handle(api::FollowMeeting);
  Result<> handle(api::GetAttendance);
  Result<> handle(api::GetAttendancePart);
  Result<> handle(const Playback& request);
  Result<> handle(const api::GetOverview& request);
  Result<> handle(const api::Browse& request);
  Result<> handle(const api::SetGuest& request);
  Result<> handle(const api::GuestSpeech& request);
  Result<> handle(const api::GuestHand& request);
  Result<> handle(const api::GuestVote& request);
  Result<> handle(const api::SetGuestLink& request);
  Result<> handle(api::GetOwnLink);
  Result<> handle(api::FollowRemovals);
  Result<> handle(const api::GuestGap& request);
  Result<> handle(const api::Tally& request);
  Result<> handle(const api::GetUnknownSpeech& request);
  Result<> handle(const api::LoseGuest& request);
  Result<> handle(const api::SpeakTo& request);
  Result<> handle(const api::GuestSpeakTo& request);
  Result<> handle(const api::DropGuest& request);
  Result<> handle(const api::GetFile& request);
  Result<> handle(const api::PutFile& request);
  Result<> handle(const api::FileData& request);
  Result<> handle(const api::EndTransfer& request);

  Result<> publish(const api::Publish& request, Instant arrived);
  void release_frames();
  void release_all_frames();
  void release_oldest_frame();
  void answer_in_turn(ActionReply answer);
  void give_answers();
  void give_invitations();
  Result<> ask_for_attendance(AttendanceAnswers::Asked asked);
  void give_attendance();
  void pause_unwatched_video();
  void notice_frozen_player();
  void skip_own_speech(uint32_t frames);
  void go_on_with_files();
  void pass_on(const PlayFrame& frame);
  void pass_on(const MissedFrames& missed);
  void pass_on(const auto& news);
  bool wants(const PeerId& source, StreamId stream) const;
  bool is_meant(const PeerId& source, AudienceId audience) const;
  bool stalled() const;
  Result<> reply(const api::Notice& notice);
  void end(api::RequestType request, std::string reason);

  Hub& hub_;
  std::function<void()> on_output_;
  api::Splitter input_{api::kMaxRequestBytes};
  Bytes output_;
  bool greeted_ = false;
  bool ended_ = false;
  std::optional<Watch> watch_;  // a client that has sent none is sent no frames, not even speech
  Rate thumbnail_;
  VideoPause pause_;
  KeyFrameLimiter first_key_frame_;     // after a pause
  std::optional<AudienceId> believed_;  // a client that has not said follows its node
  Instant playback_due_ = kNever;       // once the client has said how well it plays
  bool tallies_ = false;
  bool keeps_speech_ = false;
  // It goes after the news of all frames that it takes for missed.
  std::optional<api::UnknownSpeech> owed_unknown_;
  std::optional<sound::SpeechMeter> meter_{std::in_place};  // until the client gives a level itself
  std::optional<Browsing> browsing_;
  Outline outline_;
  std::optional<MeetingFollower> follower_;
  std::deque<ActionReply> answers_;  // to its actions, in order
  size_t answers_bytes_ = 0;
  std::deque<Instant> invitations_asked_at_;
  AttendanceAnswers attendance_;
  HeldFrames held_;
  std::unique_ptr<LocalGuests> guests_;
  FileSession files_;
  bool asked_to_leave_ = false;

  // What a stalled client is told once it reads again, in place of all that it was not sent.
  std::map<StreamId, MissedFrames> owed_misses_;
  std::map<size_t, api::Notice> owed_news_;  // the latest of each type
};

}  // namespace tidemesh
