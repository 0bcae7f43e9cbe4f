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
  // All of a node's guests share one outline.
  GuestSession(Node& node, Outline& outline, guest::GuestId id) : node_(node), outline_(outline), id_(id) {}

  // One request, with its length in front.
  void handle(Instant now, ByteView request);
  // What has changed since the last call, as bytes for the API channel. It keeps to a modest rate.
  Bytes poll(Instant now);
  // The same, but first whatever send_news() has left unsent.
  Bytes take_news(Instant now) { return unsent_.empty() ? poll(now) : std::exchange(unsent_, {}); }
  // Call it ten times a second. `beside` is how much that is unacknowledged may be a file's.
  void send_news(Instant now, webrtc::Sctp& association, size_t beside = 0);

 private:
  void browse(const api::Browse& request);
  void tell_members(Instant now, const Member& guest, Bytes& out);
  void tell(const api::Notice& notice, Bytes& out);
  void tell_overview(Instant now, const PeerId& guest, Bytes& out);
  void tell(uint8_t type, Bytes body, Bytes& out);

  Node& node_;
  Outline& outline_;
  guest::GuestId id_;
  std::optional<MeetingFollower> follower_;
  std::map<uint8_t, Bytes> told_;  // the last notice of each type
  Browsing browsing_;
  // As last told: the guest itself, and the outline's edition if it was inside.
  std::optional<std::pair<MemberStatus, std::optional<uint64_t>>> members_;
  std::pair<AudienceId, std::string> listening_;  // its room and its language then
  std::vector<std::pair<PeerId, FrameNumber>> spoken_;
  Bytes unsent_;
  Allowance allowance_;
  std::optional<api::GetOverview> overview_asked_;
  Allowance overview_allowance_;
  Instant lobby_at_ = kLongAgo;
  Instant status_at_ = kLongAgo;
};

}  // namespace tidemesh
