#pragma once

#include "wire/keys.h"

// A run is too short to be a key's fingerprint, so a node earns its run by work. It searches for a number
// whose hash, with its key and the meeting, begins with so many zeros, and the next 31 bits are its run. To
// earn a run that somebody else has takes 2^31 times that work, and none of it counts in another meeting.
namespace tidemesh {

using RunProof = uint64_t;

// Takes 65,536 hashes on average. Each `start` gives another run.
RunProof earn_run(const Seed& meeting_secret, const PeerId& id, uint64_t start);
// Nothing if that is no proof. `meeting` is announcement_key_of() the secret.
std::optional<RunTag> run_earned_by(const Key& meeting, const PeerId& id, RunProof proof);

Key announcement_key_of(const Seed& meeting_secret);

}  // namespace tidemesh
