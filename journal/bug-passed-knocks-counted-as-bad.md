# Honest members were counted as bad for the knocks that they passed on

**How it showed.** Twelve came back with empty folders through one thin host, which counted up to 192 bad messages a second. All 601 of one run were passed knocks.

**Cause.** A member passes on the knocks that others bring it, and cannot choose how many those are. What went beyond its budget was counted against it. The same budget paid for
the checks of its own link's address, which were then dropped too.

**Fix.** Passed knocks have a budget of their own. Those beyond it are still dropped, and nobody is blamed.

**Test.** `mesh.HostileMember.IsNotBlamedForTheKnocksThatItPassesOn`.

**Cost.** One member can call on another 1/32 of a node's uplink.

**Found by** the outside check of the promises at b8965d0.
