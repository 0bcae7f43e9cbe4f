#pragma once

#include <string>

#include "overview/diagnosis.h"

// How a part of the meeting is doing. Digests add up, and their sum still fits in one datagram.
namespace tidemesh::overview {

inline constexpr size_t kMostRegions = 16;
inline constexpr size_t kMostCases = 20;
inline constexpr size_t kMostSuspects = 4;
inline constexpr size_t kMaxPlaceBytes = 20;
// Only a loop makes one so deep, which members who disagree about their ranks can close for a moment.
inline constexpr uint8_t kDeepest = 16;

// All of these are sums.
struct Totals {
  uint32_t people = 0;
  uint32_t guests = 0;     // of those
  uint32_t receiving = 0;  // have something to hear or see
  uint32_t troubled = 0;
  uint32_t hear_badly = 0;
  uint32_t see_badly = 0;
  uint32_t playing = 0;   // have a delay
  uint32_t delay_ms = 0;  // of all those
  uint32_t walled = 0;    // people whom only an open node can serve
  uint32_t nodes = 0;
  uint32_t open_nodes = 0;
  uint32_t upload = 0;  // in kUploadUnit
  uint32_t open_upload = 0;
  uint32_t untested_upload = 0;  // of nodes that may yet turn out to be open
  // The part that guests could have, within each node's limit on their number, if each took one of kSeats.
  uint32_t guest_upload_small = 0;
  uint32_t guest_upload_medium = 0;
  uint32_t guest_upload = 0;

  Totals& operator+=(const Totals& other);
  uint32_t mean_delay_ms() const { return playing > 0 ? delay_ms / playing : 0; }
};
inline constexpr Rate kUploadUnit = Rate::from_kbps(250);
// From speech alone to more than a page asks for.
inline constexpr std::array kSeats{std::pair{Rate::from_kbps(250), &Totals::guest_upload_small},
                                   std::pair{Rate::from_kbps(1000), &Totals::guest_upload_medium},
                                   std::pair{Rate::from_kbps(3000), &Totals::guest_upload}};
// Of one node.
Totals room_for_guests(Rate room, size_t most_guests);

// Members who are near each other, and their guests.
struct Region {
  ShortId head{};       // the one of them that sums it up; zero for all that had no row of their own
  std::string place{};  // as one of them calls it
  Totals totals{};
};

// A source that some viewers get badly while they get the others well.
struct Suspect {
  ShortId source{};
  uint32_t viewers = 0;
  // Of those, the ones who are in trouble for it, under the cause that they would give otherwise.
  uint32_t as_network = 0;
  uint32_t as_too_far = 0;
  bool admits = false;  // its own node says that its uplink is full
};

struct Digest {
  enum class Sender : uint8_t { near_child, far_child, root };

  std::vector<Region> regions{};  // the sender's own comes first; none, to withdraw what it has said
  std::array<uint32_t, kTroubles> causes{};
  std::vector<Case> cases{};  // the worst, worst first
  std::vector<Suspect> suspects{};
  uint8_t depth = 0;  // the most hops that any of it has made
  Sender sender = Sender::root;

  // To the first region.
  void add(const Diagnosis& person);
  // From a near child, the two first regions are one, unless they are called differently.
  void add(const Digest& other);
  void add(const Suspect& suspect);
  // Sorts the lists, and cuts them to their limits.
  void trim();

  Totals totals() const;
  // Whether a chair would want to hear of the difference at once.
  bool is_news_after(const Digest& earlier) const;
};

// docs/protocol.md gives the bytes. The mildest cases are left out if there is no room for them.
Bytes write_digest(const Digest& digest);
std::optional<Digest> read_digest(Reader& in);

}  // namespace tidemesh::overview
