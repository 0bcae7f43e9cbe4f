#pragma once

#include "session/local_guest.h"

namespace tidemesh {

// The persons whom one client has brought in, by its own numbers for them.
class LocalGuests {
 public:
  // Twice as many as a node takes in.
  static constexpr size_t kMost = 2 * meeting::kMostGuestsOfOneHost;

  explicit LocalGuests(Node& node) : node_(node) {}

  Result<> set_link(const api::SetGuestLink& request);
  void follow_removals();
  Result<> set(Instant now, const api::SetGuest& request);
  Result<> speak(Instant now, Instant handed_at, const api::GuestSpeech& request);
  Result<> tally_speech(Instant now, const api::Tally& request);
  Result<> skip_speech(Instant now, const api::GuestGap& request);
  Result<> set_hand(Instant now, const api::GuestHand& request);
  Result<> speak_to(const api::GuestSpeakTo& request);
  Result<> vote(Instant now, const api::GuestVote& request);
  Result<> drop(Instant now, const api::DropGuest& request);
  Result<> lose(Instant now, Instant heard_at, uint32_t number);
  void disconnect(Instant now);
  // The client listens for other people, and not for this node's user.
  bool is_a_bridge() const { return follows_removals_ || !guests_.empty(); }

  // Appends the notices for the client to `out`. True if the node needs another turn.
  bool tend(Instant now, Bytes& out);

 private:
  Result<LocalGuest*> find(uint32_t number);
  void tell_of_removals(Bytes& out);

  Node& node_;
  std::map<uint32_t, LocalGuest> guests_;
  std::optional<Invitation> link_;  // by which the next ones come, if not by the node's own
  bool follows_removals_ = false;
  std::optional<uint64_t> orders_followed_;  // their hash
  std::optional<std::set<PeerId>> told_removed_;
};

}  // namespace tidemesh
