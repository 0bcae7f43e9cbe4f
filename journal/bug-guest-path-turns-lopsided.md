# A guest played frames late when its path turned lopsided

**How it showed.** A proxy gave a real guest 50 ms each way, and then 5 ms up and 95 down. With one wall clock for all, 27 to 51 frames went to the decoder at up to 181 ms.

**Cause.** The host heard the wall clocks once in 1.6 s, and until then said that each way took half of the round trip. The page moved its bound on the host's clock at the first pong. The opposite turn dated the guest's own frames too late in the same way.

**Fix.** Each pong says how long its own ping took by the wall clocks. The page believes no more of either way than that leaves, for that round trip alone.
The host cannot do this by itself for the way down: it would take every queue on the way up for a turn.

**Cost.** 8 bytes in each pong, where the wall clocks agree.

**Tests.** `AGuestsLastHop.RightWallClocksTimeEachPingAtOnceAndWrongOnesNone`, and "a path that turns lopsided" in `web/test/units.test.ts`.

**Found by** a tester of the clients.
