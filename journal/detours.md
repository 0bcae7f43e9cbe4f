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

**What it does not solve.** When five sources were cut off from every strong peer, all their gateways and anchors failed together, and tried each
other for 3.3 s until the sources had chosen new anchors. That breaks promise 3. It would take asking the whole neighbourhood who still hears the source.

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
