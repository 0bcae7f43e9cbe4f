#pragma once

#include "client/codec.h"
#include "guest/guests.h"
#include "node/node.h"
#include "session/meeting_follower.h"
#include "webrtc/sctp.h"

namespace tidemesh {

// The part of the local API that a guest may use. It cannot touch the node, or act in its user's name: it
// says what it watches and sends, and is told how the meeting stands.
class GuestSession {
 public:
  GuestSession(Node& node, guest::GuestId id) : node_(node), id_(id) {}

  // One request, with its length in front.
  void handle(Instant now, ByteView request);
  // What has changed since the last call, as bytes for the API channel. It keeps to a modest rate.
  Bytes poll(Instant now);
  // Call it ten times a second.
  void send_news(Instant now, webrtc::Sctp& association);

 private:
  void tell(const api::Notice& notice, Bytes& out);
  void tell_overview(Instant now, const PeerId& guest, Bytes& out);

  Node& node_;
  guest::GuestId id_;
  std::optional<MeetingFollower> follower_;
  std::map<uint8_t, Bytes> told_;      // the last notice of each type
  std::vector<MemberStatus> members_;  // as last told; comparing is far cheaper than writing them out
  std::vector<std::pair<PeerId, FrameNumber>> spoken_;
  Bytes unsent_;
  Allowance allowance_;
  std::optional<api::GetOverview> overview_asked_;
  Allowance overview_allowance_;
  Instant lobby_at_ = kLongAgo;
  Instant status_at_ = kLongAgo;
  uint64_t version_ = 0;
};

}  // namespace tidemesh
