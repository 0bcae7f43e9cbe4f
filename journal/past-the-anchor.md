# One open member carries a town, and the others idle

**The problem.** In chaos seed 880016, an everyday meeting with no fault, 23 people in one town are behind symmetric NATs. The nearest open member sent all of its 85 Mbit/s, the other four 1 to 12, and pairs played as little as 25%.

**The wrong guess** was that anchors should be chosen by load as well as by delay. But viewers already move by price, and they had nowhere to go. A walled source sent everything through its first anchor, so every other open member
had the stream a hop later: 100 ms old, where it could have had it at 50. Going there would have made every frame late. Anchors by load would have cost every member a signature check for each change, and moved all of a camera's viewers at once.

**Decision.** An open member may take the stream straight from a walled source that has 4 Mbit/s or more, if the way by the anchor is over 25 ms longer and takes over half the deadline. It is one more candidate for the path's cost, so the first way and every failover are as they were.

| | 880016, pairs served | `nasty/one-near-anchor`, pairs served | `limits/rationed`, mean on time |
| --- | --- | --- | --- |
| before | 42% | 8 to 10% | 93% |
| every open gateway goes straight to such a source, from the start | 100% | 99 to 100% | 74%, on other seeds where it had been 83% |
| only when the path's cost says so | 100% | 100% | 80% |
| and only where the anchor is a detour | 100% | 100% | 87% |
| **and only where that takes half the deadline** | 100% | 100% | 90% |

`limits/rationed` is the cost. It has no room for its cameras at their lowest rate, and tips one way or the other with any change of timing: before the change its seeds range from 55 to 98%.
The means are of its own seed and 61, 63, 65, 66, 68 and 69. Where two anchors in one town both took a stream from its source, they merged their viewers onto one, which then overloaded the other as a relay.
The last condition came from `nasty/mostly-walled`. Its paths are all short, so the moves gained nothing there, and on its own seed a camera's rate then dipped by a fifth.

## Not kept: a full uplink refuses every mover

A viewer whose frames are late offers almost any price, so a gateway at 160% of its uplink still takes it. The trial refused all moves above 90%, with one line in `Quotes::admit` (the commit "route: try refusing every mover at a full uplink"). It was played with the second row's rule.

| on time, and the longest freeze in ms | without | with |
| --- | --- | --- |
| `limits/spread-crossing`, seeds 61 to 63 | 100, 99.99, 85.3%; 1,549 to 14,971 | 100%; 129 to 728 |
| `limits/thin-bottlenecks`, the same | one of three held | two of three held |
| 771337 | 68%; 6,980 | 81%; 1,910 |
| 771347 | 90%; 7,900 | 94%; 2,483 |
| 771321 | 88%; 9,585 | 87%; 15,502 |
| 771179 | 47%; 7,550 | 31%; 7,550 |

It looks worth having, but it changes the timing of every meeting, and has not been played against a call that is recovering from an overload.

## On fresh seeds

This and [the mend for uploads](uploading-viewers.md) were played together, without the last condition, on 140 seeds that had not been looked at. The share that freezes did not move. The aim is 2%.

| | froze for over 3 s, before | after | `BROKEN`, before | after |
| --- | --- | --- | --- | --- |
| `chaos --seed 664000 --count 70 --lines` | 4 | 5 | 17 | 14 |
| `chaos --seed 665000 --count 70` | 5 | 4 | 9 | 8 |

One seed in each row's "before" came right. The two new ones freeze for 3.2 s, and were not traced. Both faults are rare in drawn meetings, and most freezes have other causes.

## What the other freezes are

Of 300 drawn meetings (771000 to 771399, half with `--lines`), 17 froze an eligible pair for over 3 s. Most were followed from the frozen viewer to its source, and the causes are read from that: only the mended ones are proven.

| cause | of those | also |
| --- | --- | --- |
| an upload that began in mid-call: [mended](uploading-viewers.md) | 771220, 771224 | 880068 |
| a transfer that is older than the node, or began as it joined | 771105, 771201, 771228 | 880050, 880086 |
| thin lines, or a few thin open members for many walled ones, with every camera at its lowest rate. Sources have 15 to 41 trunks, since a second hop would be late, and viewers shed cameras | 771015, 771155, 771179, 771193, 771213, 771333, 771347 | 880027, 880049 |
| few open members and 20 ms of jitter. They are too busy to answer a load probe well, so viewers still take 40 to 80 ms off the deadline after 20 s | 771321, 771337 | 880017 |
| not traced: they came and went with any change of timing | 771181, 771229, 771393 | 880035, 880067 |

On the thinnest lines the mesh's own traffic is much of the shortage. In 771015 each member sent 260 kbit/s of it: 58% bare timings and 25% load probes. In 771179 load probes alone took 150 kbit/s of lines of 200 to 1,000.

In 880051 the three doors leave 3 s after the start, and all who are inside are behind NATs. Those who start later have nobody to knock at, and nobody inside knows their addresses, so no design lets them in.
`chaos` calls it `BROKEN` and not `no-way`, probably because the stranded newcomers with open ports could have reached each other.
