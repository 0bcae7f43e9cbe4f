# One chair's order put out somebody whom another had let in beyond a cut

**How it showed.** In a partition one chair opened the door, or replaced the link, and somebody came in by that. The other chair then locked the door, or replaced the link too. The newcomer was out for good, though both chairs ran on.

**Cause.** A chair adds to its roll only those whom the order before let pass. It never hears of the other's order, as its own has overruled that.

**Fix.** The chair who holds that order [corrects the roll](bug-lock-outlives-chair.md), with the cost and limits given there.

**Tests.** `TwoChairs.OneWhoCameByALinkThatTheOtherNeverSawStaysIn`, `.SoDoesOneWhoCameByADoorThatItNeverSawOpen`.

**Not taken.** Believing any sighting, or any ticket that the chair does not know. Somebody who slipped past an earlier order has been sighted too, and anybody can make up a ticket.

**Found by** a tester of the core, with real processes.
