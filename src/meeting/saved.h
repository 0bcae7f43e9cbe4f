#pragma once

#include "meeting/log.h"

// The log on a disk: records that are only ever appended, each with its own checksum. A torn or damaged one
// is skipped, and costs no other.
namespace tidemesh::meeting {

// One of this node's own messages needs no more receipts.
struct WasSent {
  EntryId id = 0;
};

// What the node knew as it wrote. Only ever append.
enum class Mark : uint8_t {
  keeps_sightings,  // so the visits that follow are not those of an older log
  had_all_chat,     // and had missed none before: see coverage.h
  had_all_visits,
  had_chat_but_for_a_rush,  // the same, but for one that is not over, or may have left a gap
  had_visits_but_for_a_rush,
  doubts_follow,    // in the place of all earlier ones
  chat_rush_ended,  // as had_all_chat, and those since the last such mark came in a rush
  visits_rush_ended,
  stop_follows,  // the next entry has been lifted, and is kept only to be told of: see stops.h
};

// This chair closed the door by that order, and may have yet to hear of some who were in at that date. The
// last such record counts, and one of zeros says that there is none.
struct OpenRoll {
  Stamp stamp = 0;
  Date given = 0;

  bool operator==(const OpenRoll&) const = default;
};

// The same for a new link.
struct OpenLink {
  OpenRoll roll;
  PeerId replaced;  // the ticket of the link before, or zeros

  bool operator==(const OpenLink&) const = default;
};

// For the order that was given then, this member's word no longer counts. See unheard.h.
struct HeardOut {
  Date given = 0;
  PeerId id;

  auto operator<=>(const HeardOut&) const = default;
};

// The order that was given then left this member off the door's roll, though the door had let it pass. See
// unheard.h.
struct LeftOff {
  Stamp stamp = 0;  // of the order in force. Zero if `given` is that of an OpenRoll.
  Date given = 0;
  PeerId id;
  Date seen = 0;  // no sighting up to this date shows that it is back
  PeerId by{};    // whose sightings that goes for, if not for everybody's

  auto operator<=>(const LeftOff&) const = default;
};

// A chair has guessed whether this run is really there, for a roll. See ghosts.h.
struct Doubt {
  PeerId id;
  RunTag run{};
  EntryId visit = 0;  // of that run, as it was then
  bool on_roll = false;
  bool is_proved = false;  // to have been in; or if it is on the roll, to have left

  bool operator==(const Doubt&) const = default;
};
struct SavedDoubt {
  Doubt doubt;
  bool of_link = false;  // or else of the door
  Stamp stamp = 0;       // of that order

  bool operator==(const SavedDoubt&) const = default;
};

using Record = std::variant<Entry, WasSent, Mark, OpenRoll, SavedDoubt, OpenLink, HeardOut, LeftOff, StillIn>;

// What a disk says of the rolls that this chair may yet have to correct.
struct SavedRolls {
  std::optional<OpenRoll> door;
  std::optional<OpenLink> link;
  std::vector<SavedDoubt> doubts;
  std::set<HeardOut> heard;
  std::set<LeftOff> left_off;
};

void append_record(Bytes& file, const Key& meeting, const Record& record);
// Those that are not saved yet, or all that a fresh file needs, in the order in which to write them.
std::vector<const Entry*> take_entries_to_save(Log& log, bool everything);
// Fills the log, and returns this node's messages that were safe. The checksums stand in for the signatures,
// which were checked before. `voided` gets the orders that a dismissal later in the file has made void.
std::set<EntryId> load_records(ByteView file, Log& log, SavedRolls* rolls = nullptr,
                               std::vector<Entry>* voided = nullptr);
// Those whose visits a program saved that wrote no sightings.
std::set<PeerId> older_visitors(ByteView file, const Key& meeting);
// Those that belong to no whole record.
size_t damaged_bytes(ByteView file, const Key& meeting);
// Whether any that had been written whole is damaged. One that a crash tore was never confirmed as saved.
bool has_lost_records(ByteView file, const Key& meeting, bool begins_midway = false);
// All that are whole, with where each lies. Their signatures were checked before they were saved.
void for_each_record(ByteView file, const Key& meeting,
                     const std::function<void(const Record&, size_t offset, size_t length)>& take);

}  // namespace tidemesh::meeting
