# An admission ran out in the middle of a call

**Found by** a tester who followed the manuals as a user, on real processes.

**How it showed.** A daily call is at a fixed hour, so all who were admitted on the first day were put out in the first minutes of the 31st call. One was the relay that hosted the only chair, who then could not admit it.

**Cause.** A certificate ended at its minute, whatever stay was going on.

**Fix.** It keeps its holder in until that says goodbye, for 12 hours at most. A badge from before the end shows the stay, so every node comes to the same answer. A relay with only guests holds none, so one that it gave will do, and a latecomer takes that from it at the door.
A node that goes by a holder's own date now takes that date as it is, and not as the end of time.

**Tests.** `RunningOut.*`. Two fail without the fix. The third shows that nobody gets in who comes afterwards.

**Cost.** A changed node can date a badge back, and so gain those 12 hours. Without that limit it could claim one stay for ever.

Whoever comes after the end still waits, as the chair ordered. [A relay that does](bug-lapsed-relay.md) can be admitted by its own guest.
