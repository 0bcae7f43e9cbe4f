#include "guest/guests.h"

// A guest numbers its own frames, so it must be told when its speech is held back.
namespace tidemesh::guest {

void Guests::set_speech_level(Instant now, GuestId id, AudioLevel level) {
  Guest* guest = find_here(id);
  if (guest == nullptr || !may_send(*guest, Track::speech)) return;
  voices_.set_level(now, guest->run, level);
  follow_voice(id, *guest);
}

void Guests::follow_voice(GuestId id, Guest& guest) {
  const bool is_held = guest.intake.microphone && voices_.is_held(guest.run);
  if (std::exchange(guest.is_speech_held, is_held) != is_held) tell(id, HoldSpeech{is_held});
}

}  // namespace tidemesh::guest
