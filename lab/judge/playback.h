#pragma once

#include "judge/breaches.h"
#include "judge/feeds.h"

namespace tidemesh::lab {

// What one receiver played of one feed: for each frame, when it was played, exact, in order and on time.
using Playback = std::vector<std::optional<Duration>>;

// Holds all that a receiver played against promises 1 and 2. Gives a Playback for each feed, in which a
// frame that breaks either counts as missed.
std::vector<Playback> check_playback(const Record& record, const Feeds& feeds, PeerIndex receiver,
                                     Breaches& breaches);

}  // namespace tidemesh::lab
