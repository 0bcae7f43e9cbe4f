# A chair added to another's roll somebody who had said goodbye before the lock

**How it showed.** Somebody said goodbye beyond a cut, and the deputy there locked the door. The cut healed for long enough for the lock to cross, but not the goodbye. The organiser put the leaver on the roll, and they came in for good and read the chat.

**Cause.** [An earlier fix](bug-lock-outlives-chair.md) took it for proof that the goodbyes had come if this chair had the same visits as any member, 10 s after the order. A member on its own side lacks them too.

**Fix.** That no goodbye has come proves nothing, so it takes a sign that the visit goes on (`stranded.cpp`). The member must be waiting outside, in the run of its only visit that has no goodbye. It must be linked to this chair, or have been listed for three minutes, which no run that has gone is. A new link is as before: a goodbye does not count against it.

**Tests.** `LockAheadOfGoodbye.*`, and `TwoChairsFarFromDi.*` for the wait. The drawn meetings' judge now also reports a chair who adds a leaver to another's roll. `TwoChairs.AlsoWhenTheOrganiserWasAloneInAThreeWayCut` is a case that had been dropped, and is back as it was.

**Cost.** Another chair no longer adds a guest, nor one who has crashed or restarted (`known.crash-behind-anothers-lock`). They are out until the chair who locked adds them, or they are admitted. In a large meeting few outsiders have a link to a chair, and the others wait three or four minutes.

**Not taken.** Striking the leaver off once the goodbye comes: they would be in until then, and for good if that chair has left. Waiting for the same visits as a member who had the order first: it too may have got the order without the goodbye.

**Found by** a tester of that fix, with real processes.
