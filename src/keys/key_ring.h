#pragma once

#include <map>

#include "keys/media_key.h"

namespace tidemesh {

// The media keys that a viewer holds, by their sources' runs.
class KeyRing {
 public:
  // A flood of orders has four in use at once. This many fit a datagram.
  static constexpr size_t kMostOfOneSource = 6;

  struct Held {
    MediaKey key;
    Aead cipher;
    Instant since;
  };
  struct Source {
    PeerId id;
    std::map<KeyNumber, Held> keys{};  // never empty
    // The latest whose orders this node has. It may pass that one on, and all before it.
    KeyNumber checked = 0;

    const MediaKey& newest() const { return keys.rbegin()->second.key; }
    std::vector<const MediaKey*> checked_after(KeyNumber number) const;
  };

  KeyRing(const Seed& meeting_secret, Duration deadline) : secret_(meeting_secret), deadline_(deadline) {}
  void set_deadline(Duration deadline) { deadline_ = deadline; }

  bool has(const PeerId& source, RunTag run, KeyNumber number) const;
  bool holds_any_of(RunTag run) const { return sources_.contains(run); }
  // False unless that source has signed it.
  bool add(Instant now, const PeerId& source, const MediaKey& key);
  // False, and no change, if the frame's key is not held. It gives the frame that key's audience.
  bool decrypt(const PeerId& source, StreamId stream, FrameNumber number, PlainFrame& frame);

  // Null if it holds none, or the run has changed hands.
  const Source* find(const PeerId& source, RunTag run) const;
  std::map<RunTag, Source>& sources() { return sources_; }
  // Drops the keys that no frame can still need.
  void tidy(Instant now);

 private:
  Seed secret_;
  Duration deadline_;
  std::map<RunTag, Source> sources_;
};

}  // namespace tidemesh
