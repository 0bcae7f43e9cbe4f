#include "guest/guests.h"

namespace tidemesh::guest {

void Guests::tally_speech(Instant now, GuestId id) {
  if (Guest* guest = find_here(id)) guest->tallied_at = now;
}

bool Guests::add_tallies(Instant now, std::vector<SpeechTally>& tallies) const {
  bool has_any = false;
  for (const auto& [id, guest] : guests_) {
    if (!guest.is_here()) continue;
    has_any = true;
    const bool is_on = guest.hosting->microphone;
    // A recorder's node gives up, one deadline later, whatever is counted here. So held frames are not.
    const std::optional<FrameNumber> held = guest.intake.held.first_speech();
    const uint64_t sent = held ? *held : guest.intake.next_number(Track::speech);
    const uint64_t frames = is_on ? sent : guest.hosting->speech_frames;
    if (!is_on && frames == 0) continue;
    tallies.push_back({.run = guest.run,
                       .frames = frames,
                       .open_ms = is_on ? SpeechTally::ms_between(guest.tallied_at, now) : 0,
                       .microphone = is_on});
  }
  return has_any;
}

}  // namespace tidemesh::guest
