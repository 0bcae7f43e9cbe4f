#pragma once

#include <functional>
#include <memory>

#include "field/mixed_voice.h"
#include "field/stills.h"
#include "guest/guests.h"
#include "webrtc/sctp.h"

namespace tidemesh::field {

// A host's end of its guests' field lines. To the node they are guests like any other, whose frames it hands
// to this and takes from this. A value with no clock or socket, which does nothing until a guest asks.
class Bridge {
 public:
  using AssociationOf = std::function<webrtc::Sctp*(guest::GuestId)>;

  Bridge(guest::Guests& guests, Duration deadline, AssociationOf association_of);
  Bridge(const Bridge&) = delete;
  ~Bridge();

  static bool takes(const webrtc::Message& message) {
    return message.channel == control_channel || message.channel == voice_channel;
  }
  void handle(Instant now, guest::GuestId id, const webrtc::Message& message);
  void forget(guest::GuestId id);
  bool serves(guest::GuestId id) const { return lines_.contains(id); }

  // Passes speech on, both ways.
  void tend(Instant now);
  Instant next_wake() const { return std::min(voice_ ? voice_->next_due() : kNever, answer_due_); }
  // Fills the room that speech leaves: with what `poll_news` has for the API channel, and else with a shared
  // screen. Call it ten times a second for each guest that it serves.
  void fill(guest::GuestId id, const std::function<Bytes()>& poll_news);

 private:
  struct Line;
  struct Screen {
    PeerId source;
    KeptScreen kept;
  };

  void open(Instant now, guest::GuestId id);
  void publish_answers(Instant now);
  void send_voice(Instant now);
  void follow_screens();

  guest::Guests& guests_;
  Duration deadline_;
  AssociationOf association_of_;
  std::map<guest::GuestId, std::unique_ptr<Line>> lines_;
  std::optional<MixedVoice> voice_;  // while there are lines
  std::map<StreamId, Screen> screens_;
  Instant answer_due_ = kNever;
};

}  // namespace tidemesh::field
