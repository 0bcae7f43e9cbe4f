#pragma once

#include <map>

#include "audience/placement.h"
#include "keys/media_key.h"

namespace tidemesh {

// From the drawing of a key to its first frame. It has that long to reach every viewer, and their gateways to
// get the orders that it names. See journal/media-keys.md.
inline constexpr Duration kKeyLead = 500ms;
// For those who are out with no new order, as by a goodbye or a late page. It costs a viewer of forty cameras
// about 1 kbit/s.
inline constexpr Duration kKeyRenewal = 60s;

// To whom a source sends, by its own node's placement.
struct Listeners {
  AudienceId audience = AudienceId::main_room;
  uint64_t edition = 0;

  static Listeners of(const audience::Placement& placement, const PeerId& source) {
    const AudienceId audience = placement.audience_of(source);
    return {audience, placement.edition_of(audience)};
  }
};

// When a source draws a key. A guest's host keeps one for it.
class KeySchedule {
 public:
  // If one is due, how long it is to wait for its first frame. Call it whenever the orders may have changed,
  // and several times a second. A plain call that has never shut anybody out needs none. `lapsed` is as
  // in Meeting.
  std::optional<Duration> poll(Instant now, const meeting::BarrierNames& in_force, bool is_sending,
                               size_t lapsed = 0, Listeners listeners = {});

 private:
  meeting::BarrierNames named_;
  size_t lapsed_ = 0;
  Listeners listeners_;
  Instant drawn_at_ = kLongAgo;
  Instant renew_at_ = kNever;
  bool was_sending_ = false;
};

// The keys under which a source sends, now and soon.
class OwnKeys {
 public:
  void add(const MediaKey& key, Instant from);
  // That of the key under which a frame would go now.
  AudienceId audience(Instant now);
  // Under the latest whose time has come, if any.
  void encrypt(Instant now, Track track, FrameNumber number, PlainFrame& frame);

 private:
  struct Drawn {
    Instant from;
    Aead cipher;
    AudienceId audience;
  };
  void drop_superseded(Instant now);

  std::map<KeyNumber, Drawn> drawn_;
};

}  // namespace tidemesh
