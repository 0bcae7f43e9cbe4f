#pragma once

#include "files/throttle.h"
#include "guest/guests.h"
#include "node/node.h"
#include "session/file_session.h"
#include "webrtc/sctp.h"

namespace tidemesh {

// Files on their way to and from the guests of one node, on a channel of their own. The host paces both ways,
// a packet at a time, so that neither makes a queue for a frame to wait in.
class GuestTransfers {
 public:
  // Gives a guest's association, and notes that it may have something to send. Null if it has gone.
  using Association = std::function<webrtc::Sctp*(guest::GuestId)>;
  GuestTransfers(Node& node, Association association) : node_(node), association_(std::move(association)) {}

  // One request, with its length in front.
  void handle(Instant now, guest::GuestId id, ByteView message);
  // Call ten times a second.
  void report(Instant now, guest::GuestId id, const LineReport& report);
  void forget(guest::GuestId id) { guests_.erase(id); }
  // So many of the bytes that the guest has yet to acknowledge may be a file's.
  size_t window(guest::GuestId id) const;

  // Call in every turn.
  void send(Instant now);
  Instant next_wake() const { return guests_.empty() ? kNever : send_at_; }

 private:
  static constexpr Rate kTopRate = Rate::from_kbps(12'000);

  struct Way {
    files::Throttle throttle{Rate{}, kTopRate};
    Allowance pace;
    size_t bytes = 0;  // since the last report
  };
  struct Guest {
    FileSession session;
    Way down{};
    Way up{};
    std::optional<Rate> room{};                       // on a downlink that is known to be short
    std::deque<std::pair<size_t, Instant>> grants{};  // that are yet to be met, and when each was given
    std::optional<Duration> grant_takes{};            // the least since the last report
    Duration grant_took = Duration::max();            // in the round before
    Duration least_grant_takes = Duration::max();     // and ever
    Allowance requests{};
    Instant reported_at = kLongAgo;
  };

  std::optional<PeerId> admitted(guest::GuestId id) const;
  void send_news(Instant now, guest::GuestId id, Guest& guest);
  bool send_data(Instant now, guest::GuestId id, Guest& guest);
  void send_grant(Instant now, guest::GuestId id, Guest& guest);
  void tell(guest::GuestId id, const api::Transfer& news);

  Node& node_;
  Association association_;
  std::map<guest::GuestId, Guest> guests_;
  guest::GuestId served_last_ = 0;
  Allowance upload_;  // for all together
  Instant send_at_ = kLongAgo;
};

}  // namespace tidemesh
