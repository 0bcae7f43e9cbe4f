# Somebody who was admitted again skipped catching up

**How it showed.** After `remove`, some chat and `admit`, the node went straight from `removed` to `admitted` with `chat_complete`, and `tidemesh chat` exited 0 without those messages. It also lacked the orders and the recording sign of that time.

**Cause.** Catching up began again only after a pause or the loss of every link. One who is shut out keeps a few links, and is told nothing on them.

**Fix.** Being shut out is an absence like any other: a node that had caught up begins again when its log admits it.

**Tests.** `Absence.OneWhoIsAdmittedAgainHasWhatItMissedBeforeItSaysSo`.

**Cost.** Its media waits for the orders, as a newcomer's does: a few round trips, or 2 s if its only link is to one member who is no chair. Those who come from the waiting room for the first time wait no longer than before.

**Found by** a tester of the core, with real processes.
