#pragma once

#include <variant>

#include "base/address.h"
#include "base/extension.h"
#include "base/frame.h"
#include "coding/stripe.h"
#include "keys/media_key.h"
#include "meeting/entry.h"

// What a guest and its host say to each other, beside the local API. docs/protocol.md gives the bytes.
namespace tidemesh::guest {

// The data channels. The local API has one to itself. Bundles and mixes have another, which a guest's
// page reads on a thread that nothing holds up.
enum Channel : uint16_t {
  reliable_channel,
  timely_channel,
  api_channel,
  chair_channel,
  file_channel,
  media_channel
};

// Of these messages. Up to 0.2.0 a hello had none.
inline constexpr uint8_t kVersion = 2;

// From a guest.

// Shows that it has the invitation.
struct Hello {
  Mac proof{};
  uint8_t version = kVersion;
  bool open_only = false;  // it has found that it cannot reach members behind NATs
  Duration extension{};
};
struct Ways {
  Duration up{};  // from the guest to its host
  Duration down{};
};
// How long one ping took by the wall clocks. A host whose clock was stepped has two opinions of that. With no
// witness, these limit nothing.
struct WallTiming {
  Duration least = 1h;
  Duration most{};
};
struct Ping {
  static constexpr Duration kAnyQueue = 255ms;

  uint32_t number = 0;
  Rate need{};      // as its host last said, so that all nodes price the same seat
  Duration wall{};  // its wall clock, since 1970; zero if it does not say
  // The longest queue that its uplink can hold now: what a round trip to its host has just taken beyond the
  // distance that the host has proved.
  Duration most_queue = kAnyQueue;
  RunTag host{};  // its present one, whose guests may all come together
};
// Asks to be taken in, or, from one who is, to go by another name.
struct Arrive {
  meeting::Pass pass;
  Signature proof{};  // that the pass's owner is at the other end of this very connection
};
struct Submit {
  meeting::Entry entry;
};
struct Publish {
  Track track = Track::video;
  FrameNumber number = 0;
  Bytes sealed;  // timed by the host's clock
};
// Its page is closed or reloaded, or turns to another host.
struct Depart {};
// Its person has left, which ends the visit.
struct Leave {};
// Asks for a Proof.
struct Challenge {};
// Asks for this node's Word on another, which the guest has for a host or might take.
struct Inquire {
  PeerId about;
};

// Answers a DrawKey.
struct OwnKey {
  MediaKey key;
};

// Part of a Publish: see coding/stripe.h.
struct Symbol {
  Bytes bytes;
};
// Makes this connection the lane of the guest that was given that token. It is answered with an empty Pong.
struct LanePing {
  uint64_t token = 0;
};

// Both ways: the signed orders that bear on a guest, one after the other. It keeps the latest that it was
// sent, and shows them before each arrival, so it gains nothing by a host that has missed them.
struct OwnOrders {
  static constexpr size_t kMostBytes = 32 << 10;
  Bytes entries;
};

// Both ways: one of receive/pod/words.h.
struct PodWord {
  Bytes bytes;
};

// On a lane, and as large as a symbol. It answers a LoadWanted.
struct Load {};

// A message's type on the wire is its place in its list. Only ever append.
using Request = std::variant<Hello, Ping, Arrive, Submit, Publish, Depart, Challenge, Inquire, Leave, OwnKey,
                             Symbol, LanePing, OwnOrders, PodWord, Load>;

// From a host.

// Another node that a browser may be able to reach.
struct Door {
  RunTag run{};
  std::vector<Address> addresses;
  // If it is behind a NAT: open members that tell it where the guest's checks come from.
  std::vector<Address> via{};
};
// Answers every hello.
struct Greeting {
  PeerId host;
  RunTag host_run{};
  RunTag run{};  // the guest's, should it stay
  std::vector<Door> doors;
};
struct Pong {
  uint32_t number = 0;
  Instant now;
  meeting::Stamp stamp = 0;
  // What to add to the round trip in comparing hosts. Nothing: there is no room for this guest.
  std::optional<Duration> price;
  Rate need{};   // what that seat takes, or zero if unknown
  Ways least{};  // see last_hop.h
  WallTiming took{};
  // What to add to the price in comparing standbys, in whole milliseconds.
  Duration standby_price{};
};
struct Answer {
  enum class Verdict : uint8_t { taken_in, no_room };
  Verdict verdict = Verdict::taken_in;
};
// A bundle of symbols, or a mix of several bundles: see coding/bundle.h and receive/guest_records.h.
struct Media {
  Bytes bytes;
};
struct Target {
  Rate rate;
  FrameRateLimit frames{};
  FrameSizeLimit size{};
  bool thumbnail_only = false;  // nobody watches its video, so it is to send none
};
struct KeyWanted {
  Track track = Track::video;
};
// Answers each chat message, in order.
struct Receipt {
  std::string refusal;  // empty if it is on a disk
};
// How much of the meeting this node reaches. It comes with the first pong, and then when it has changed.
struct Company {
  uint32_t reached = 0;  // members, itself too. One that sends counts for several.
  bool cut_off = false;  // from many of those that it lists
  bool lacking = false;  // it is alone, or has not got back what a cut took
};
// That the key in the greeting is at the other end of this very connection.
struct Proof {
  Signature signature{};
};
// A signed entry that the next Word rests on. A connection is sent each once.
struct Ground {
  meeting::Entry entry;
};
struct Word {
  enum class Verdict : uint8_t { admitted, shut_out, cannot_tell };
  PeerId about;
  Verdict verdict = Verdict::cannot_tell;
};

// The guest is to draw a media key that names these orders, and to send under it after the lead.
struct DrawKey {
  KeyNumber number = 0;  // at least
  Duration lead{};
  meeting::BarrierNames barriers{};
  AudienceId audience = AudienceId::main_room;
};
// Of a stream that the guest is sent.
struct SourceKey {
  PeerId source;
  MediaKey key;
};

// The guest may do better at one of these.
struct Refer {
  std::vector<Door> doors;
};

// How a guest is to send its frames.
struct LaneTerms {
  uint64_t token = 0;
  bool is_wanted = false;
  double loss = 0;              // to send repair for
  uint8_t padding_packets = 0;  // to open its window with, once
};

// Many microphones are on. While held, the guest is to send the level of its speech, but no frames of it.
struct HoldSpeech {
  bool held = false;
};

// The guest is to put so many of Load on its lane at once: see line_probe.h.
struct LoadWanted {
  uint8_t packets = 0;
};

// The page passes it over, but can read this node's version from it.
struct Padding {
  size_t bytes = 2;
};

// A chair has changed it. A host that says nothing goes by the invitation.
struct NewDeadline {
  Duration time{};
};

using Notice = std::variant<Greeting, Pong, Answer, Media, Target, KeyWanted, Receipt, Company, Proof, Word,
                            Ground, DrawKey, SourceKey, Refer, LaneTerms, OwnOrders, HoldSpeech,
                            stripe::Shortfall, PodWord, LoadWanted, Padding, NewDeadline>;

Bytes encode(const Request& request);
Bytes encode(Notice notice);
std::optional<Request> decode_request(ByteView bytes);

// `connection` is the fingerprint of the guest's own DTLS certificate.
Hello hello_for(const Seed& meeting_secret, const Key& connection);
Bytes proof_of_arrival(const Key& connection, RunTag run);
Bytes proof_of_host(const Key& connection);

}  // namespace tidemesh::guest
