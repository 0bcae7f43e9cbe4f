#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <memory>
#include <utility>

#include "base/id_map.h"
#include "guest/pod/relay_line.h"
#include "receive/pod/words.h"
#include "wire/keys.h"

namespace tidemesh::pod {

using GuestId = uint32_t;
using PodId = uint32_t;

// A host's part in its pods: who is linked to whom, which relay carries each symbol, and the repair of what
// receipts show to be lacking. A guest that has not consented is never named to another, nor given an order.
// A value with no clock or socket.
class Host {
 public:
  // A guest that is being sent the meeting.
  struct Seated {
    GuestId id;
    Duration rtt;
    Duration grace;   // how long after a frame's `play_by` a record may still be of use to it, less that rtt
    bool is_sending;  // it then needs its upload for itself
  };
  struct Frame {
    DatedFrame& dated;
    Instant play_by;
    bool urgent;
  };
  // For the guest's own line: a record for its next bundle, or a word if it never expires.
  struct Output {
    GuestId to;
    SharedBytes bytes;
    Instant expires = kNever;
    bool urgent = false;
    // Only a guest's own symbols wait for a full bundle, and need mixes.
    enum class Kind : uint8_t { own, order, spare } kind = Kind::own;
  };

  Host(Duration deadline, const Seed& secret) : deadline_(deadline), keys_(secret) {}
  void set_deadline(Duration deadline) { deadline_ = deadline; }

  // False if it is malformed.
  bool handle_word(Instant now, GuestId from, ByteView bytes);
  void forget(GuestId id);
  // Call it several times a second. Whoever is not in `seated` leaves its pod at once. Others join one only
  // while the host `is_short`.
  void review(Instant now, std::span<const Seated> seated, bool is_short);
  std::optional<PodId> pod_of(GuestId id) const;
  // To most of the relays in its pod.
  bool is_linked(GuestId id) const;

  // What is handed to a line now waits so long in this node. Call it whenever that has grown. No copy is then
  // taken for lost that may only have been held up here: its repair would lengthen the same queue.
  void note_queue(Instant now, Duration queue);
  // The same for the least queue that the round trips to a guest have met, several times a second.
  void note_line(GuestId id, Duration queue);
  // Gets the frame to these guests of one pod.
  void spread(Instant now, const Frame& frame, std::span<const GuestId> viewers);

  void handle_timeout(Instant now);
  Instant next_wake() const { return repair_at_; }
  std::vector<Output> take_output() { return std::exchange(output_, {}); }

 private:
  struct Guest;
  // One way of a link.
  struct Way {
    Guest* to = nullptr;
    LinkId id = 0;
    std::optional<Duration> rtt;  // while this end says that it is open
    bool is_open = false;         // and the other end too
    int signals = 0;
    int dials = 0;  // in a row that came to nothing, or soon failed
    Instant dialled_at;
    Instant clear_at = kLongAgo;  // when the browser's window will be empty again
    int misses = 0;               // in a row
    Instant rests_until = kLongAgo;
  };
  // On its way through a relay.
  struct Copy {
    CopyNumber number;
    SharedBytes record;
    Instant due;  // at its guest, if it did not wait in this node
    Instant expires;
    bool urgent;
    GuestId relay;
    std::shared_ptr<size_t> spares;  // of its generation, that no loss has used up; null if it had none
  };
  struct Guest {
    Seated seat;
    TagKey key;
    RelayLine line;
    std::optional<Duration> queue;  // since the last review
    std::optional<PodId> pod;
    size_t place = 0;  // in its pod
    bool consents = true;
    Instant out_until = kLongAgo;  // after it has withdrawn, or could not be reached
    int times_out = 0;
    bool has_been_linked = false;
    bool owes_terms = false;

    Instant line_clear_at = kLongAgo;  // of its uplink, as far as orders fill that
    Instant spent_until = kLongAgo;    // of its offer

    CopyNumber last_number = 0;
    std::vector<Copy> awaited;
    Instant silent_until = kLongAgo;  // its receipts have stopped, as a closed tab's do

    // By the other end's place. Last, so that what a choice of relay reads of the rest lies together.
    std::array<Way, kMostMembers> ways{};

    bool relays() const { return line.is_offered() && !seat.is_sending; }
  };
  using Pod = std::array<Guest*, kMostMembers>;

  // links.cpp
  void join(Guest& guest);
  void leave(Guest& guest);
  void send_out(Instant now, Guest& guest);
  void review_links(Instant now, Guest& guest);
  static bool may_dial(Instant now, const Guest& guest);
  void dial(Instant now, Guest& a, Guest& b);
  void hang_up(Guest& a, Guest& b);
  void note_open(Guest& guest, const OpenLinks& open);
  void pass_signal(Guest& from, const Signal& signal);
  void give_terms();

  // spreading.cpp
  struct Viewer;
  struct Parcel;
  using Viewers = boost::container::static_vector<Viewer*, kMostMembers>;
  void spread_generation(Instant leaves, const Frame& frame, size_t generation, std::span<Viewer> viewers);
  void spread_symbol(const Parcel& parcel, Viewers viewers);
  Guest* choose_relay(const Parcel& parcel, const Viewers& viewers) const;
  void give_order(const Parcel& parcel, Guest& relay, Viewers& viewers);
  static std::optional<Instant> arrival(const Parcel& parcel, const Guest& relay, Instant at,
                                        const Viewer& viewer);

  // repair.cpp
  void take_receipt(Instant now, Guest& guest, const Receipt& receipt);
  // Sends what should have been reported that long ago, and has not.
  void repair(Instant now, Guest& guest, Duration patience);
  Duration held_up(Instant now) const;
  void review_lines(Instant now);
  void note_fate(Instant now, const Guest& guest, const Copy& copy, bool came);

  Duration deadline_;
  SecretSource keys_;
  IdMap<GuestId, Guest> guests_;  // who have consented
  std::vector<Pod> pods_;
  LinkId last_link_ = 0;
  Instant repair_at_ = kNever;
  Duration queue_{};
  Duration lateness_{};       // of copies, beyond what is reckoned: it grows while too many are overdue
  double early_repairs_ = 0;  // that may yet be made though they could wait
  std::deque<std::pair<Instant, Duration>> holdups_;  // until when each counts; later ones are shorter
  std::vector<Output> output_;
};

// By how much a copy may be later than was reckoned: jitter on two hops, and a batch at each end.
inline constexpr Duration kDueMargin = 7ms;

}  // namespace tidemesh::pod
