# A wrong date made certificates expire at once, or never

**How it showed.** A chair whose clock was two months slow admitted somebody, who went on waiting; its lock passed last week's visitors. A node whose clock was ahead took its own certificate for expired, and one that was behind honoured an expired one.

**Cause.** Each went by its own date.

**Fix.** A chair reckons certificates and locks from the members' date, if that is later than its own, by up to a year. A node judges expiry by the members' date if a chair has that date too.

**Tests.** `WrongDate.OfAChairDoesNot...`, `WrongDate.OfItsOwn...`, `ExpiredCertificate.*`.

**Cost.** Members who lie together to a chair that hears no other chair, and nobody vouched for, can make its certificates last a year longer.

**With no chair there,** a node went by its own date, lest members lie to revive a certificate. But a later date lets nobody in. So it now takes the later of its own and most regulars', and alone with the holder, the later of their two.
Tests: `ExpiredCertificate.NorIf...`, `WrongDate.OfAHolderThatKnowsBetter...`. Cost: most of the regulars that a node hears can together make certificates lapse early there, until a chair comes.

**What cannot be known.** A node whose clock is slow, alone with a holder who lies by as much, receives exactly what it would have received on that earlier day, when it had to let the holder in. No rule can tell the two apart (`known.slow-clock-and-liar`).
Nor can a node tell most regulars being ahead from itself being slow (`known.outvoted-date`): in `GoodCertificate.IsEndedByMostOfTheRegularsWhenTheyAreRight` its clock reads the same and it hears the same dates, and the certificate really has expired. Of the two errors it takes the one that lets nobody in. One member alone moves nothing (`GoodCertificate.*`).
One whose clock is ahead, with no chair there, errs on the safe side, and shuts holders out.

**Found by** a reviewer who attacked the fix of [the wrong date](bug-wrong-date-beats-later-order.md).
