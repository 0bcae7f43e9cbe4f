#pragma once

#include "meeting/meeting.h"

// The ballots of those whom a client of the local API has brought in.
namespace tidemesh {

// One that the client has kept for them, as their node may have lost it. They need not be here any more.
struct KeptVoteRequest {
  Seed key{};
  meeting::EntryId question = 0;
  uint8_t choice = 0;  // from 1
};

// `revision` is that of their last ballot here, which may have yet to be written, and becomes this one's.
Result<> cast_for_guest(Instant now, meeting::Meeting& meeting, const Identity& voter,
                        meeting::EntryId question, uint8_t choice, uint64_t& revision);
// Casts it unless it is here. False if the vote has been closed without it.
Result<bool> take_kept_vote(Instant now, meeting::Meeting& meeting, const KeptVoteRequest& request);

}  // namespace tidemesh
