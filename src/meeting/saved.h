#pragma once

#include "meeting/log.h"

// The log on a disk: records that are only ever appended, each with its own checksum. A torn or damaged one
// is skipped, and costs no other.
namespace tidemesh::meeting {

// One of this node's own messages needs no more receipts.
struct WasSent {
  EntryId id = 0;
};

void append_record(Bytes& file, const Key& meeting, const std::variant<Entry, WasSent>& record);
// Those that are not saved yet, or all that a fresh file needs, in the order in which to write them.
std::vector<const Entry*> take_entries_to_save(Log& log, bool everything);
// Fills the log, and returns this node's messages that were safe. The checksums stand in for the signatures,
// which were checked before.
std::set<EntryId> load_records(ByteView file, Log& log);
// Their signatures are not checked.
void for_each_message(ByteView file, const Key& meeting, const std::function<void(const Entry&)>& take);
// The records of the messages that `older` has and `newer` has not.
Bytes chat_only_in(ByteView older, ByteView newer, const Key& meeting);

}  // namespace tidemesh::meeting
