# Somebody who had left passed a lock, if their node had crashed earlier that day

**How it showed.** A member crashed, came back, and left. The door was locked, and they came in again. The other way round, a member who had been in for over 12 hours and then crashed was locked out.

**Cause.** The roll took any visit without a goodbye that had begun in the last 12 hours.

**Fix.** A goodbye also ends the visits that went before. The 12 hours count from when the member was seen to go.

**Tests.** `Doors.SomebodyWhoHasLeftStaysOutThoughAnEarlierRunCrashed` and the two after it.

**Cost.** None.

**Found by** a tester of the core, and the second case by its fixer.
