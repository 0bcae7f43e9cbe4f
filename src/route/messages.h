#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "control/shedder.h"
#include "governor/health_report.h"
#include "mesh/peer.h"
#include "receive/limits.h"

// The routing records, as docs/protocol.md lays them out. Each states all of its subject and is repeated,
// so a lost one costs only time.
namespace tidemesh {

inline constexpr size_t kMaxPathLength = 5;
inline constexpr size_t kMaxAdvertised = 128;
inline constexpr size_t kMaxSought = 96;
inline constexpr size_t kMaxSiblings = 16;
inline constexpr size_t kMaxQuotes = 8;
inline constexpr size_t kMaxRateReports = 32;
inline constexpr size_t kMaxSeats = 160;

// Where a stream can be had, and at what cost.
struct Quote {
  static constexpr size_t kFewDependents = 3;

  RunTag run{};
  Duration age{};         // of a typical frame there
  float load = 0;         // of that member's own uplink
  float relays_load = 0;  // of its relays' taken together
  float overhead = 0;     // each subscriber's share of what it costs to bring the stream there
  float trunk_price = 0;  // what each dependent of one more trunk would pay, for the rate that it takes away
  bool gateway = false;   // it is near enough to the source to serve trunks
  bool crowded = false;   // it takes no more trunks that few depend on

  bool admits_trunk_for(size_t dependents) const { return !crowded || dependents > kFewDependents; }
};

// A viewer's word to a source, which those between them can drop but not forge.
struct RateReport {
  RunTag viewer{};
  Rate rate;           // the highest that its upstreams can bear
  uint8_t period = 0;  // when it was made, by the source's clock
  uint32_t tag = 0;
};

// Subscriber to upstream: send me this stream.
struct Subscribe {
  StreamId stream{};
  bool trunk = false;           // I am a gateway, and you are the source or stand in for it
  bool cut_off = false;         // and I cannot reach the source
  bool bridge = false;          // I serve some who cannot
  uint16_t dependents = 0;      // how many play what I get, myself included
  Duration onward{};            // how long a frame still needs from me to the furthest of them
  Duration first_ask{};         // the age at which I ask for what a frame lacks
  Duration last_ask{};          // and past which no answer would be in time; zero if I cannot ask at all
  Duration clock_doubt{};       // what I take off the deadline for my clock
  Duration guarded_within{};    // how soon my guardians' mixes make up for a loss; zero if I have none
  Duration to_wards{};          // how long a frame still needs from me, in mixes, to those that I guard
  float loss_weight = 1;        // the mean of my dependents' LossWeights; less if I have no time for parity
  Rate spare_rate;              // the most that my downlink has room for in repair symbols of your choosing
  uint8_t layers = kAllLayers;  // how many to send, from the base up
  FrameNumber resume_at = 0;    // after a failure, the frame to begin with; zero to begin with the next
  float limit = 0;  // I have another upstream, so refuse me if your price is above this; zero if I have none
  Rate trunk_rate;  // the camera rate that my own uplink can bear on its trunks; zero if I serve none
  Rate typical_rate;  // the camera rate that the one in the middle of my dependents can bear; zero for no
                      // limit
  float strain = 0;   // the median of theirs: see LocalHealth
  std::vector<RateReport> reports;  // the lowest of theirs
  std::vector<Quote> quotes;        // mine, and a public subscriber's
  float persistence = 0;  // the chance that one of your datagrams to me is lost if the one before was
  bool steady = false;    // all is well, so I may renew later than usual, and your answer can wait
};

// A steady subscription is renewed up to this much later, and its answer may wait for a symbol to ride with.
inline constexpr Duration kSteadyRenewalLater = 750ms;
inline constexpr Duration kSteadyFeedMayWait = 40ms;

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
  bool live = false;     // an unbroken chain of subscriptions leads from me to the source
  bool refused = false;  // my price is above your limit
  bool crossed = false;  // I am cut off from the source, or somebody on that chain is
  bool bridge = false;   // I bridge some stream, so say so if you are cut off from this one's source
  Handover handover = Handover::none;
  RunTag standby{};               // who takes over from me, and answers second requests for repair
  ClockInterval clock;            // from the source's clock to mine; only if live
  WallLeads wall_leads{};         // the source's
  Duration age{};                 // how old frames typically are when I have them
  FrameNumber next_frame = 0;     // after the newest that I have
  Duration newest_age{};          // how old that one was when I had it
  Duration length{};              // of the way from the source to me, on idle links
  std::vector<RunTag> path;       // those between the source and me
  std::vector<Sibling> siblings;  // for gateways and standbys
  Rate following;                 // the target that the source's encoder is following
  Rate aim;                       // and the one that it could have if load were even
  uint8_t slowed_by = 0;          // the steps that it has taken for its viewers' machines: see Slowdown
  RateRange range;                // within which that moves
  Rate fair_rate;                 // the camera rate that my relays can bear; zero for no limit
  Rate trunk_rate;                // and that the trunks between the source and you can; zero for no limit
  float symbol_price = 1;         // what one more symbol for you costs me: see symbol_price()
  Quote quote;                    // mine
  std::optional<Quote> entry;     // the source's, or its proxy's
  std::vector<Quote> quotes;      // a sample of the others
  std::optional<RunTag> deputy;   // the gateway that a weak source asks the others to take from
  Duration hidden_queue{};     // the most that may stand unseen on my uplink, beyond what `clock` allows for
  FrameNumber spoken = 0;      // of speech: how many frames the source has sent, whether or not I had them
  bool source_stalls = false;  // so its frames are late at times, by whichever way they come
};

// Gateway to those near it: the streams that I bring into these parts.
struct Advert {
  struct Entry {
    StreamId stream{};
    uint16_t dependents = 0;
    Duration age{};  // this and the next two are as in Quote
    float overhead = 0;
    bool gateway = false;
  };
  float load = 0;  // these two as well
  float relays_load = 0;
  float demand = 0;     // what serving all my subscribers myself would take, as a share of my upload
  bool closed = false;  // I am leaving, or swamped: go elsewhere if you can
  HealthReport health;
  bool steady = false;  // nothing has changed lately, so the next will come later than usual
  std::vector<Entry> streams;

  static constexpr int kSlowerWhenSteady = 4;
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
  float load = 0;         // what my price goes by: see load_of()
  float needed = 0;  // the same without the parity and repair that will pass or can yield, for the fair rate
  float confined = 0;   // the share of it that only a public member can carry
  Rate carried;         // the typical rate of the cameras that make up the load
  bool dozing = false;  // my next offer will be later than usual, unless you send me a symbol
  HealthReport health;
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
// A node that has convicted a relay says so to all its links, unasked.
struct Barred {
  RunTag relay{};
};

// Seat to relay: I take nothing from this distributor, so pass on nothing of its to me.
struct Decline {
  RunTag distributor{};
};

// Gateway to its links: I am cut off from the sources of these streams.
struct Seek {
  std::vector<StreamId> streams;
};

// In answer: those of them that I can bring you.
struct Ways {
  struct Entry {
    StreamId stream{};
    Duration length{};  // as in Feed
    uint16_t dependents = 0;
    bool crossed = false;  // I am cut off too, and take it from a bridge
  };
  Rate capacity;   // of my uplink
  float load = 0;  // the share of it that the streams I bridge would take, at their ceilings
  std::vector<Entry> streams;
};

// A Subscribe from one who has been sent false symbols. Two nodes can be led to hold one run under two keys,
// and what one passes on in good faith would then be forged to the other. So: only if you check it against
// this key.
struct SubscribeByKey {
  Subscribe terms;
  PeerId signer;
};

inline constexpr size_t kMaxQuiet = 64;
// To any member: these are not reaching me as they should. Are you getting them?
struct Quiet {
  struct Entry {
    StreamId stream{};
    FrameNumber next_frame = 0;  // nothing has come from this one on; zero if some frames do come
  };
  std::vector<Entry> streams;
};
// Its answer, if it is getting any.
struct Flowing {
  std::vector<StreamId> streams;
};

using Message = std::variant<Subscribe, Cancel, Feed, Advert, Roster, SeatDelays, Offer, KeyRequest, Guard,
                             Cover, Refusal, Barred, Decline, Seek, Ways, SubscribeByKey, Quiet, Flowing>;

// A record's first byte is its place in Message.
static_assert(std::variant_size_v<Message> <= kFirstRelayRecord);

// The end of a list is left out if the record would not fit in a datagram otherwise.
void write_message(Writer& out, const Message& message);
std::optional<Message> read_message(Reader& in);

}  // namespace tidemesh
