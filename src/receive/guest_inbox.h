#pragma once

#include <map>

#include "coding/unbundler.h"
#include "playout/playout.h"
#include "receive/assembly.h"
#include "receive/guest_records.h"

namespace tidemesh {

// A guest's receiving side: its hosts' bundles and mixes in, and frames out, in order and in time. Symbols
// from different hosts combine. Its owner checks and decrypts each frame, since a browser does that in its
// own time, and nothing is played that has not come back from there.
class GuestInbox {
 public:
  // The owner's name for its connection to one host, never used again.
  using LineId = uint32_t;

  // A whole frame that has yet to be checked.
  struct Sealed {
    PeerId source;  // as a host claims
    StreamId stream{};
    FrameNumber number = 0;
    Lifetime lifetime;  // on this guest's clock
    Bytes bytes;
  };

  // Appends PlayFrame and MissedFrames to `events`.
  GuestInbox(std::deque<Event>& events, Duration deadline, Instant now)
      : deadline_(deadline), playout_(events, deadline, now) {}

  // The meeting's, and what a far partner has chosen to add to it.
  void set_deadline(Duration deadline, Duration extension);

  // That host's clock is at most `ahead` of this one.
  // Returns its orders to relay, which are nothing to a guest that is in no pod.
  std::vector<RelayOrder> take(Instant now, LineId line, Duration ahead, ByteView message);
  // A record that the same host has sent through a relay, and that has passed pod::Member::check().
  void take_copy(Instant now, Duration ahead, ByteView record);
  std::optional<Sealed> poll_sealed();
  // Its source has signed it, and this is what it holds. Neither call looks at `sealed.bytes`.
  void accept(Instant now, const Sealed& sealed, PlainFrame frame);
  // It has failed its check. The true frame may still come.
  void reject(const Sealed& sealed);
  // If the stream has paused, nothing waits for the frames in between, and they do not count as missed.
  void excuse_pause(Instant now, StreamId stream);

  void handle_timeout(Instant now) { playout_.handle_timeout(now); }
  Instant next_wake() const { return playout_.next_wake(); }
  Playout::Tally tally(StreamId stream) const { return playout_.tally(stream); }

 private:
  struct Line {
    Unbundler unbundler;
    Instant heard_at;
  };
  // Until it is checked a header is only a claim, so each size that is claimed is assembled by itself.
  struct Name {
    StreamId stream;
    FrameNumber number;
    uint32_t sealed_bytes;

    auto operator<=>(const Name&) const = default;
  };
  struct Slot {
    Instant begun_at;
    Lifetime lifetime;
    std::optional<Assembly> assembly;  // until it is handed out
  };

  Unbundler& unbundler_of(Instant now, LineId line);
  void absorb(Instant now, Duration ahead, const DatedSymbol& dated);
  void learn(const Signer& signer);
  void hand_out(Slot& slot);
  void tidy(Instant now);

  Duration deadline_;
  Duration extension_{};
  std::map<LineId, Line> lines_;
  std::map<StreamId, PeerId> signers_;
  std::map<Name, Slot> slots_;
  size_t held_bytes_ = 0;  // by their assemblies
  Instant tidy_at_ = kLongAgo;
  std::deque<Sealed> sealed_;
  Playout playout_;
};

}  // namespace tidemesh
