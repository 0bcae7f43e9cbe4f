#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "mesh/peer.h"
#include "rate/shedder.h"

// The routing records, as docs/protocol.md lays them out. Each states all of its subject and is repeated,
// so a lost one costs only time.
namespace tidemesh {

inline constexpr size_t kMaxPathLength = 5;
inline constexpr size_t kMaxAdvertised = 128;
inline constexpr size_t kMaxSiblings = 16;
inline constexpr size_t kMaxSeats = 160;
inline constexpr size_t kMaxGuardedStreams = 64;

// Subscriber to upstream: send me this stream.
struct Subscribe {
  StreamId stream{};
  bool trunk = false;           // I am a gateway, and you are the source or stand in for it
  uint16_t dependents = 0;      // how many play what I get, myself included
  Duration onward{};            // how long a frame still needs from me to the furthest of them
  Duration first_ask{};         // the age at which I ask for what a frame lacks
  Duration last_ask{};          // and past which no answer would be in time; zero if I cannot ask at all
  Duration guarded_within{};    // how soon my guardians' mixes make up for a loss; zero if I have none
  Duration to_wards{};          // how long a frame still needs from me, in mixes, to those that I guard
  float parity_room = 1;        // below 1 while my downlink or processor has little room for parity
  uint8_t tail_price = 0;       // what it is worth to me, in symbols, that a frame is not nearly late
  uint8_t miss_price = 0;       // the same, that it needs no repair; above zero while I am missing frames
  Rate price;                   // the highest camera rate that my dependents can bear; zero for no limit
  bool news = false;            // the upload behind that price has just changed, or the number who share it
  uint8_t layers = kAllLayers;  // how many to send, from the base up
  FrameNumber resume_at = 0;    // after a failure, the frame to begin with; zero to begin with the next
};

// Subscriber to upstream: stop.
struct Cancel {
  StreamId stream{};
};

// What a gateway asks of its subscribers.
enum class Handover : uint8_t {
  none,
  suggested,  // move to my standby if it is about as near to you as I am
  required,   // move, to my standby if you can
};

// A gateway that takes a stream straight from its source.
struct Sibling {
  RunTag run{};
  Duration hop{};  // one way, from the source
};

// Upstream to subscriber, in answer to each Subscribe.
struct Feed {
  StreamId stream{};
  bool live = false;  // an unbroken chain of subscriptions leads from me to the source
  Handover handover = Handover::none;
  RunTag standby{};               // who takes over from me, and answers second requests for repair
  ClockOffset clock;              // from the source's clock to mine; only if live
  Duration age{};                 // how old frames typically are when I have them
  Duration length{};              // of the way from the source to me, on idle links
  std::vector<RunTag> path;       // those between the source and me
  std::vector<Sibling> siblings;  // for gateways and standbys
  Rate following;                 // the target that the source's encoder is following
  RateRange range;                // within which that moves
  float room = 0;   // the share of the cameras wanted in these parts that my relays have room for
  Rate going_rate;  // the price at my relays, as I alone see them; zero if I have none
  bool source_has_room = false;  // for more direct copies; or whoever stands in for it has
  std::optional<RunTag> deputy;  // the gateway that a weak source asks the others to take from
  Duration hidden_queue{};  // the most that may stand unseen on my uplink, beyond what `clock` allows for
};

// Whether a gateway can take more subscribers, from best to worst.
enum class Room : uint8_t {
  free,
  crowded,  // my uplink is full: choose others as gateways, even if they are further away
  swamped,  // it is far too small for what it has to carry: go elsewhere if you can
  leaving,
};

// Gateway to those near it: the streams that I bring into these parts.
struct Advert {
  struct Entry {
    StreamId stream{};
    uint16_t dependents = 0;
  };
  float load = 0;  // what serving all my subscribers myself would take, as a share of my upload
  Room room = Room::free;
  std::vector<Entry> streams;
};

// Distributor to relay: the subscribers that I may ask you to pass symbols to, by seat. Zero is an empty
// seat, and no seats at all is a dismissal.
struct Roster {
  uint8_t version = 0;
  std::vector<RunTag> seats;
};

// Relay to distributor: my one-way delay to each seat, in milliseconds.
struct SeatDelays {
  static constexpr uint8_t kUnreachable = 255;
  uint8_t version = 0;
  std::vector<uint8_t> delays_ms;
};

// Relay to distributor, ten times a second: the state of my uplink.
struct Offer {
  Rate capacity;
  float utilisation = 0;  // smoothed; above 1 while more is asked of it than it carries
  Duration queue{};       // the backlog that symbols have lately met
  float lasting = 0;      // the utilisation without the parity and repair that will pass or can yield
  float walled = 0;       // the part of that which goes to peers behind symmetric NATs
  Rate carried;           // the typical rate of the cameras that make up the load
  bool dozing = false;    // my next offer will be later than usual, unless you send me a symbol
};

// Subscriber to upstream, and so on to the source.
struct KeyRequest {
  StreamId stream{};
};

// Ward to guardian: send me mixes of these streams, which they name by seat. Zero is an empty seat, and no
// seats at all is a dismissal.
struct Guard {
  Duration interval{};  // between two mixes
  std::vector<StreamId> seats;
};

// Guardian to ward, in answer: those of them that I get.
struct Cover {
  std::vector<StreamId> streams;
};

// Subscriber to upstream: this relay gave me a bad symbol, so send me nothing more through it.
struct Refusal {
  RunTag relay{};
};

// Upstream to subscriber, in answer: that was not my doing, so believe nothing that it brings in my name.
struct Barred {
  RunTag relay{};
};

// Seat to relay: I take nothing from this distributor, so pass on nothing of its to me.
struct Decline {
  RunTag distributor{};
};

using Message = std::variant<Subscribe, Cancel, Feed, Advert, Roster, SeatDelays, Offer, KeyRequest, Guard,
                             Cover, Refusal, Barred, Decline>;

// A record's first byte is its place in Message. Values from here up belong to the relay layer.
inline constexpr uint8_t kFirstRelayRecord = 0x40;

void write_message(Writer& out, const Message& message);
std::optional<Message> read_message(Reader& in);

}  // namespace tidemesh
