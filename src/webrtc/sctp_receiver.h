#pragma once

#include <map>
#include <optional>

#include "base/ring.h"
#include "webrtc/sctp_chunk.h"

namespace tidemesh::webrtc {

// Puts messages together from their fragments, and says which of those have come.
class SctpReceiver {
 public:
  static constexpr size_t kWindowBytes = 1 << 20;

  explicit SctpReceiver(Tsn first = 0) : through_(first - 1) {}

  // False if the other end has overrun the window.
  bool handle_data(uint8_t flags, Reader body);
  void handle_forward(Reader body);
  // So many fragments between those two were lost, and are not to be sent again. If no other is missing
  // there, they are acknowledged as if they had come.
  void excuse(Tsn after, Tsn before, size_t lost);
  // For an association on which nothing is worth sending again. From now on every fragment up to the newest
  // is acknowledged, whether it came or not, so random loss does not close the other end's congestion window.
  // Whoever calls this takes over congestion control.
  void forgive_losses() { forgiven_ = forgiven_.value_or(through_); }
  bool owes_ack() const { return owes_ack_; }
  size_t held() const { return fragments_.size(); }
  void write_ack(Bytes& packet);
  std::optional<Message> poll_message();

 private:
  struct Fragment {
    uint8_t flags;
    uint16_t channel;
    Bytes bytes;
  };
  using Fragments = std::map<Tsn, Fragment>;

  Tsn newest() const { return beyond_.empty() ? through_ : beyond_.back(); }
  // False if it had come before.
  bool note_arrival(Tsn tsn);
  void give_up_through(Tsn tsn);
  void advance();
  void assemble_around(Fragments::iterator one);
  void erase(Fragments::iterator first, Fragments::iterator end);

  Tsn through_;               // all up to here has come, or has been given up
  Tsn forwarded_ = through_;  // the last that the other end gave up
  std::vector<Tsn> beyond_;   // what has come after a gap, in order
  Fragments fragments_;
  size_t held_bytes_ = 0;
  Ring<Message> messages_;
  bool owes_ack_ = false;
  int single_acks_ = 0;
  std::optional<Tsn> forgiven_;  // all up to here has been acknowledged; nothing unless losses are forgiven
};

}  // namespace tidemesh::webrtc
