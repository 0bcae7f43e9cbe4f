# A relay for one viewer

Once frames were signed and the clock doubted a newcomer's queue, `nasty/three-people` broke promise 3 on 24 of 40 seeds, where it had on 5 of 38.

Printing each frame's expected arrival showed why. Most frames of two symbols or more reached one viewer through the other: 40 ms later, with twice the loss and no time to ask. That saved the meeting no upload, since the
viewer's line was as thin as the source's. Now a distributor with two subscribers sends both copies itself, unless it is busier than its relays or the second copy would take longer than the detour.

The trials were run with sites and the one-cost routing applied.

| | seeds that fail | mean worst pair | upload per useful byte |
| --- | --- | --- | --- |
| before | 19 of 32 | 97.4% | 1.84 |
| a fiftieth of the weight on parity | 23 of 32 | 97.1% | 1.74 |
| parity waits for 35 kB | 11 of 32 | 98.1% | 1.84 |
| every frame direct | 3 of 32 | 99.1% | 1.66 |
| direct if quicker | 0 of 32 | 99.4% | 1.66 |
| **and unless busier than its relays** | 2 of 64 | 99.2% | 1.65 |

The last condition is for a thin source among stronger viewers: on 900 or 1,300 kbit/s, rates moved by under 1%. With all three on 1,200 kbit/s nothing changed, and promise 3 still breaks.
