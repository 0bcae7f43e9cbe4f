# A mute that had been lifted came back when its person was made a chair

**How it showed.** `mute Bo`, `unmute --all`, `mute --all`, `appoint Bo`. Bo chaired, and was muted.

**Cause.** While all are muted, a chair goes by its own order. `mute --all` [took back](bug-mute-all-unmutes.md) overruled orders only for those who chaired at that moment.

**Fix.** `unmute --all` also unmutes by name each who was muted by name.

**What failed.** At first `mute --all` took them back for everybody. A tester of that fix showed that such an order could be signed again by itself, to settle a clash with a chair whose clock was fast. It then let that person speak.

**Tests.** `Muting.NorIfItIsAppointedWhileAllAreMuted`, and `Muting.EverybodyHidesNoOrderThatUnmutesAMember`.

**Cost.** One more order for each mute by name that was lifted, once.

**Found by** a tester of the core.
