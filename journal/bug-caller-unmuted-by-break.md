# A caller was on the air after a mute that its node had missed

**How it showed.** A chair muted everybody and lifted that while the bridge's node was down, paused or cut off. The caller was heard again with no key pressed. By reading, a hand that was lowered meanwhile went up again.

**Cause.** The bridge acted only on a mute that it saw in force.

**Fix.** The notice `guest_past` carries a mark of all the orders that have ever stopped that guest's microphone, and of the last lowering. It comes before the state that lets the caller back in. Any change turns the microphone off, or the hand down, and the voice says so. The notice also names a question that was closed without the caller's ballot, of which they are now told.

**Tests.** `ACaller.StaysMutedAndLowered...`, `ACaller.IsToldOfAVote...`, `PeopleOfAClient.Learn...`.

**Cost.** One more notice. `guest` could not grow, since clients reject a message with bytes to spare.

**Found by** the testers of the connectors and of the guards.
