#pragma once

#include <variant>

#include "base/frame.h"
#include "base/playback.h"
#include "base/random.h"
#include "base/speech_tally.h"
#include "base/status.h"

// The messages of the local API. docs/api.md gives their meaning and their bytes.
namespace tidemesh::api {

inline constexpr uint16_t kVersion = 1;
inline constexpr size_t kMaxNameBytes = 64;
inline constexpr size_t kMaxWatchedCameras = 4096;
inline constexpr Rate kMaxThumbnailRate = Rate::from_kbps(200);
inline constexpr Rate kMinCap = Rate::from_kbps(64);

// From a client to its node.

struct Hello {
  uint16_t version = kVersion;
};
struct SetCamera {
  std::optional<RateRange> range;  // nothing turns it off
};
struct SetMicrophone {
  bool on = false;
};
struct Publish {
  Track track = Track::video;
  FrameInfo info;
  Instant handed_at;  // where the frame's deadline runs from
  ByteView data;
};
struct RequestKeyFrame {
  PeerId source;
};
struct SetCap {
  std::optional<Rate> cap;
};
struct SetName {
  std::string name;
};
struct GetMembers {};
struct GetStatus {};
struct GetInvitation {};
struct GetClock {};
struct Leave {};
// Answered, in order, by Done or by Refused.
struct Act {
  std::string json;
};
struct FollowMeeting {};
struct GetAttendance {};
// A Watch from a client that can show thumbnails. Sending such a Watch sends this.
struct WatchTiles {
  struct Tile {
    PeerId source;
    bool small = false;
  };
  bool all_others = false;
  std::vector<Tile> tiles;
};
Watch watch_of(const WatchTiles& request);
// A thumbnail spares viewers' downlinks: see Watch::takes_thumbnails for the figures. There is none until a
// client asks, since it takes a second encoder. Send one in a large meeting. See journal/thumbnails.md.
struct SetThumbnail {
  Rate rate;  // zero turns it off
};
struct SetSpeechLevel {
  AudioLevel level = kUsualSpeechLevel;
};
// Only a chair is answered.
struct GetOverview {
  std::string json = "{}";
};
// From now on the client is told of a large meeting only what it has in sight.
struct Browse {
  std::string json = "{}";
};
// The next rows of the attendance, as it was when the first were asked for. An empty answer ends it.
struct GetAttendancePart {};
// Brings a person in as a guest of this node, or changes their name or microphone.
struct SetGuest {
  uint32_t number = 0;  // the client's own, for that person
  Seed key{};           // a secret, from which their id follows
  bool microphone = false;
  std::string name;
};
struct GuestSpeech {
  uint32_t number = 0;
  AudioLevel level = kUsualSpeechLevel;
  Instant handed_at;
  ByteView data;  // Opus; it may be empty while the guest is held
};
struct GuestHand {
  uint32_t number = 0;
  bool up = true;
};
struct GuestVote {
  uint32_t number = 0;
  uint64_t question = 0;
  uint8_t choice = 0;  // from 1
};
struct DropGuest {
  uint32_t number = 0;
};
// The guests whom this client brings in from now on have come by that link, whichever the node has.
struct SetGuestLink {
  std::string text;
};
// As GetInvitation, but answered at once, and also if a chair has replaced the link.
struct GetOwnLink {};
struct FollowRemovals {};
// So much of a guest's speech was lost on its way to the client.
struct GuestGap {
  uint32_t number = 0;
  uint32_t frames = 0;
};
// As DropGuest, for one who has said no goodbye.
struct LoseGuest {
  uint32_t number = 0;
  Instant heard_at;
};
// A client gets one file at a time, and hands in one. It numbers its transfers as it likes.
struct GetFile {
  uint32_t transfer = 0;
  uint32_t offset = 0;
  std::string file;
};
struct PutFile {
  uint32_t transfer = 0;
  uint32_t size = 0;
};
// It goes either way.
struct FileData {
  uint32_t transfer = 0;
  uint32_t offset = 0;
  Bytes data;
};
struct EndTransfer {
  uint32_t transfer = 0;
};

// The audience that the client's user believes they have. While the node has another, its frames are refused.
struct SpeakTo {
  AudienceId audience = AudienceId::main_room;
};
// The same for a guest, who until then is taken to believe in the main room.
struct GuestSpeakTo {
  uint32_t number = 0;
  AudienceId audience = AudienceId::main_room;
};
// All that the client's microphone, or that guest's, has given until now has been handed in or told of as a
// gap. Whatever comes after the last of these is unknown to recorders.
struct Tally {
  uint32_t number = 0;
  bool is_whole = true;  // if not, the time since the last stays unknown
};
// For a client that keeps speech. Its first begins the count.
struct GetUnknownSpeech {
  std::optional<Instant> end;  // with none, only what is overdue
};

// A message's type on the wire is its place in its list, counted from 1. Only ever append.
using Request =
    std::variant<Hello, SetCamera, SetMicrophone, Publish, Watch, RequestKeyFrame, SetCap, SetName,
                 GetMembers, GetStatus, GetInvitation, GetClock, Leave, Act, FollowMeeting, GetAttendance,
                 WatchTiles, SetThumbnail, SetSpeechLevel, Playback, GetOverview, Browse, GetAttendancePart,
                 SetGuest, GuestSpeech, GuestHand, DropGuest, GetFile, PutFile, FileData, EndTransfer,
                 GuestVote, SetGuestLink, GetOwnLink, FollowRemovals, GuestGap, LoseGuest, SpeakTo,
                 GuestSpeakTo, Tally, GetUnknownSpeech>;

enum class RequestType : uint8_t { unreadable };
inline RequestType type_of(const Request& request) { return static_cast<RequestType>(request.index() + 1); }

// From a node to a client.

struct Welcome {
  uint16_t version = kVersion;
  PeerId id;
  Duration deadline{};
  StreamId video{};
  StreamId speech{};
};
struct Refused {
  RequestType request{};
  std::string reason;
};
// Every Publish is answered, in order, by this or by Refused.
struct Published {
  StreamId stream{};
  FrameNumber number = 0;
};
struct Frame : PlayFrame {
  Instant read_at;  // the library's clock reading as it handed the frame over, never after play_by; not sent
};
struct Members {
  std::vector<MemberStatus> all;
};
struct InvitationText {
  std::string text;
};
struct ClockReading {
  Instant now;
};
struct Done {
  std::string json;
};
struct MeetingState {
  std::string json;
};
struct Chat {
  std::string json;
};
struct Attendance {
  std::string csv;
};
struct Captions {
  std::string json;
};
struct Overview {
  std::string json;
};
enum class GuestStanding : uint8_t { catching_up, admitted, waiting, locked_out, removed, no_room };
struct GuestState {
  uint32_t number = 0;
  PeerId id;
  GuestStanding standing = GuestStanding::catching_up;
  bool muted = false;  // by a chair
  bool held = false;   // many microphones are on, and others are louder
  bool hand = false;
  bool recorded = false;  // somebody is recording
  uint64_t question = 0;  // the latest that is open, if any
  uint8_t choices = 0;
  uint8_t counted = 0;  // this guest's choice, from 1

  bool operator==(const GuestState&) const = default;
};
// What has happened to a guest, perhaps while its node was away. Each is zero until it has happened once.
struct GuestPast {
  uint32_t number = 0;
  uint64_t mutes = 0;            // it changes whenever a chair stops their microphone
  uint64_t lowering = 0;         // the same, for their hand
  uint64_t uncounted = 0;        // the latest question that was closed without their last ballot
  uint64_t latest_question = 0;  // the one that was asked last, whether open or not
  uint64_t captioner = 0;        // the order that names one, while there is one
  uint64_t few_copies = 0;  // the open question, while fewer than three other members have their ballot on it

  bool operator==(const GuestPast&) const = default;
};
struct Removed {
  std::vector<PeerId> ids;
};
struct Transfer {
  enum class Stage : uint8_t { fetching, wanted, taken, failed };
  uint32_t transfer = 0;
  Stage stage = Stage::fetching;
  uint32_t bytes = 0;
  std::string text{};  // the id of one that is taken, or why it has failed
};
struct Words {
  std::string json;
};
struct GuestRoom {
  uint32_t number = 0;
  AudienceId room = AudienceId::main_room;      // in which they listen
  AudienceId audience = AudienceId::main_room;  // to which they would speak

  bool operator==(const GuestRoom&) const = default;
};
// To a client that brings people in: speech for any audience but the main room.
struct RoomSpeech {
  PlayFrame frame;
};
struct UnknownSpeech {
  std::optional<Instant> end;  // that of the request
  std::vector<UnknownSpan> spans;
};
// Nobody watches this client's video, so it need publish only its thumbnail. When that ends, a key frame is
// due.
struct ThumbnailOnly {
  bool on = false;
};

using Notice = std::variant<Welcome, Refused, Published, Frame, MissedFrames, TargetRate, KeyFrameWanted,
                            MembersChanged, Members, Status, InvitationText, ClockReading, Done, MeetingState,
                            Chat, Attendance, ThumbnailKeyWanted, FrameRateLimit, Overview, GuestState,
                            Captions, Transfer, FileData, GuestPast, Removed, FrameSizeLimit, Words,
                            GuestRoom, RoomSpeech, UnknownSpeech, ThumbnailOnly>;

}  // namespace tidemesh::api
