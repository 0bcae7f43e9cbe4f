#pragma once

#include <functional>
#include <future>
#include <memory>

#include "field/room_voices.h"
#include "field/stills.h"
#include "guest/guests.h"
#include "webrtc/sctp.h"

namespace tidemesh::field {

// A host's end of its guests' field lines. To the node they are guests like any other, whose frames it hands
// to this and takes from this. A value with no clock or socket, which does nothing until a guest asks.
// Speech is decoded, mixed and encoded on another thread, so that the node's own frames do not wait for that.
class Bridge {
 public:
  using AssociationOf = std::function<webrtc::Sctp*(guest::GuestId)>;

  // With `std::launch::deferred` there is no other thread, as a simulated clock needs.
  Bridge(guest::Guests& guests, AssociationOf association_of, std::launch launch = std::launch::async);
  Bridge(const Bridge&) = delete;
  ~Bridge();

  static bool takes(const webrtc::Message& message) {
    return message.channel >= control_channel && message.channel <= post_channel;
  }
  void handle(Instant now, guest::GuestId id, const webrtc::Message& message);
  // After that: the messages for the other channels that have come by post.
  std::optional<webrtc::Message> poll_post(Instant now, guest::GuestId id);
  void forget(guest::GuestId id);
  bool serves(guest::GuestId id) const { return lines_.contains(id); }

  // Passes speech on, both ways.
  void tend(Instant now);
  Instant next_wake() const { return std::min(voice_due_, answer_due_); }
  // Fills the room that speech leaves: with what `poll_news` has for the API channel, and else with a shared
  // screen. Call it ten times a second for each guest that it serves.
  void fill(Instant now, guest::GuestId id, const std::function<Bytes()>& poll_news);

 private:
  struct Line;
  struct Screen {
    PeerId source;
    KeptScreen kept;
    Instant stalls_at = kNever;
  };

  void open(Instant now, guest::GuestId id);
  void take_answer(Instant now, guest::GuestId id, const webrtc::Message& message);
  void publish_answers(Instant now);
  void begin_mixing();
  void send_voice(Instant now);
  void follow_screens();

  guest::Guests& guests_;
  AssociationOf association_of_;
  std::map<guest::GuestId, std::unique_ptr<Line>> lines_;
  std::launch launch_;
  // While there are lines, one of these two has it.
  std::unique_ptr<RoomVoices> voice_;
  std::future<std::unique_ptr<RoomVoices>> mixing_;
  std::vector<PlayFrame> speech_;  // for the next mixing
  Instant voice_due_ = kNever;
  std::map<StreamId, Screen> screens_;
  Instant answer_due_ = kNever;
};

}  // namespace tidemesh::field
