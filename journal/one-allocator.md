# One allocator for redundancy

## The problem
Nine loops decided how much to send in case of loss, with 101 constants in their files. None knew of [the price of an uplink](one-price.md), so parity did not give way where rates were cut.
Under the new prices a phone starved in `nasty/bursty-loss`, `nasty/phone-cameras` served too few, and `slow-tail` broke promise 3.

## The rule
Send a byte if the misses that it prevents are worth more than its price. [redundancy.md](../docs/redundancy.md) has the formulas. A viewer states one loss weight, and its upstream one price.
The two parity budgets, the tail and miss prices, the mix margin and repair's caution are gone, and the same files have 68 constants. Guardians and wards remain, to recruit and to cap mixes.

## What the traces showed
We printed every send, arrival and request of each missed frame.

| seen | cause | now |
| --- | --- | --- |
| A phone's key frame missed half of the meeting. | Its proxy sent even the last symbols through relays, which added 10 to 15 ms. | A direct copy is priced by the same harm. |
| The second request was answered 40 ms later. | It went only to the standby, which prices had moved to another region. | The standby is asked only if it is near. |
| Four requests in a row were lost. | A run lasts for so many datagrams, and the way up to a gateway is quiet. | A second gateway is asked too. |
| A ward asked only at the last moment. | It waited for mixes that were slower than a request. | It waits only for quicker ones. |
| Gateways were 85% full, and answers queued. | The budget for direct copies took repair for 5%. It was 8 to 20%. | It subtracts what is measured. |

## What we tried
Small meetings, on two or three seeds each, so only large differences count.

| option | what happened |
| --- | --- |
| Cheaper parity all round, in `bursty-loss`. | Upload rose from 1.65 to 1.73, and misses did not fall. They were lost requests and answers. |
| Spares with answers, at the usual price. | Worst pairs of 93 to 99%: a queue brought requests, and each brought four symbols. **Priced by the backlog, they are kept.** |
| Price a symmetric NAT's parity by all of the public members' load. | Phones starved. Most of that load can move, so only the rest counts. |
| Weights up to 200, shared among a viewer's streams. | 89% for the worst pair. Parity filled a phone's downlink, was shut off for seconds, and came back. |
| Shun full relays more steeply, and cut direct copies past the goal. | Better on one small day and worse on two. Dropped. |
| Heed a downlink's queue less. | 97.7 to 98.5% served, against 99.3%. |
| Count redundancy against the rate up to 18, 35 or 50% of the rest. | At 18% heavy loss cuts no rate, and a fifth of frames are missed. At 50% a shortage is cut a fifth too deep. 35% is in use. |

We guessed that starving pairs lacked parity. Most lacked a second path, or were behind a queue that parity had helped to build.

## A refinement that is not in use
It is the commit "control: a loss weight counts for misses only, and parity is dearer on busy uplinks". The next commit reverts it. In it the weight leaves waiting alone, mixes come before spares,
symbols cost twice as much, and redundancy counts against the rate as far as measured loss explains it. At full size, before the new target and two last changes of constants (key frames count for six, not three, and the weight tops out at 0.7%, not 1%):

| | in use | refined |
| --- | --- | --- |
| daily call: served, on time, upload per useful byte | 100%, 99.994%, 1.246 (seed 1) | 100%, 99.990%, 1.233 (seed 2) |
| `slow-tail`: exits 0 | not on seed 1, the only one run | on seeds 3, 4 and 5, not on 1 and 2 |
| its pairs served | 99.39% | 99.68, 99.84, 99.82, 99.94, 99.95% |
| its upload | 1.44 | 1.33 to 1.38 |
| drawn days that hold: calm, failures, shortage | 4 of 5, 0 of 1, 0 of 1 | 4 of 8, 2 of 4, 0 of 3 (other days) |

It was left out because small tests fail with it. Phones on full uplinks then play 97 to 98.5% in `quick/cameras-together`, and several tests of rates pass or fail with any change.

## What is left
- At the goal's price, a viewer with no time to ask gets no parity until it has missed two or three frames, so its worst pair stays near 98.5%.
- Shortage days settle at 73 to 99% of the rate asked. With useless bytes at 5 or 6%, parity is no longer the reason.
- One stream that does not come spoils the mixes of all the others, for as long as a failover lasts.

## The rules in detail

As they stood when [the manual](../docs/redundancy.md) was shortened.

### Harm
A frame that is expected at an age of `a` deadlines costs each of its viewers

    harm(a) = weight × (110 × e^(min(a − 1, 0) / 0.035) + 5 × a)

The first term is the chance of a miss, and the second the wait. A key frame counts three times, and a frame of an upper layer half.

The **loss weight** is the viewer's own word, and the only feedback. It is `60^(share missed / 1%)` over the stream's last 300 frames or so, from 1 up to 60. More than three misses in a row
are an outage and do not count, nor do those of a stream that is late as a rule. A viewer whose processor has a queue lowers its weight. A gateway passes up the mean of its dependents'.
A viewer whose shortest round trip is over a fifth of the deadline, as a phone's is, also goes by all of its cameras together, as they miss from 0.5% to 1.5% of their last 1,200 frames, and weighs a camera at least 20 for its first 3 s. While a large cut in rates is on its way, or the viewer's downlink overflows, all misses are forgotten.

**Behind a queue that all senders meet**, as at a host or a network that many share, parity gives way before mixes do. The weight that buys parity is at most 60 while the usual queue is 1 ms, 1 at about 6 ms, and 0.13 from 8; speech keeps 1.
Mixes are held to 0.45 for each symbol at 4 ms, and 0.15 from 8 (`src/control/downlink_room.h`).

A frame that falls short is not always missed. The **harm of a shortfall** is the mean of `harm` over the ways in which it can end: by the first request, by a later one, by a mix, or never.
A host's guests each count as a viewer, and a frame's age includes the last hop of the slowest.

### Price

    symbol price = 0.4 + price(load) / 0.1 × max(median loss weight / 3, 1)

| load | 0.4 | 0.6 | 0.7 | 0.8 | 0.9 | 1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| symbol price | 0.5 | 0.8 | 1.6 | 3.5 | 8.9 | 24 |

`price(load)` is the one that [routes and rates](../docs/rates.md) go by, for the uplinks that would carry the symbol. Rates are cut at a load of 0.9, so most parity has given way by then, and only pairs in trouble
still get any. The last factor keeps an overload from feeding itself: when everybody is missing frames, nobody gets more for it.
Nor does a full uplink whose queue has not been empty for half a deadline add any repair symbols of its own, whatever they seem worth.

### Loss in runs
A repair symbol that follows its frame down one path is mostly lost with it, and so is a second request. So where losses come in runs, repair symbols go through other relays if there is time.
A request that goes unanswered is also sent to a second peer: the gateway's standby if that is as near, and otherwise the nearest of the viewer's other gateways. Every gateway keeps all the frames that it has until their deadline for that.
