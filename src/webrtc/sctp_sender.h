#pragma once

#include <map>
#include <set>
#include <utility>

#include "base/line_report.h"
#include "base/ring.h"
#include "webrtc/sctp_chunk.h"

namespace tidemesh::webrtc {

// Cuts messages into fragments, and sends each again until it has come or has expired. It has no congestion
// window (RFC 9260, 7), which random loss would close: its user paces it, and offers less when the reports
// call for that, as RFC 8085, 3.1 lets a media flow do. journal/guests.md has the figures for both.
class SctpSender {
 public:
  explicit SctpSender(Tsn first) : first_(first), next_(first) {}

  void set_window(size_t bytes) { window_ = bytes; }
  void send(Message message);
  void handle_ack(Instant now, Reader body);
  // Adds what fits. It begins a message that does not expire only while the packet is shorter than `room`.
  void write(Instant now, Bytes& packet, size_t room = SIZE_MAX);
  Instant next_wake() const;
  // Its path has no room, as when TCP's window is full. What expires in that backlog counts as lost.
  void hold_back() { is_held_back_ = !expiring_.empty(); }
  // From now on what expires goes first and only once, and no acknowledgement is hurried.
  void be_thrifty() { thrifty_ = true; }
  bool has_expiring() const { return !expiring_.empty() || (next_ < end() && !reliable_went_last_); }
  // Messages that do not expire, and have yet to be begun.
  size_t reliable_waiting() const { return reliable_.size(); }

  // Of the messages that do not expire, all that has not been acknowledged.
  size_t reliable_bytes() const { return reliable_bytes_; }
  size_t in_flight() const { return flight_.size(); }
  // Covers the time since the last call.
  LineReport take_report() { return std::exchange(report_, {}); }
  // Hints, for a little before handle_ack() and write().
  void expect_ack() const { flight_.prefetch_from(0, std::min(flight_.size(), kFragmentsFetched)); }
  void expect_write() const { flight_.prefetch_from(flight_.size() - 1, 3); }

 private:
  static constexpr size_t kFragmentsFetched = 24;

  // It fills one line of the cache.
  struct alignas(64) Fragment {
    Bytes bytes;  // until it is acknowledged
    Instant expires = kNever;
    Instant sent_at{};
    uint64_t turn = 0;  // counts every sending of any fragment
    int sends = 0;
    uint16_t size = 0;
    uint16_t channel = 0;
    uint16_t number = 0;  // of its message in an ordered channel
    uint8_t flags = 0;
    bool is_timed = false;
    bool acked = false;
    bool asked = false;  // to be acknowledged at once
  };

  Fragment& at(Tsn tsn) { return flight_[static_cast<size_t>(tsn - first_)]; }
  Tsn end() const { return first_ + static_cast<Tsn>(flight_.size()); }
  bool may_begin() const;
  bool begin_message(Instant now, bool has_room);
  void measure(Duration rtt);
  Duration patience() const;
  void find_losses(Instant now);
  void write_forward(Instant now, Bytes& packet);
  void write_skip(Instant now, Bytes& packet);
  void note_gap_before(Instant now, Tsn tsn);
  bool write_fragment(Instant now, Tsn tsn, Bytes& packet);

  Ring<Message> expiring_;
  Ring<Message> reliable_;
  bool reliable_went_last_ = false;
  bool thrifty_ = false;
  bool is_held_back_ = false;
  size_t reliable_bytes_ = 0;
  std::map<uint16_t, uint16_t> numbers_;  // by channel

  Ring<Fragment> flight_;  // from the first that the other end is not yet past
  Tsn first_;
  Tsn next_;  // the first that has never been sent
  std::set<Tsn> lost_;
  Ring<std::pair<Instant, Tsn>> lone_;  // each was the last before a pause, and is sent again then
  size_t flight_bytes_ = 0;
  size_t window_ = 0;

  uint64_t turns_ = 0;
  uint64_t acked_turn_ = 0;
  Duration rtt_ = 100ms;
  Duration deviation_ = 25ms;
  Duration reordering_{};  // how much longer an overtaken fragment has proved to need
  bool measured_ = false;
  Instant review_at_ = kNever;  // when a fragment that was overtaken will count as lost
  Instant probe_at_ = kNever;
  int probes_ = 0;  // since anything was acknowledged
  Instant forward_at_ = kLongAgo;
  Instant asked_at_ = kLongAgo;
  LineReport report_;
};

}  // namespace tidemesh::webrtc
