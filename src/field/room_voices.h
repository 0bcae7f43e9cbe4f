#pragma once

#include "audience/placement.h"
#include "field/mixed_voice.h"

namespace tidemesh::field {

// A mix for each room that has a listener on a field line. All keep one beat.
class RoomVoices {
 public:
  using Listeners = std::map<AudienceId, std::vector<PeerId>>;  // by their rooms

  RoomVoices(Instant now, Duration lag) : lag_(lag) { mixes_.try_emplace(AudienceId::main_room, now, lag); }
  Duration lag() const { return lag_; }

  Instant next_due() const { return mixes_.at(AudienceId::main_room).next_due(); }
  // Takes that speech, and makes the next frame of each.
  void advance(const std::vector<PlayFrame>& speech, Listeners listeners) {
    listeners[AudienceId::main_room];
    std::erase_if(mixes_, [&](const auto& each) { return !listeners.contains(each.first); });
    const Instant beat = next_due() - kFrameLength;
    for (const auto& [room, ids] : listeners) {
      MixedVoice& mix = mixes_.try_emplace(room, beat, lag_).first->second;
      for (const PlayFrame& frame : speech) {
        if (audience::is_heard_in(room, frame.audience)) mix.add(frame);
      }
      mix.advance(ids);
    }
  }
  Bytes frame_for(const PeerId& listener, AudienceId room) const {
    const auto mix = mixes_.find(room);
    return mix == mixes_.end() ? Bytes{} : mix->second.frame_for(listener);
  }

 private:
  Duration lag_;
  std::map<AudienceId, MixedVoice> mixes_;
};

}  // namespace tidemesh::field
