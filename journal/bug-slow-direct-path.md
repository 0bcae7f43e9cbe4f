# A slow direct path was never gone round in a small meeting

**How it showed.** Among eight real nodes 15 ms apart, the path from a source to one viewer turned 170 ms long. That viewer played no speech and hardly any video, though six members offered a way of 30 ms.

**Cause.** Where a source can serve everybody, it was always chosen and no move was planned. That rule looked at upload and reach, and never at delay.

**Fix.** `Detours::round_slow_link`. Once the direct way takes 60% of the deadline, the viewer takes the stream from another of the source's gateways, if that saves 16 ms. It goes back under 50%.
The source's own queue now counts in the hops that it names, or a full uplink there would send everybody round.

**Test.** `Blackouts.ASlowDirectPathIsGoneRoundWhereTheSourceServesAll`. `chaos --slow-path` draws such a route.

**Found by** a tester of the media path.

**What failed.** A node on a satellite line took its own queue for a slow path, and changed its route 76 times in a minute, which overran that line. `call.field-line` shows it. Barring every node whose nearest member is far was too much: a viewer 80 ms from everybody then played 59%, with a way of 61 ms open (`Blackouts.AlsoByAViewerWhoIsFarFromEverybody`). So such a node goes round only if the source is further again, by half a deadline there and back.
