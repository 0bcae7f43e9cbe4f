#pragma once

#include <memory>
#include <optional>

#include "base/cap_debt.h"
#include "base/datagram.h"
#include "base/frame.h"
#include "base/result.h"
#include "base/speech_tally.h"
#include "base/status.h"
#include "base/tuning.h"
#include "files/disk.h"
#include "meeting/config.h"
#include "mesh/earned_run.h"
#include "wire/invitation.h"

namespace tidemesh {

namespace meeting {
class Meeting;
}
namespace guest {
class Guests;
}
namespace files {
class Files;
}
namespace overview {
class Overseer;
}
class Delivery;
class MediaKeys;
class Mesh;
class Uplink;
struct DeliveryContext;
struct Member;
using DeliveryFactory = std::unique_ptr<Delivery> (*)(const DeliveryContext&, Instant now);

struct NodeConfig {
  Seed identity{};  // the secret behind the PeerId; kept in the state folder
  Entropy entropy;  // fresh from the host at every start, and never stored
  Invitation invitation;
  std::string name;
  std::optional<Rate> cap;
  std::optional<Rate> remembered_uplink;  // what the line carried in the last call on this network
  std::vector<Address> local_addresses;   // where the socket is bound, and any mapped port
  DeliveryFactory delivery = nullptr;     // a rival design, for the lab; null for Tidemesh's own
  Tuning tuning;
  meeting::Config meeting;
  size_t most_guests = SIZE_MAX;  // as far as its upload goes
  bool hosts = false;  // it is in the meeting even if nobody else is, and others come in at its address
  std::optional<Address> earlier_nat;  // Node::nat() of the run before
  std::optional<RunProof> run_proof;   // as in MeshConfig
  std::string place{};                 // what the chairs are told that its region is called
  // The list of the disk that the host lends for files. Without one, the node keeps none.
  std::optional<files::DiskAnswer> stored_files{};
};

// One participant, as a value with no clock, socket or thread. After feeding it anything, the host
// drains poll_transmit() and poll_event(), and calls handle_timeout() no earlier than next_wake().
// A host may batch: feed many datagrams, then drain once. `now` never goes back.
class Node {
 public:
  Node(NodeConfig config, Instant now);
  ~Node();

  // From the network. `arrived` is when the host's kernel took the datagram in, at or before `now`.
  // The bytes may be overwritten.
  void handle_datagram(Instant now, Instant arrived, const Address& from, MutableBytes bytes);
  // Hints, for speed alone. A host that has slept says that it is back, and shows all the datagrams that it
  // has before it hands in the first.
  void expect_turn() const;
  void expect_datagram(ByteView bytes);
  void handle_timeout(Instant now);
  // What the wall clock reads at `now`, since 1970. Tell it in every turn. It can only shorten deadlines.
  void set_wall_clock(Instant now, Duration reading);
  // Whether a time daemon holds it. The members around cannot outvote such a clock.
  void set_wall_clock_synchronised(bool synchronised);
  // For each turn that the host takes by its metronome: how late it began.
  void report_turn(Duration late);
  // A node whose machine cannot keep up asks for fewer turns, since each costs as much as several datagrams.
  int batches_between_turns() const;

  // From the application.
  void set_camera(Instant now, std::optional<RateRange> range);  // nothing turns it off
  // A thumbnail at this steady rate goes with the camera whenever that is on. Zero: none. Set it first, or
  // viewers begin by taking the video.
  void set_thumbnail(Instant now, Rate rate);
  void set_microphone(Instant now, bool on);
  // Of the speech that follows. Among many open microphones, only the loudest are sent.
  void set_speech_level(Instant now, AudioLevel level);
  // The track must be on. `handed_at`, at or before `now`, is where the frame's deadline runs from.
  Result<FrameNumber> publish(Instant now, Instant handed_at, Track track, const FrameInfo& info,
                              ByteView data);
  // So much of its user's speech may have been lost before it came here. Listeners count it as missed once a
  // frame follows. False if the meeting would not have heard it.
  bool skip_speech(uint32_t frames);
  // All that the microphone has given until now has been published or skipped, unless it is not `is_whole`.
  // From the first call until the microphone goes off, whatever comes after the last is unknown.
  void tally_speech(Instant now, bool is_whole = true);
  // One more client keeps speech, or one fewer. While any does, the node asks every source for its tally.
  void keep_speech(Instant now, bool keeps);
  // For those: what no tally covers before `end`, which hurries them. With no end, only what is overdue.
  std::vector<UnknownSpan> unknown_speech(Instant now, std::optional<Instant> end = std::nullopt);
  // Whether any member or guest takes this node's camera in full.
  bool is_video_watched() const;
  void watch(Instant now, Watch watch);
  void request_key_frame(Instant now, const PeerId& source);
  void set_cap(Instant now, std::optional<Rate> cap);
  void set_name(Instant now, std::string name);
  void set_local_addresses(Instant now, std::vector<Address> addresses);
  // What the invitation's names stand for at present.
  void set_named_doors(Instant now, const std::vector<Address>& addresses);
  // Who chairs, orders, chat and attendance. What is done to it takes effect here at the next
  // handle_timeout().
  meeting::Meeting& meeting();
  const meeting::Meeting& meeting() const;
  // Those who join through this node from a browser. The same holds for what is done to them.
  guest::Guests& guests();
  // Those of the chat.
  files::Files& files();
  // How everybody hears and sees, for the chairs.
  overview::Overseer& overseer();
  // A guest's check names the member that it is dialling. False if that is this node.
  bool pass_check(RunTag target, const Address& seen);
  // Hands its duties over and says goodbye. The host keeps it running until has_left(). That takes under a
  // second, unless it first has to wait until another member holds its orders, or its files.
  void leave(Instant now);
  // After that, fails if it gave up on them, or is waiting still.
  Result<> check_orders_held() const;
  // Fails unless members who stay have all that this node holds, or all the others have said goodbye.
  Result<> check_handed_over() const;

  // Fills `out` and returns true while there is something to send that the pace allows.
  bool poll_transmit(Instant now, Datagram& out);
  // The datagrams polled at the latest `now` were not all out until this long after it. A host that can lose
  // its core while it sends must say so, for the cap to hold.
  void report_send_delay(Duration delay);
  std::optional<Event> poll_event();
  Instant next_wake() const;

  PeerId id() const;
  StreamId own_stream(Track track) const;
  bool has_left() const;
  Status status(Instant now) const;
  // Guests too. The first is this node.
  std::vector<MemberStatus> members() const;
  std::vector<MemberStatus> members(std::span<const Member* const> others) const;
  // A fresh invitation with up to `doors` members that are up and easy to reach. Three suit a person.
  Invitation invitation(size_t doors) const;
  // The invitation's, unless a chair has ordered another.
  Duration deadline() const;
  // What a host stores, and starts from after a restart: an invitation whose last doors may be open to this
  // node alone, and NodeConfig::earlier_nat.
  Invitation way_back(size_t doors) const;
  std::optional<Address> nat() const;
  const Mesh& mesh() const;
  // A host stores this as soon as it changes, and waits it out before it starts the next run.
  CapDebt cap_debt() const;

  // For tests and the lab, which play members that do not keep to the protocol.
  struct Insides {
    const NodeConfig& config;
    Mesh& mesh;
    Uplink& uplink;
    Delivery& delivery;
    MediaKeys& keys;
  };
  Insides insides();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidemesh
