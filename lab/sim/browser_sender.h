#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "webrtc/sctp_chunk.h"

namespace tidemesh::lab {

// The sending half of a browser's SCTP: the congestion window and the recovery of RFC 9260, 6.3 and 7.2, with
// Chromium's constants. Unlike a node's, it sends no copies and no probes, and any loss halves its window.
class BrowserSender {
 public:
  explicit BrowserSender(webrtc::Tsn first) : first_(first) {}

  void send(webrtc::Message message);
  void handle_ack(Instant now, Reader body);
  // Adds what fits.
  void write(Instant now, Bytes& packet);
  Instant next_wake() const;
  // Not yet sent for the first time.
  size_t buffered_bytes() const { return buffered_bytes_; }

 private:
  enum class State : uint8_t { due, in_flight, acked, abandoned };
  struct Fragment {
    std::shared_ptr<const webrtc::Message> message;
    ByteView bytes;
    uint8_t flags = 0;
    uint16_t number = 0;  // of its message in an ordered channel
    State state = State::due;
    int sends = 0;
    int misses = 0;  // acknowledgements of later fragments since it was last sent
    Instant sent_at;
  };

  webrtc::Tsn end() const { return first_ + std::ssize(fragments_); }
  void begin_burst();
  void set_state(Fragment& fragment, State state);
  void widen(size_t acked_bytes, bool was_full);
  void count_misses(webrtc::Tsn below);
  void halve_threshold();
  void time_out();
  Duration timeout() const;
  void abandon_expired(Instant now);
  bool owes_forward() const;
  bool may_send() const;
  bool begin_message(Instant now);

  std::deque<webrtc::Message> waiting_;
  size_t buffered_bytes_ = 0;
  std::map<uint16_t, uint16_t> numbers_;  // by channel

  std::deque<Fragment> fragments_;  // from the first that the other end is not yet past
  webrtc::Tsn first_;
  size_t due_ = 0;
  size_t flight_bytes_ = 0;

  size_t window_ = 10 * webrtc::kMaxPacketBytes;
  size_t threshold_ = SIZE_MAX;
  size_t acked_in_window_ = 0;
  webrtc::Tsn recovered_at_ = 0;
  bool resend_at_once_ = false;
  int burst_left_ = 0;
  bool has_backlog_ = false;

  std::optional<Duration> rtt_;
  int timeouts_ = 0;  // in a row
  Instant timeout_at_ = kNever;
  Instant forward_at_ = kLongAgo;
};

}  // namespace tidemesh::lab
