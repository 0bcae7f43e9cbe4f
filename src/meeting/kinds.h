#pragma once

#include <string>

#include "meeting/containers.h"
#include "wire/keys.h"

// What all kinds of entry are made of.
namespace tidemesh::meeting {

// Milliseconds since 1970, by somebody's wall clock.
using Date = uint64_t;
// A hybrid logical clock: a date, moved on where needed to come after what its author had seen.
using Stamp = uint64_t;
inline constexpr Stamp kLatestStamp = uint64_t{1} << 52;
inline constexpr Date kLatestDate = 253'402'300'799'000;  // the end of the year 9999
inline constexpr Date kHour = 3'600'000;
inline constexpr Date kDay = 24 * kHour;
// Between nodes that each go by the members' date. A reading of that is as old as its letter, which can wait
// some seconds on a thin line.
inline constexpr Date kDatesDifferBy = 5000;
inline Date apart(Date a, Date b) { return std::max(a, b) - std::min(a, b); }

// The start of an entry's hash.
using EntryId = uint64_t;

inline constexpr size_t kMaxChatBytes = 1000;
inline constexpr size_t kMaxLabelBytes = 64;  // names and titles
inline constexpr uint64_t kMaxPlaces = 256;
// Stands for all in an order to mute or lower hands, and for nobody in the spotlight.
inline constexpr PeerId kEverybody{};

// Each is bounded and compared with other nodes' by itself, so that chat cannot hold up or push out an order.
enum class Section : uint8_t { orders, signals, chat, visits, badges, captions };
inline constexpr size_t kSections = 6;

// Valid UTF-8, with no control characters.
bool is_plain_text(std::string text, bool several_lines = false);
// It will do for a name or a title.
bool is_label(const std::string& text);

// The kinds from this number on travel in a frame, so that a node can keep and pass on one that it does not
// know. The layouts of those below it are frozen: state folders hold them, signed.
inline constexpr uint8_t kFirstFramedKind = 24;

// `fields` lists its fields, as in fields.h. An entry takes the place of its author's earlier one of the same
// kind and `slot`, unless that is zero. A later version may add fields at the end.
template <typename T>
concept Framed = requires(const T& body) {
  { T::kKind } -> std::convertible_to<uint8_t>;
  { T::kSection } -> std::convertible_to<Section>;
  { body.slot() } -> std::same_as<uint64_t>;
  { body.in_range() } -> std::same_as<bool>;
};

// Of a later version.
struct Unknown {
  uint8_t kind = kFirstFramedKind;
  Section section = Section::signals;
  uint64_t slot = 0;
};

}  // namespace tidemesh::meeting
