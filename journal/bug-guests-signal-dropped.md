# A guest's signal that came too fast was lost

**How it showed.** After a burst of entries, a guest's hand stayed up, or its screen stayed listed, though it had turned that off.

**Cause.** The host refused the entry for its rate. A signal has no receipt, and the page says each only once.

**Fix.** The host keeps the last signal of each kind until the rate allows it.

**Test.** `Guests.TheLastOfTooManySignalsHolds`.

**Cost.** None.

**Found by** a tester of the clients, by reading.
