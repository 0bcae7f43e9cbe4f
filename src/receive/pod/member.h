#pragma once

#include <deque>
#include <map>

#include "receive/pod/words.h"

namespace tidemesh::pod {

// A guest's part in the pod of one host: it keeps the links that it is told to, passes records on within the
// upload that was offered, checks the copies that come, and reports them. It is made only once the guest's
// person consents. A value with no clock or socket, for the page as for the lab.
class Member {
 public:
  struct Command {
    enum class Kind : uint8_t {
      open,     // make the link, and give signal() what its other end needs
      connect,  // `bytes` are what the other end gave
      close,
      copy,     // send `bytes` over the link once, or not at all if they have to wait
      word,     // to the host, reliably
      receipt,  // to the host, once
    };
    Kind kind;
    LinkId link = 0;
    Bytes bytes{};
  };

  explicit Member(Rate upload) { offer(upload); }

  // It passes on no more than this in any second, whatever its host orders.
  void offer(Rate upload);
  // Closes every link, and opens none until the next offer.
  void withdraw();

  // From the host.
  void handle_word(ByteView bytes);
  void pass_on(Instant now, const RelayOrder& order);

  // From a link.
  void signal(LinkId link, Bytes bytes) { say(Signal{link, std::move(bytes)}); }
  void note_open(LinkId link, Duration rtt);
  // The record in that message. Nothing unless the host meant it for this guest, and the link is then closed.
  std::optional<ByteView> check(Instant now, LinkId link, ByteView message);

  std::optional<Command> poll(Instant now);
  Instant next_wake() const;
  // What its copies have taken of the uplink.
  uint64_t relayed_bytes() const { return relayed_bytes_; }

 private:
  using Kind = Command::Kind;
  struct Link {
    std::optional<Duration> rtt;  // while it is open
    bool is_closed = false;
  };

  void follow(const Terms& terms);
  void close(LinkId id, Link& link);
  void note_copy(Instant now, CopyNumber number);
  void say(const Word& word, Kind kind = Kind::word) { commands_.push_back({kind, 0, encode(word)}); }

  Rate upload_;
  Instant upload_spent_until_ = kLongAgo;
  uint64_t relayed_bytes_ = 0;
  bool has_withdrawn_ = false;
  TagKey key_{};
  std::map<LinkId, Link> links_;
  bool links_changed_ = false;
  Instant links_told_at_ = kLongAgo;

  CopyNumber newest_ = 0;
  uint64_t came_ = 0;
  int unreported_ = 0;
  Instant reported_at_ = kLongAgo;
  std::deque<Command> commands_;
};

// A relay's mean rate is this share of its offer, and the rest of each second is for bursts.
inline constexpr double kSteadyShare = 0.8;
inline constexpr Duration kLongestBurst = 240ms;

}  // namespace tidemesh::pod
