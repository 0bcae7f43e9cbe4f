# A mute that had been lifted came back when its person was made a chair

**How it showed.** `mute Bo`, `unmute --all`, `mute --all`, `appoint Bo`. Bo chaired, and was muted.

**Cause.** While all are muted, a chair goes by its own order. `mute --all` [took back](bug-mute-all-unmutes.md) overruled orders only for those who chaired at that moment.

**Fix.** It takes them back for everybody. Of two orders with one stamp, the one about everybody wins, so nobody is let speak by that.

**Test.** `Muting.NorIfItIsAppointedWhileAllAreMuted`.

**Cost.** One more order for each mute by name that was lifted, once.

**Found by** a tester of the core.
