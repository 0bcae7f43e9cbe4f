# An unmute that `mute --all` had overruled came back, to settle a clash

**How it showed.** A deputy with a fast clock was cut off, and muted somebody. The organiser then unmuted that person, and muted everybody. When the cut healed, all were muted but that person.

**Cause.** The unmute was the later of the two orders about that person, so it was signed again with a stamp that beats the deputy's. That stamp beat the order about everybody too.

**Fix.** An order by name that is signed again says what a later order about everybody says of that person.

**What the fix broke.** A tester of it found that a deputy's earlier `unmute --all`, with a fast clock's stamp, then turned the organiser's later mute into an unmute. Now only a chair's own order about everybody can do that. Another's can only mute, which is the safe side of [a wrong date that has passed](../docs/known-issues.md).

**Tests.** `WrongDate.OfOneChairDoesNotMakeAnOrderByNameBeatALaterOneAboutEverybody`, and `WrongDate.OfAnEarlierOrderAboutEverybodyDoesNotTurnAMuteRound`.

**Cost.** That person is then muted by name, which `unmute --all` lifts like any other mute.

**Found by** a tester of [the fix for new chairs](bug-new-chair-stays-muted.md), which had made it easier to meet.
