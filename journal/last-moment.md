# Ask at the last moment, and let the gateway judge

**The problem.** In `slow-tail.toml`, London served 62% of its pairs once three of its strong peers had turned slow. We had put that down to a lack of upload.
A trace of each missed frame showed something else: most had **never been asked for**. Frames reached the gateway at 67 ms and the viewer at 97, give or take 7,
since every symbol draws another relay. A request had to leave by 106 ms. But the viewer, grown cautious under load, would not call a symbol lost before 122.
So it relied on parity, and parity was rationed under the same load. Each end had made a sensible saving, and between them nothing was left.

The arithmetic that we had missed: a request sent when a fifth of symbols are still on their way wastes a fifth of a frame. A spare wastes half. Asking is cheaper
than parity for as long as the last moment is later than the *median* arrival.

## What was tried

On a copy of that scenario with London whole and six peers in each other region, and London's three busiest relays slow throughout. The slow three are 6% of its pairs,
and most of those are out of reach.

| | London: served | on time | upload per useful byte, all peers |
| --- | --- | --- | --- |
| as it was | 54.5% | 97.83% | 1.50 |
| always ask at the last moment | 44.7% | 97.78% | 1.54 |
| the pacer's burst cut from 10 ms to 2 | 53.3% | 97.64% | 1.46 |
| both | 87.9% | 99.13% | 1.48 |
| both, and the gateway's ledger | 93.5% | 99.47% | 1.43 |
| and more parity under load | 23.2% | 88.76% | 1.63 |

**Neither of the first two helps alone**, which is why both had been tried and dropped before. The pacer let 10 ms of datagrams into the modem at once, so that a host
which wakes late keeps its link full. Nothing can overtake in a modem, so least-slack-first only began at a backlog of 10 ms, and answers waited behind direct copies.
The burst is now 1 ms more than the host has lately been late by. A fixed 0.5 ms starves the link (47% served in a call that otherwise serves all).

**The ledger.** A viewer cannot tell a lost symbol from one that drew a slow relay. Its gateway can, because it made the draw, so it notes when each symbol should arrive.
That one record replaced three guesses:

- Parity goes by the path that the frame really took, not by the viewer's usual one. It is sent when the planned arrival is past the viewer's last moment to ask.
- A request is answered with what is lacking *less what was still on its way*. So a false alarm costs one small datagram, and a request may be sent twice for nothing.
- At the last moment, what is still on its way is doubted, and gets a spare if that is worth its cost. That is parity on demand, for only the frames that are short.

In a quiet London, useless bytes fell from 7.9% to 5.7% and watchable frames rose from 97.3% to 98.8%.

## What we guessed wrong

- **That on-demand spares should queue behind everything else.** No difference: 99.632% against 99.630%. Pushed parity does yield, by 8 ms (99.65% against 99.58%).
- **That earlier requests are now free.** One that the gateway ignores still uses up a round. Asking from 1.5 deviations past the mean, not 3, left the daily
  call's worst receiver where it was and doubled its misses (99.984% against 99.992%, with two smaller changes). Even 2.5 cost `shared-relays.toml` half as many misses again, so it stayed at 3.
- **That the standby is as good for a second try.** It does not know what is on its way, so it hears only of what is surely lost. Where losses come in runs it also gets
  every last request, because the gateway's answer takes the very path that is losing. With runs of six, that took five pairs off promise 3's list.

Not built: acknowledgements. The gateway could then time each symbol exactly, but they would add half again to all datagrams.
