#pragma once

#include "meeting/folder_kinds.h"
#include "meeting/history/stubs.h"
#include "meeting/log.h"

// The log on a disk: records that are only ever appended, each with its own checksum. A torn or damaged one
// is skipped, and costs no other.
namespace tidemesh::meeting {

// One of this node's own messages needs no more receipts.
struct WasSent {
  EntryId id = 0;

  static void fields(auto& code, auto& m) { code(Fixed{m.id}); }
};

// What the node knew as it wrote. Old logs have others too.
enum class Mark : uint8_t {
  keeps_sightings,  // so the visits that follow are not those of 0.1.0
};

// What a chair of 0.2.0 noted about the rolls that it might have to correct.
template <size_t>
struct Retired {
  void write(Writer&) const {}
  static Retired read(Reader& in) {
    in.bytes(in.rest().size());
    return {};
  }
};

using Record = std::variant<Entry, WasSent, Mark, Retired<3>, Retired<4>, Retired<5>, Retired<6>, Retired<7>,
                            StillIn, RanHere, Condition, Stub, Pledged>;

void append_record(Bytes& file, const Key& meeting, const Record& record);
// Those that are not saved yet, or all that a fresh file needs, in the order in which to write them.
std::vector<const Entry*> take_entries_to_save(Log& log, bool everything);
// The checksums stand in for the signatures, which were checked before.
void load_records(ByteView file, Log& log);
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
