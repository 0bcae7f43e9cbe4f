# A caller on hold was never told of a recording

**How it showed.** A recording began while the caller had the call on hold. They came back, and were recorded unawares. A change of codec also dropped what was being said.

**Cause.** Prompts were used up while their packets were thrown away.

**Fix.** Prompts wait through a hold, and one that was cut off is said again. One that is no longer true by its turn is left out. A caller who comes into a recording, from the door, a break or a hold, is not on the air until its notice has been played to the end.

**Tests.** `Calls.AreNotHeardUntilTheyAreTold...`. `ACaller.IsToldEachStep...` now expects the notice before "Everybody can hear you".

**Cost.** Such a caller is heard about 4 s later.

**Found by** a tester of the connectors.
