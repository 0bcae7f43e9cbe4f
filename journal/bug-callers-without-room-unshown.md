# The chairs were not shown callers who found no room

**Found by** a tester of the guards, as a lead, and then shown on real processes.

**How it showed.** A client brought in a 65th person, and was told `no_room`. The chair's `no_room` stayed empty.

**Cause.** Such a person gave up its connection at once, and made another each second. So its host told of it and took that back in one turn.

**Fix.** It stays, as a browser does, and asks again when its node offers a seat.

**Test.** `PeopleOfAClient.WaitForASeatWhenTheirNodeIsFull`.

**Cost.** None. The log is spared two entries a second for each who waits.
