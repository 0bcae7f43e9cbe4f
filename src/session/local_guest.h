#pragma once

#include "client/messages.h"
#include "guest/guests.h"
#include "keys/own_keys.h"
#include "node/node.h"
#include "node/own_tracks.h"

namespace tidemesh {

// A person whom a client of the local API has brought in, such as a caller. This does for them what the
// guests' page would: it signs their arrival, hand and speech, and so the meeting has no other kind of
// person. They are sent no media.
class LocalGuest {
 public:
  // `ticket` is that of the link by which they have come, if it has one.
  LocalGuest(Node& node, const api::SetGuest& request, const std::optional<Seed>& ticket);

  Result<> set(Instant now, const api::SetGuest& request);
  void speak(Instant now, Instant handed_at, const api::GuestSpeech& speech);
  void skip_speech(Instant now, uint32_t frames);
  void tally_speech(Instant now);
  void speak_to(AudienceId audience) { believed_ = audience; }
  void set_hand(Instant now, bool up);
  Result<> vote(Instant now, const api::GuestVote& vote);
  // Ends the visit.
  void leave(Instant now);
  // The same, with no goodbye.
  void lose(Instant now, Instant heard_at);
  // Its client has gone, and may bring it back.
  void disconnect(Instant now);

  // Call it in every turn, after the node's notices to guests have been polled. True if it has left the node
  // something to do.
  bool tend(Instant now);
  // Appends the notices of what has changed.
  void tell(Instant now, Bytes& out);

 private:
  // One connection to the node's guests. The node may end it, and the next has another run.
  struct Stay {
    guest::GuestId id;
    std::optional<guest::Greeting> greeting{};
    std::optional<FrameSeal> seal{};
    OwnTrack speech{};
    OwnKeys keys{};
    bool is_taken_in = false;
    bool is_held = false;
  };

  void send(Instant now, guest::Request request);
  void submit(Instant now, meeting::Body body);
  void publish(Instant now, Instant handed_at, ByteView speech);
  void connect(Instant now);
  void arrive(Instant now);
  void take(Instant now, const guest::Notice& notice);
  void take_answer(Instant now, guest::Answer answer);
  void draw_key(Instant now, const guest::DrawKey& draw);
  meeting::Stamp next_stay();
  bool may_speak() const;
  api::GuestState state(Instant now) const;
  api::GuestPast past() const;

  Node& node_;
  api::SetGuest wishes_;
  Identity identity_;
  Seed meeting_secret_;
  std::optional<Seed> ticket_;
  SecretSource secrets_;
  Key connection_;
  std::optional<Stay> stay_;
  meeting::Stamp stamp_ = 0;
  meeting::Stamp last_stay_ = 0;
  uint64_t last_ballot_ = 0;
  Instant voted_at_ = kLongAgo;
  KeyNumber key_number_ = 0;
  bool found_no_room_ = false;
  Instant ping_at_ = kLongAgo;  // or connect, while there is no stay
  Instant review_at_ = kLongAgo;
  std::optional<api::GuestState> told_;
  std::optional<api::GuestPast> told_past_;
  api::GuestRoom told_room_{wishes_.number};
  AudienceId believed_ = AudienceId::main_room;
};

}  // namespace tidemesh
