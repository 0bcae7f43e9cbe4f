# Going round a slow or broken way to the source

**The problem.** A gateway took each stream straight from its source. Two of the first nasty scenarios showed what that costs:

- In `nasty/detours`, three pairs of regions have a direct route far slower than one through a third. Pairs with a shortest path of 38 ms played
  nothing at all, and the call played 85.5% of its frames on time.
- In `nasty/partial-cut`, two regions lose each other. Gateways tried the source's anchors, which are in its region and so cut off with it, one
  after another at 200 ms each. They then settled on a stranger that had to fetch the stream first, and were thrown off again 5 s later.

Slow direct routes are not a contrivance. In WonderProxy's table of 36 cities, 39 of the 630 pairs are over 5 ms quicker through a third
city, and within 110 ms that way. Singapore to Dubai is 168 ms direct and 105 through Pune.

**Options.**

1. *The source decides.* It could use every gateway as a relay to every other, and let the spreader find the quick ones. But that links all
   gateways of a stream to each other, leaves repair on the slow route, and does nothing for a cut. Not built.
2. *The gateway decides*, from a list. The source names up to 16 of its other gateways in each answer to a subscription, with their distance from it.
   They have the stream already, so going through one starts nothing new, and each hop repairs its own losses. A gateway measures its way
   to them only when its own is over 40% of the deadline, or has failed. After a failure it counts only those that have answered *since*.

**Measured**, seed 1, before and after "route: go through another gateway when the source is cut off or the direct way is slower":

| | before | after |
| --- | --- | --- |
| `nasty/detours`: on time, pairs served | 85.5%, 75.7% | 99.97%, 100% |
| `nasty/partial-cut`: on time, pairs served, longest freeze | 98.9%, 80.3%, 1,271 ms | 99.7%, 99.8%, 408 ms |
| six real cities from Paris to Singapore: on time, pairs served | 98.7%, 81.7% | 99.93%, 93.3% |

The second column also has "relay: groups go before single repairs, and a backlog stops direct copies and parity". Without that, detours
made the six cities *worse* (90.2% on time): every region found the same shortcut, through Pune's one strong peer, and drove it to twice its
capacity. `--tune shortcuts=0` turns the search for quicker ways off.

## When the first way round is a bad one

Four sources were cut off from every strong peer in a call of 80, so that their gateways, siblings and anchors all failed together. Gateways then took the stream from each other, in chains
that crossed the ocean twice or grew too long to be accepted, and kept them for good.

| seeds 1 to 3 | on time | recovery, s |
| --- | --- | --- |
| before | 92.2, 91.1, 92.1% | never |
| siblings are passed down a chain, a long way is straightened, and a sibling that has lost the stream is left at once | 96.2, 96.9, 97.1% | 5.6, 6.3, 2.8 |
| trying the source's neighbours first, known by their anchors (dropped) | 95.5, 96.5, 97.0% | never, 6.8, 3.3 |
| a gateway without the stream stops advertising it, and takes it from a neighbour who has it | 98.4, 97.6, 98.5% | 2.9, 3.4, 2.4 |

That still breaks promise 3 on six seeds of seven, since nobody knows who can hear the source until somebody happens to try. With one region cut off from another, the longest freeze went
from 1.2 s to under 0.5 on most seeds.

**Viewers who miss frames** go to the source for a saving of 15 ms, if it could serve everybody. On 79 failing chaos seeds that took the worst pairs' misses from 3.3% to 2.9%. Sending all who have no
time for a repair, for 10 ms, was worse than nothing (65 seeds failed, against 64 and 62). So was ignoring whether the relays are short: that unsettled the rates. Offering such viewers the
source's other gateways, or a weak source, changed nothing on 52 seeds. Going by a hidden source's *nearest* anchor did: chaos seed 7413 went from 79% on time to 97%.

## Receivers beyond reach

On eight real cities from Los Angeles to Dubai, 14% of pairs have a floor beyond the deadline. A gateway gives its direct copies to those with the least
slack, which meant to receivers that nothing could save. Leaving out those with under 8 ms to spare, and dropping symbols that would land in the
5 ms margin before the deadline, gave (200 peers, 40 cameras):

| | pairs served | of those with a floor of 110-120 ms | upload per useful byte |
| --- | --- | --- | --- |
| before | 72.3% | 39% | 1.80 |
| dropping at the margin | 72.4% | 43% | 1.73 |
| and leaving out those with under 8 ms | 73.9% | 60% | 1.68 |
| under 15 ms instead | 72.9% | 51% | 1.69 |

Pairs with a floor under 100 ms were at least 96% served to begin with. Past 120 ms few are, although the deadline is 150: the margin, the clocks'
uncertainty and a gateway's last mile take the rest.
