# A thin host's own visit reaches the others only after half a minute or more (open)

**How it shows.** 29 real nodes joined at once through a host with 1.5 Mbit/s, and chatted. No other node had the host's visit for 28 to 54 s, in three runs. One of them printed the attendance without it, and exited 0.

**Cause.** The host writes its visit while it is alone, so it is never pushed, and spreads only by a comparison. Every step of that leaves by the history lane. The host has filled that lane with pushes of other people's visits, one for each partner,
and it drains at under 1 kB a second. The others keep asking meanwhile, and the answers outrank history. It is what [an earlier fix](bug-visit-never-spreads.md) left.

**Left to try.** Send a node's own visit as news to its first links. Pass on no other visits while the history lane is backed up. Nothing has been tried yet.

**Test.** `known.hosts-visit-spreads-late` is expected to fail.

**Found by** the outside check of the promises at c352d88.
