#pragma once

#include "keys/key_ring.h"
#include "receive/guest_inbox.h"

namespace tidemesh::lab {

// A guest's inbox, with the checking and decrypting for which web/src/guest/decoder.ts turns to its browser.
class GuestDecoder {
 public:
  GuestDecoder(std::deque<Event>& events, const Seed& secret, Duration deadline, Instant now)
      : secret_(secret), deadline_(deadline), inbox_(events, deadline, now), keys_(secret, deadline) {}

  void set_deadline(Duration deadline, Duration extension) {
    deadline_ = deadline + extension;
    inbox_.set_deadline(deadline, extension);
  }

  std::vector<RelayOrder> take(Instant now, GuestInbox::LineId line, Duration ahead, ByteView message);
  void take_copy(Instant now, Duration ahead, ByteView record);
  void add_key(Instant now, const PeerId& source, const MediaKey& key);
  void handle_timeout(Instant now) { inbox_.handle_timeout(now); }
  Instant next_wake() const { return inbox_.next_wake(); }

 private:
  void check_all(Instant now);
  void check(Instant now, GuestInbox::Sealed sealed);

  const Seed secret_;
  Duration deadline_;
  GuestInbox inbox_;
  std::map<std::pair<StreamId, PeerId>, FrameSeal> seals_;
  KeyRing keys_;
  std::vector<GuestInbox::Sealed> keyless_;
};

}  // namespace tidemesh::lab
