#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>

#include "base/algorithms.h"
#include "base/id_map.h"
#include "base/periodic.h"
#include "base/playback.h"
#include "coding/bundler.h"
#include "control/key_frames.h"
#include "control/own_voices.h"
#include "control/size_changes.h"
#include "guest/company.h"
#include "guest/dispatch.h"
#include "guest/intake.h"
#include "guest/key_duties.h"
#include "guest/last_hop.h"
#include "guest/processor_room.h"
#include "guest/receipts.h"
#include "guest/referrals.h"
#include "guest/room.h"
#include "guest/seat.h"
#include "keys/media_keys.h"
#include "meeting/meeting.h"
#include "relay/delivery.h"

namespace tidemesh::pod {
class Host;
}

namespace tidemesh::guest {

// The host's own name for one connection, never used again.
using GuestId = uint32_t;
inline constexpr GuestId kNoGuest = UINT32_MAX;

struct Outgoing {
  GuestId to;
  Notice notice;
  Instant expires = kNever;  // it is of no use if it arrives later; otherwise it must arrive, and in order
  bool urgent = false;
};

// What a host knows of how one guest is doing.
struct Reading {
  GuestId id;
  ShortId who;
  bool is_walled;  // it can reach only open members
  Circumstances around{};
  Playback sent{};  // its pictures, as far as the host can tell
};

// The guests of one node: whom it takes in, what it sends them, and what it passes on for them. A value with
// no clock or socket, which knows nothing of WebRTC. Whatever carries its messages must have proved that they
// come over the connection that connect() named.
class Guests {
 public:
  Guests(const DeliveryContext& context, Delivery& delivery, meeting::Meeting& meeting, MediaKeys& keys,
         OwnVoices& voices, size_t most, const Key& secret, Instant now);
  ~Guests();

  // For the transport. Calls about an unknown id do nothing.

  void connect(GuestId id, const Key& connection);
  void handle(Instant now, GuestId id, Request request);
  void report(Instant now, GuestId id, const LineReport& report);
  void disconnect(Instant now, GuestId id);
  std::optional<Outgoing> poll_notice();
  Channel channel_of(const Outgoing& outgoing) const;
  // Every packet to a guest needs a turn, and must then be counted with all its headers. That may
  // bring further notices, which are to be polled before the next packet.
  bool has_turn(Instant now) const { return context_.uplink.is_guests_turn(now); }
  Instant next_turn() const { return context_.uplink.ready_at(); }
  void count_sent(Instant now, size_t packet_bytes, bool more_waits);
  Rate room() const;
  // So many of those bytes give way to all else, so nothing is set aside for them.
  void count_as_passing(size_t packet_bytes) { probed_bytes_ += packet_bytes; }
  struct SpareLine {
    std::optional<Duration> rtt;  // with no queue
    std::optional<Rate> room;     // beside the call, if its downlink is known to be short
  };
  SpareLine spare_line(GuestId id) const;

  // For a guest who is on this machine. It takes none of the upload, and is not held to `most`. Its notices
  // are set aside by poll_notice().

  GuestId connect_local(const Key& connection);
  std::optional<Notice> poll_local_notice(GuestId id);

  // As Node::tally_speech(). Any message from a browser's page does that, since it then tells of its gaps.
  void tally_speech(Instant now, GuestId id);
  // Of those who have had a microphone on. False if nobody is here.
  bool add_tallies(Instant now, std::vector<SpeechTally>& tallies) const;

  // Each once.
  std::vector<AudienceId> rooms_of_local_guests() const;

  // What a guest asks through the local API, once it has been taken in.

  void watch(GuestId id, Watch watch);
  void set_camera(Instant now, GuestId id, std::optional<RateRange> range);
  void set_thumbnail(Instant now, GuestId id, Rate rate);
  void set_microphone(Instant now, GuestId id, bool on);
  void set_speech_level(Instant now, GuestId id, AudioLevel level);
  void request_key_frame(Instant now, GuestId id, const PeerId& source);
  // Nothing until it has been taken in.
  std::optional<Member> member(GuestId id) const;
  // The cameras and microphones that it wants and is not sent.
  std::vector<std::pair<PeerId, Track>> shed_for(GuestId id) const;
  // How many frames each voice that it is sent has had, whether or not they reached this node.
  std::vector<std::pair<PeerId, FrameNumber>> spoken_for(Instant now, GuestId id) const;

  // For the bridge of field lines, in bridging.cpp.

  // From now on what it would be sent comes out of take_bridged(). False unless it has shown the invitation.
  bool bridge(GuestId id);
  // Decrypted, and once for all such guests.
  std::vector<PlayFrame> take_bridged() { return std::exchange(bridged_, {}); }
  // Null unless it may hear the meeting.
  const PeerId* listener(GuestId id) const;
  AudienceId room_of(const PeerId& listener) const { return meeting_.placement().company_of(listener); }
  std::optional<StreamId> first_video(GuestId id) const;

  // For the node.

  // A frame that has passed its seal, or one of this node's own.
  void forward(Instant now, const PeerId& signer, StreamId stream, FrameNumber number,
               const PlainFrame& frame, const ClockInterval& clock);
  void handle(const MeshEvent& event);
  // The context has another.
  void follow_deadline();
  Duration deadline() const { return context_.deadline; }
  // Who may be seen and heard has changed.
  void invalidate();
  // Brings wanted() up to date, and says whether it has changed.
  bool refresh(Instant now);
  // All that they are to be sent, most important first.
  const std::vector<StreamId>& wanted() const { return wanted_; }
  void handle_timeout(Instant now);
  // How long each turn of the node's loop took, for guests or not.
  void note_turn(Duration work) { processor_.note_turn(work); }
  Instant next_wake() const;
  // Sends them elsewhere.
  void leave(Instant now);
  size_t count() const;
  // For the chairs' overview. Nothing for one who is not admitted.
  std::optional<Reading> reading(Instant now, GuestId id) const;
  std::vector<Reading> readings(Instant now) const;
  // The upload that guests could have here, and how many may share it.
  std::pair<Rate, size_t> usable_room() const;
  bool is_here(GuestId id) const { return guests_.contains(id) && guests_.at(id).is_here(); }
  bool is_sent_pictures(GuestId id) const {
    return is_here(id) && std::ranges::any_of(guests_.at(id).fitting, is_picture);
  }
  // Its page is of another version. It is never taken in, but is led as far as the lobby, which says why.
  bool is_outdated(GuestId id) const { return guests_.contains(id) && guests_.at(id).is_outdated; }
  // It carries frames for a guest who is here.
  bool is_lane(GuestId id) const;
  // It has shown the invitation, and has yet to say who it is.
  bool is_in_lobby(GuestId id) const {
    return guests_.contains(id) && guests_.at(id).greeted && !guests_.at(id).hosting;
  }

 private:
  struct Taken {
    Instant since = kNever;
    Instant named_at = kLongAgo;  // when a frame last said whose it was
    KeyNumber key = 0;            // the latest of its source's that the guest has been sent
    size_t lesser = 0;            // how many streams come after it in the guest's list
  };
  struct Guest {
    Key connection;
    RunTag run;
    bool greeted = false;
    bool is_outdated = false;
    bool is_bridged = false;
    bool is_local = false;
    Duration extension{};      // as its hello said, and fixed once it has arrived
    Instant lane_at = kNever;  // when it first had one
    bool awaits_lane = false;
    Instant tallied_at = kNever;
    std::vector<Notice> local_notices{};
    GuestId lane_of = kNoGuest;
    Allowance work;
    std::optional<Company> company;           // as it has been told
    std::set<meeting::EntryId> grounds;       // that it has been sent
    std::optional<meeting::Hosting> hosting;  // as the meeting has been told
    uint64_t orders_seen = 0;                 // the sum of the ids of all, when its own were last picked out
    uint64_t orders_given = 0;                // and of those
    Intake intake;
    bool is_speech_held = false;  // as it has been told
    KeyDuties keys;
    bool is_owed_doors = false;  // they were left out of its last greeting
    Instant arrived_at = kLongAgo;
    Instant spoke_at = kNever;
    Instant announced_at = kNever;             // when the meeting was first told of a track of its
    Instant contested_at = kNever;             // when another claim to its run was first heard of
    std::vector<RunTag> present_at_arrival{};  // of the members, in order
    OwedReceipts receipts;
    std::optional<std::tuple<RunTag, uint64_t, meeting::EntryId>>
        refused{};                                            // a message, by its run and number
    std::map<meeting::Signal::Kind, meeting::Entry> signals;  // that came too fast

    bool open_only = false;  // as its latest hello said
    Rate stated_need;        // and its latest ping
    RunTag stated_host{};
    bool was_handed_on = false;
    Instant offer_lasts_until = kLongAgo;
    std::optional<Arrive> outrun;  // it came too late for the seat that it had been offered
    Referrals referrals;
    mutable Demand counted;  // in demand_

    std::optional<Seat> seat;  // once it has said what it watches
    Downlink downlink;
    LastHop last_hop;
    Instant timed_at = kLongAgo;  // as a standby
    Ways least_ways;              // as it has been told
    Bundler bundler;
    // Since the last tick: the records that were meant for it, and those of its pod's that went by its line.
    size_t watched_bytes = 0;
    size_t pod_bytes = 0;
    bool is_in_pod = false;
    bool is_linked = false;       // to most of that pod's relays
    Instant heard_at = kLongAgo;  // anything, if only an acknowledgement
    boost::container::flat_map<StreamId, Taken> taken;
    KeyFrameAllowance key_frames;
    std::vector<StreamId> fitting;  // those of `taken` that are not the old size of a picture
    SizeChanges size_changes;

    // Spends from its allowance of work.
    bool afford(Instant now);
    bool is_far() const { return extension > 0ms; }
    bool is_here() const { return hosting && hosting->stage == meeting::Hosting::Stage::here; }
  };
  // One that some guest wants.
  struct Stream {
    PeerId source;
    FrameSeal seal;
    Rate rate;
    size_t bytes = 0;  // since the last tick
    FrameNumber next = 0;
  };

  Guest* find_here(GuestId id);
  // Null unless the meeting lists this very key under its run.
  const GuestMember* admitted(const Guest& guest) const;
  void tell(GuestId id, Notice notice) { outbox_.push_back({id, std::move(notice)}); }

  // greeting.cpp
  void greet(GuestId id, Guest& guest, const Hello& hello);
  void answer(Instant now, GuestId id, Guest& guest, Ping ping);
  Ways least_ways_of(const Guest& guest) const;
  void prove_self(Instant now, GuestId id, Guest& guest);
  void send_greeting(GuestId id, Guest& guest);
  bool may_know_doors(const Guest& guest) const;

  // testimony.cpp
  void bear_witness(Instant now, GuestId id, Guest& guest, const PeerId& about);

  // own_orders.cpp
  void give_own_orders(GuestId id, Guest& guest);
  void take_own_orders(Instant now, Guest& guest, const OwnOrders& own);

  // arrival.cpp
  RunTag draw_run();
  void take_in(Instant now, GuestId id, Guest& guest, const Arrive& arrival);
  bool needs_another_run(Instant now, Guest& guest) const;
  void see_off(Instant now, Guest& guest, meeting::End end);
  void dismiss(Instant now, GuestId id, Guest& guest, Answer::Verdict why);

  // submitting.cpp
  void submit(Instant now, GuestId id, Guest& guest, meeting::Entry entry);
  Result<> submit_message(Instant now, Guest& guest, meeting::Entry entry);
  void submit_signals(Instant now, Guest& guest);
  void give_receipts(Instant now, GuestId id, Guest& guest);

  // publishing.cpp
  bool may_send(const Guest& guest, Track track) const;
  void follow_tracks(Instant now, GuestId id, Guest& guest);
  void steer_camera(Instant now, GuestId id, Guest& guest);
  void publish(Instant now, Guest& guest, const Publish& published);
  void pass_on(Instant now, Guest& guest, Track track, FrameNumber number, PlainFrame frame);
  void publish_early(Instant now, Guest& guest, const stripe::Piece& piece);
  void forget_rested_cameras(Instant now);

  // far.cpp
  Duration deadline_of(const Guest& guest) const { return context_.deadline + guest.extension; }
  void measure_remoteness(Instant now);
  Duration price_of_remoteness(const Guest& guest) const;
  void refer_if_too_remote(Instant now, GuestId id, Guest& guest);
  void release_held(Instant now);
  void follow_far_lane(Instant now, Guest& guest);

  // voices.cpp
  void follow_voice(GuestId id, Guest& guest);

  // lane.cpp
  void offer_lane(GuestId id, Guest& guest);
  void answer_lane(Instant now, GuestId id, Guest& lane, LanePing ping);
  void take_symbol(Instant now, GuestId id, Guest& guest, const Symbol& symbol);
  void handle_lane(Instant now, GuestId id, Guest& lane, const Request& request);

  // placing.cpp
  Rate need_of(const Guest& guest) const { return need_at(guest, cost_factor(guest)); }
  Rate need_at(const Guest& guest, double cost_factor) const;
  double cost_factor(const Guest& guest) const;
  Rate watched_by(const Guest& guest) const;
  Rate capacity() const { return processor_.within(context_.uplink.capacity_with_guests()); }
  Rate most_for_seats() const { return most_for_guests(capacity(), relaying_) * (1 - squeeze_); }
  double fullness_of(const Demand& demand) const;
  size_t most_beside(const Guest& guest) const;
  Rate booking_of(const Guest& guest) const;
  Demand demand_of(const Guest& guest) const;
  Demand demand_without(const Guest* guest) const;
  // Until it has said who it is, it may be admitted.
  std::optional<Duration> price_for(const Guest& guest,
                                    meeting::Standing standing = meeting::Standing::admitted) const;
  double fullness_for(const Guest& guest, Demand demand) const;
  Duration standby_price_for(const Guest& guest) const;
  bool is_full_for(const Guest& guest) const;
  std::optional<GuestId> giving_way_to(const Guest& guest, meeting::Standing standing) const;
  Duration own_delay(const Guest& guest) const;
  void refer_to_nearer(Instant now, GuestId id, Guest& guest);
  void make_room(Instant now);

  // seating.cpp
  bool is_served(const Guest& guest) const {
    return guest.seat && meeting_.serves_guests() && admitted(guest);
  }
  Rate rate_of(StreamId stream) const;
  std::vector<StreamId> take_streams(Instant now, Guest& guest, std::vector<StreamId> streams);
  void forget_streams_that_changed_hands();

  // sharing.cpp
  struct Shares {
    Rate seated, newcomer;  // the most that each may take of this node
  };
  static bool is_new(Instant now, const Guest& guest);
  void follow_drops();
  Rate saved_by_shrinking(StreamId video) const;
  Rate present_need(const Guest& guest) const;
  void shrink_rare_pictures(Instant now);
  Shares share_out(Instant now);

  // forwarding.cpp
  void ask_for_key_frame(Instant now, Guest& guest, StreamId stream);
  void tell_delivery();
  void dispatch(Instant now);
  Rate pace_for_guests() const;
  void send_bundles(Instant now);
  void send_bundles(Instant now, GuestId id, Guest& guest);

  // relaying.cpp
  void take_pod_word(Instant now, GuestId id, const Guest& guest, ByteView word);
  void measure_pods();
  // Until its links are open, a guest in a pod is served directly.
  double present_cost_factor(const Guest& guest) const;
  void review_pods(Instant now);
  void send_pods_output(Instant now);

  // bridging.cpp
  void hand_to_bridge(PlayFrame frame, KeyNumber key);

  // probing.cpp
  void begin_probes(Instant now);
  void begin_uplink_probe(Instant now, Guest& guest);
  void time_standby(Instant now, GuestId id, Guest& guest);
  void send_probe(Instant now, GuestId id, Guest& guest);

  // key_duties.cpp
  void ask_for_key(Instant now, GuestId id, Guest& guest);
  void take_key(Instant now, Guest& guest, const MediaKey& key);
  void give_keys(GuestId id, const Guest& guest, const PeerId& source, RunTag run, KeyNumber& given);
  void follow_keys(Instant now);
  // Nothing if its key has yet to come.
  std::optional<AudienceId> audience_of(const PeerId& source, RunTag run, KeyNumber key) const;

  const DeliveryContext context_;
  Delivery& delivery_;
  meeting::Meeting& meeting_;
  MediaKeys& keys_;
  OwnVoices& voices_;
  size_t most_;
  size_t most_with_local_ = meeting::kMostGuestsOfOneHost;
  GuestId last_local_ = kNoGuest;  // these count down, and a transport's ids up
  SecretSource runs_;              // whoever could foresee a run could claim it first
  std::deque<RunTag> spent_runs_;  // by the latest arrivals
  Random random_;
  Periodic tick_;
  WatchList senders_;  // each seat's list begins as a copy of this
  CompanyMeter company_meter_;
  Company company_;
  Instant company_measured_at_ = kLongAgo;
  double remoteness_ = 0;  // the share of the meeting that is out of this node's reach
  Instant remoteness_measured_at_ = kLongAgo;
  Instant release_at_ = kNever;  // the next held frame

  IdMap<GuestId, Guest> guests_;
  // By key, so that neither turning a camera off and on nor coming again earns a new allowance.
  std::map<PeerId, Policer> cameras_;
  std::map<StreamId, Stream> streams_;
  std::map<StreamId, Instant> shrunk_;  // videos whose thumbnails are sent instead, and until when
  std::vector<StreamId> wanted_;
  Dispatch dispatch_;
  ProcessorRoom processor_;
  std::unique_ptr<pod::Host> pods_;
  // Bytes in a tick, smoothed: what the guests in pods watch, and what that takes of this node.
  double pods_watched_ = 0;
  double pods_sent_ = 0;
  Ring<Outgoing> outbox_;
  std::vector<PlayFrame> bridged_;
  Instant bundles_due_ = kNever;
  Rate relaying_;                               // what this node sends to members, smoothed
  mutable std::optional<Demand> demand_;        // nothing once it has changed
  mutable std::map<RunTag, Rate> standing_by_;  // with that, by their hosts
  Instant short_at_ = kLongAgo;
  double squeeze_ = 0;  // the share of the seats' room that dropped frames have shown not to be there
  bool stale_ = false;
  bool has_new_deadline_ = false;  // than the invitation's, or has had
  size_t guests_cameras_ = 0;      // in the whole meeting
  size_t watches_in_tick_ = 0;
  size_t sent_bytes_ = 0;    // since the last tick
  size_t probed_bytes_ = 0;  // of those, what will not last and so needs nothing set aside
  Rate upload_;
};

}  // namespace tidemesh::guest
