# A caller's key counted twice, or not at all

**How it showed.** An exchange reported one press as an RTP event and as an INFO, or left its tone in the sound. The right PIN made two wrong tries, and `*7 2` was a vote for choice 7. An INFO of the type `application/dtmf`, or with `Signal = 5`, was answered with 200 and dropped. By reading: a key that was held beyond an event's 16 bits counted twice, and tones were not read under Opus, nor if the offer listed events.

**Cause.** Each of three readers pressed the key by itself.

**Fix.** `Keypad` reads all three, and `KeyPresses` pairs their reports. Each way reports in order, so a report belongs to the oldest recent press of that key which its way has yet to report. Recent means 1 s after the key came up, or 4 s on a line that has doubled before. Tones are read until the line has really sent an event.

**Not taken.** Keeping to the first way that is seen loses all keys after a move to another exchange. A plain dead time loses the second of two like digits.

**Tests.** `Keys.*`, `KeyInInfo.*`, `feeds.BridgeCalls`.

**Cost.** The same digit twice within a second, once in each of two ways, counts once. An Opus line that sends no events is decoded twice.

**Found by** two testers, one of them from public reports.
