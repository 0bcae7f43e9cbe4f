#pragma once

#include <deque>

#include "base/periodic.h"
#include "keys/key_courier.h"
#include "keys/key_giver.h"
#include "keys/key_search.h"
#include "keys/own_keys.h"

namespace tidemesh {

// Keeps frames from those who have been shut out, whoever passes them on. It draws this node's keys, takes
// others', and passes each on once it has the orders that the key names.
class MediaKeys : public KeyCarrier {
 public:
  MediaKeys(const DeliveryContext& context, Delivery& delivery, meeting::Meeting& meeting, Instant now);
  MediaKeys(const MediaKeys&) = delete;

  // In every turn, and before a frame is encrypted.
  void follow_orders(Instant now, bool is_sending);
  // False, and it must not be sent, unless the key in use is for the audience that this node has now.
  [[nodiscard]] bool encrypt(Instant now, Track own, FrameNumber number, PlainFrame& frame);

  // Asks for its key, if that is not held.
  void expect(Instant now, const DeliveredFrame& frame);
  // False if it has to wait for its key. It is then taken, and given back by take_decrypted().
  bool decrypt_or_keep(Instant now, Instant play_by, DeliveredFrame& frame);
  std::vector<DeliveredFrame> take_decrypted() { return std::exchange(decrypted_, {}); }
  // Of the frames that came in time to be played.
  struct Tally {
    size_t waited = 0;
    size_t lost = 0;  // their keys did not
  };
  const Tally& tally() const { return tally_; }

  // For a host. Null if the delivery carries no keys.
  const meeting::BarrierNames* barriers();
  // False unless that source has signed it.
  bool take(Instant now, const PeerId& source, const MediaKey& key);
  const KeyRing& ring() const { return ring_; }

  bool handle_record(Instant now, Peer from, Reader& in) override;
  void precede_feed(Instant now, Peer to, StreamId stream, Duration may_wait) override {
    giver_.remind(now, to, run_of(stream), may_wait);
    courier_.remind(now, to, run_of(stream), may_wait);
  }
  void follow_deadline() { ring_.set_deadline(context_.deadline); }
  void handle_gone(Peer peer) { giver_.forget(peer); }
  void handle_timeout(Instant now);
  Instant next_wake() const { return std::min(giver_.next_wake(), courier_.next_wake()); }

 private:
  struct Kept {
    Instant play_by;
    DeliveredFrame frame;
  };

  void handle(Instant now, Peer from, const GivenKeys& given);
  void handle(Instant now, Peer from, const KeyWithheld& withheld);
  void handle(Instant now, const SealedKeys& sealed);
  void check(Instant now, RunTag run, KeyRing::Source& source);
  void release_kept(Instant now);

  const DeliveryContext context_;
  Delivery& delivery_;
  const meeting::Meeting& meeting_;
  const bool is_carried_;
  meeting::Barriers barriers_;
  bool must_check_ = false;  // the orders have changed
  KeyRing ring_;
  KeyGiver giver_;
  KeySearch search_;
  KeyCourier courier_;
  KeySchedule schedule_;
  OwnKeys own_;
  KeyNumber own_number_ = 0;

  std::deque<Kept> kept_;
  std::vector<DeliveredFrame> decrypted_;
  Tally tally_;
  Periodic tidying_;
};

}  // namespace tidemesh
