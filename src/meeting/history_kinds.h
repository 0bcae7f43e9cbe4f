#pragma once

#include <optional>

#include "meeting/kinds.h"

// The entries that say who was there, and what they said and asked for.
namespace tidemesh::meeting {

// Signed by any member, about itself.

// Holds only for as long as that run is present.
struct Signal {
  enum class Kind : uint8_t { hand, camera, present, screen, screen_only, recording };
  static constexpr size_t kKinds = 6;
  Kind kind = Kind::hand;
  RunTag run{};
  bool on = true;
};
struct Chat {
  Date time = 0;
  std::string name;
  std::string text;
};
struct Visit {
  RunTag run{};
  std::string name;
  Date arrived = 0;
  Date left = 0;  // zero until it leaves

  struct Ended {
    Date arrived = 0;
    Date left = 0;
  };
  // The last visit of this run that has ended. The other entries about that one may never arrive.
  std::optional<Ended> ended{};

  void write(Writer& out) const;
  static Visit read(Reader& in);
};
// A witness's word for when a visit ended, in case its owner could not say so.
struct Departure {
  PeerId who;
  RunTag run{};
  Date time = 0;
};

// A guest's word that it has come to one run of one node.
struct Pass {
  PeerId who;
  RunTag run{};
  RunTag host{};
  Stamp since = 0;  // of a guest's passes, the latest counts
  std::string name;
  Signature signature{};

  Bytes signed_part(const Key& meeting, const PeerId& host_id) const;
  void write(Writer& out) const;
  static Pass read(Reader& in);
};
// A host's word for how a guest stands with it. It holds only for as long as that run of the host is present.
struct Hosting {
  enum class Stage : uint8_t { here, no_room, gone };
  Pass pass;
  Stage stage = Stage::here;
  bool camera = false;
  bool microphone = false;
  bool thumbnail = false;
};

}  // namespace tidemesh::meeting
