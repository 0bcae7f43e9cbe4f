#pragma once

#include <array>
#include <variant>

#include "base/rate.h"
#include "receive/guest_records.h"

// A pod is up to 48 guests of one host who are linked to each other. The host sends a record once to one of
// them, its relay, which passes a copy on to each of several others. These are the words that a guest and its
// host exchange about that. docs/protocol.md gives the bytes.
namespace tidemesh::pod {

inline constexpr size_t kMostMembers = 48;
inline constexpr size_t kMostSignalBytes = 512;
// A guest that is sent copies reports them this often.
inline constexpr Duration kReceiptGap = 16ms;
// What a copy takes of its relay's uplink beyond its record: its own header, SCTP's, DTLS's, UDP's and IP's.
inline constexpr size_t kCopyOverheadBytes = 102;

// The host's name for one attempt to link two guests. It tells neither who the other is.
using LinkId = uint16_t;
// Counts the copies that are meant for one guest. Its low 16 bits travel.
using CopyNumber = uint32_t;
// Known only to one guest and its host.
using TagKey = std::array<uint8_t, 16>;

// Shows a guest that its host meant this record for it, under this number. So no relay can alter a symbol or
// its lifetime.
uint32_t tag_of(const TagKey& key, CopyNumber number, ByteView record);

// The guest's person lets other guests learn its address. It may be repeated, to change the offer.
struct Consent {
  Rate upload;  // the most that it passes on in any second; zero if it only receives
};
// They have taken that back.
struct Withdrawal {};
// Both ways: what the other end of a link needs to open it. The host passes it on unread.
struct Signal {
  LinkId link = 0;
  Bytes bytes;
};
// All of the guest's links that are open, whenever that changes.
struct OpenLinks {
  struct Link {
    LinkId id = 0;
    Duration rtt{};  // in whole milliseconds, up to 255
  };
  std::vector<Link> links;
};
struct Receipt {
  uint16_t newest = 0;
  uint64_t came = 0;  // bit i is for the copy that is i before the newest
};
// The guest is to have just these links.
struct Terms {
  TagKey key{};
  std::vector<LinkId> links;
};

// A word's type on the wire is its place in this list.
using Word = std::variant<Consent, Withdrawal, Signal, OpenLinks, Receipt, Terms>;

Bytes encode(const Word& word);
std::optional<Word> decode_word(ByteView bytes);

}  // namespace tidemesh::pod
