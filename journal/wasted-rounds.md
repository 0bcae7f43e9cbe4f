# Time to ask, and not using it

**The problem.** [The audit](audit.md) kept breaking promise 3 in regions of thin relays, by a frame or two in 480, and [three changes to rates](thin-relays.md) had not cured it.
Nor had a guess about a phone that missed frames for 4 s after it woke.

**Method.** We copied the audit's cast into a scenario, with its crashes, pauses, caps and slow relay, and traced every symbol and request of each missed frame. The score is the frames
missed by eligible pairs outside grace, leaving out those that were on their way when a fault struck: the geometric mean of seven seeds, of about 480,000 frames each.
An unrelated change moves it by a quarter either way. Three other sets checked what each gain cost:

- **weak:** 14 meetings of 78 on measured maps, with cameras on phones and DSL lines;
- **far:** the 9 that broke a promise, of 56 thinned copies of the agreed scenarios on measured maps of America and Europe;
- **odd:** 20 everyday [chaos](chaos.md) seeds that broke one.

The last two were chosen for failing, so any change flatters them.

## What the traces showed
| seen | cause | now |
| --- | --- | --- |
| Half of a frame came at 58 ms, 12 ms from its gateway. The viewer first asked at 122, and the answer was late. **Nine misses in ten were like this.** | Direct and relayed symbols make the ages spread widely. If the last moment but one was not surely overdue, the viewer waited for the very last. | It asks from 1.5 to 4 deviations past the mean, by its caution. |
| A gateway asked at 38 ms, was ignored, and asked again at 71. | The source's ledger had the symbol due at 36, too near to call lost. Finding that out cost a round trip. | A request is repeated every 12 ms until its answer is due. The ledger holds answers too, so none is sent twice. |
| A line of 1.5 Mbit/s was the gateway for ten, among lines of 10. | Upload only weighted the draw. | The time that 4 kB takes on an uplink counts as distance. |
| A frame already 50 ms old went through a relay in the next region. | An idle relay outweighed 40 ms of detour. | The most patience is 8 ms, not 16. |
| A symbol was given to a relay with 650 ms of work. | Only a relay's path could rule it out, and not its queue. | If the queue would make the frame late, the gateway sends it itself. |
| The woken phone had no parity and few mixes. | What had waited in its socket read as a processor that was far behind, and that is slow to fade. | The gauge takes the median of five readings. |

| | audit's copy | seeds of it that broke a promise | weak | far | odd |
| --- | --- | --- | --- | --- | --- |
| as it was | 349 | 7 of 7 | 54 | 750 | 188 |
| asking sooner, from one deviation | 243 | 4 | | | |
| thin uplinks count as distance | 283 | 5 | | | |
| both, and less patience | 146 to 190 | 0 or 1 | **70** | 771 | 229 |
| and reminders, from 1.5 deviations | 159 | 1 | 47 | 666 | 173 |
| **and heeding a relay's queue** | **168** | **1** | **42** | **689** | **148** |

Those seven seeds were the ones that we chose by, and they flatter. On the final code, **10 of 21 seeds still break promise 3** in some window, against 12 of 14 before. The copy is harder than the audit.

**Asking sooner made weak sources worse until there were reminders.** [We had met that before](last-moment.md#what-we-guessed-wrong), and had drawn the wrong lesson: it was the ignored request that did harm, and not the early one.
In half a minute of the daily call, frames on time went from 99.985% to 99.993%, for the same upload.

## Then the audit again
Each real run after that failed one window of about 2,100, and each time another. Two were traced from their records, and a third fault from a test that the second fix tipped over.

| seen | cause | now | measured |
| --- | --- | --- | --- |
| While one relay ran for 5 ms in every 40, its region missed 25 frames a second, for all ten seconds. | It offered less, but kept a stream and a ward. No round trip shows its lateness, since the time that it holds a timing is taken off. | Its wait for a core is part of the queue that it reports. A gateway that stalls 8 ms longer than its relays queue hands over everything. | about one a second, besides its own |
| Whole regions missed single frames of a camera whose strong neighbours were frozen. | The camera relayed for others up to 85% of its uplink, and its trunks' parity gave way to that. | What a node forwards does not count against its trunks. | 14 seeds of that fault: 856 frames missed, then 456 |
| A gateway's requests were heard at 80, 92 and 105 ms, and answered at 113. | At a busy anchor the answer queued behind groups, like a lone viewer's. | An answer to a trunk goes first. | `quick/many-bottlenecks` broke a promise on 3 seeds of 8, then 1; the audit's copy did not change |

**And one regression of our own.** At first a cautious viewer asked from 3 deviations. `quick/storm` then took 1.2 s to recover, against a limit of 1: in a region that had lost its best relays, a fifth of a gateway's upload
went on answers. Over six seeds it took 0.43 s on average before this work, 0.62 s with 3, and 0.43 s with 4. The figures above are with 3.

## What did not help
| tried | audit's copy, against | |
| --- | --- | --- |
| every late answer goes first, however full the uplink | 0.81% missed, 0.68% | needless answers then push out symbols |
| so does any symbol with under 45 ms to spare | 235, 191 | |
| the last moment allows for how late answers really come | 218, 191 | |
| asking from one deviation even when many requests are needless | 343, 191 | |
| the ledger doubts a symbol by the queues that it met | 198 to 299, about 170 | answers came later, and no fewer |
| a spare with each last useful answer to a gateway | 198, 159 | weak went from 47 to 41 |
| less parity for viewers on busy relays | 366 and 423, 349 | |
| those whom others wait for go first, and direct copies go by time to spare | 179, 178 | weak went from 43 to 60 |

**The worst receiver** in the daily call falls from 133.5 ms to 129.9 if bids against the tail count on busy uplinks too, from 123 ms on. That costs it only 0.3% more upload. But on far maps most viewers are in the tail,
and useless bytes rose from 16% to 19.5%, so it was left out.

**Full rate on the audit's thinnest relays** was tried once more, with all of the above. It missed 1,973 frames, against 133 with rates cut to about 310. That region then has some 55 Mbit/s of upload,
and needs about 50 before any parity for its viewers. We keep the cut, and the audit's `full-rate` check keeps failing.

## What is left
- On real processes, useless bytes in `call-200` seemed to rise from 4.7% to 5.4%. [The cause was older](first-seconds.md).
- `quick/long-loop` starves a pair on 2 seeds of 8. Its slow settling on two seeds was mended, by ignoring a price's dip for 5 s after a cut and not 3.5.
- A region with runs of loss and no time to ask can fill its relays with mixes and parity: 87% busy, of which prices count 68. Rates are not cut, and one such meeting played 85% for some viewers. Halving guardians' share, or their margin, did not help.
- A phone behind a symmetric NAT is a hop further from everything. With a weak source that makes four, and its larger frames come a few milliseconds late. `nasty/lopsided` failed that way once during this work, and passes again
  only because later changes shook its seed. Sending its open neighbour to the source sooner did not help.
