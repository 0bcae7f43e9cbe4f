#pragma once

#include <optional>

#include "base/time.h"

// How a guest chooses its host. The page runs this as WebAssembly, and the lab's guests natively.
namespace tidemesh::roaming {

// The caller's name for a door, and for its one line to that door. It keeps the addresses.
using DoorId = uint32_t;

inline constexpr Duration kNoRoom = Duration::max();

struct Door {
  DoorId id = 0;
  std::optional<uint32_t> run;  // a link gives none
  uint32_t network = 0;  // the same for doors that are seen at one IP address, and so may fail together
  bool behind_nat = false;
};

// What the caller knows of one line.
struct Reading {
  enum class Stage : uint8_t { dialling, reached, greeted, answers, closed };
  // By what the other nodes say of this one.
  enum class Trust : uint8_t { unchecked, trusted, doubted, distrusted };

  DoorId door = 0;
  Stage stage = Stage::dialling;
  Instant answered_at;  // what comes unasked does not show that the way there works
  Instant received_at;  // anything at all

  // Once it answers.
  uint32_t run = 0;
  uint64_t key = 0;  // the same for lines that have proved the same key
  Duration rtt{};
  std::optional<Duration> price;  // nothing if it has no room
  uint32_t reached = 0;           // these three are its guest::Company
  bool cut_off = false;
  bool lacking = false;
  Trust trust = Trust::trusted;
  bool is_needed = false;    // as a witness
  bool has_defended = true;  // it has answered a summons
  Duration standby_price{};  // more, where so many stand by that a failure would overfill it
};

struct Command {
  enum class Kind : uint8_t {
    dial,
    close,
    ping,
    greet,    // for more doors
    summon,   // ask it why it is admitted
    restart,  // ICE, from whatever address the guest has now
    forget,   // the door
    move,     // it is the host from now on
    lose,     // the host is lost, and there is no other yet
    full,     // it answers, though neither it nor any other has room
  };
  Kind kind;
  DoorId door = 0;
};

}  // namespace tidemesh::roaming
