# Links and control traffic that do not grow with the meeting

**Problem.** Among the 1,000 members of `surge-call`, with no guests, a node had 150 links on average and up to 477. With the guests, 10 s into the call, the median was 254 and the most 869.
A quarter of the 1,256 datagrams a second that a gallery's node sent held no media.

**How we counted.** A throwaway patch tallied each record as it left. In `gallery`, from 15 to 25 s, for the mean node:

| | a second | kbit/s |
| --- | --- | --- |
| subscriptions and feeds | 194 | 122 |
| offers | 96 | 10 |
| adverts | 35 | 19 |
| the headers of the datagrams that held only those | 128 | 57 |
| requests for repair | 47 | 23 |
| keep-alives, about | 130 | 60 |
| the log and probes of the line, both still falling | | 80 |

**Causes, and what was done.**

- **A gateway never lost a link.** Use kept a link wanted, and adverts go to everybody who is linked and near. Now only a want keeps it.
- **Every receiver was a relay,** and so had a link to every other, though in a gallery the home lines were 2% busy, all of it control. Gateways now take the strongest, in an order that they agree on, until there is twice the region's demand.
  One with little to send takes a sample of those, since each sends it offers. A relay with many duties and little load dozes.
- **Each stream was renewed twice a second.** A *steady* one, which nobody depends on and which has room and time, now waits up to 1.25 s. Its feed has no quotes, and rides with a symbol. Its requests for repair are not repeated before a round trip.
  A node with under 25 streams does as before: there is little to gain.
- **Adverts that say nothing new** go to a large audience in four turns.
- **Nothing was a limit.** A relay now opens no link to a far seat once it has 160, nor to a near one at 220. A node sheds those beyond 270 that only others want.

**Results,** simulated, on seed 1, one run each. The changes were measured together, but each acts on its own row of the table above.

| before, and after | control, kbit/s | datagrams a second | links: mean; most | upload per useful byte | p99, ms | on time |
| --- | --- | --- | --- | --- | --- | --- |
| three regions of `gallery`, 150 members | 291, 188 | 1,194, 1,104 | 54; 123, 46; 124 | 1.542, 1.505 | 81.7, 81.9 | 100, 99.999% |
| three neighbouring regions of `surge-call`, 358 members, the strong cut to what guests leave them | 447, 291 | 1,155, 952 | 143; 288, 105; 226 | 1.555, 1.490 | 83.7, 82.1 | 99.999, 100% |
| `quick/gallery-town`, with its crash | 388, 249 | 1,331, 1,163 | 56; 65, 37; 65 | 1.571, 1.522 | 70.5, 68.8 | 99.87, 99.88% |
| three regions of `daily-call` | 284, 286 | 3,078, 3,067 | 55; 124, 56; 126 | 1.242, 1.243 | 106.1, 105.7 | 99.99, 99.997% |

The whole `gallery` then served every pair, with 220 kbit/s of control, 59 links on average and 174 at most, against 230, and a p99 of 93.4 ms.
At first no lone viewer with time to spare repeated its requests early. That seemed to cost `quick/cameras-together` 3% of its rate, over four shakes, so now only the steady do without.

Full pictures could be steady too when all that was measured. But in `bench/cost/forty-cameras.toml` far viewers then missed 5 to 12 frames a second, against 1 to 5, and real runs left a few pairs unserved.
We did not trace which stale term did that. Only thumbnails are steady now. So the daily call, which needs all its relays, gains nothing.

**The limit of 300 links does not hold in a rush.** With all 5,000 people of `surge-call`, 10 s after they began to join, the median was 210 and the most 911, and a fifth of the members had over 300.

**Walks over all members.** A digest hashed the whole directory twice a second: each part now keeps a running sum. The vigil goes through only the suspects, the arriving, outsiders and those whom it anchors.
The survey takes a window of 1,024 members a round. What still walks them all: answering a newcomer's request for introductions, a status, and the list of the admitted while somebody waits at the door.

**Not tried.** Keep-alives are now the largest item, at 0.7 kbit/s a link. Halving them on spare links needs both ends to agree, and the search for hidden queues counts on every link being timed each 750 ms.

## Hours of churn

`bench/soak.cpp` plays `scenarios/two-hours.toml` and drops the record as it goes. Even with one camera at a frame a second, a simulated node takes about 10 ms of processor a second, with no part above 5% of that.
So two hours of 600 are eleven hours of a core.
We played the whole two hours, with all of its churn, among 40:

| minute | 5 | 30 | 60 | 90 | 120 |
| --- | --- | --- | --- | --- | --- |
| links: mean; most | 30; 38 | 29; 38 | 30; 38 | 30; 38 | 29; 38 |
| delay in ms: median; 99th percentile | 42; 85 | 40; 80 | 40; 80 | 40; 83 | 39; 83 |
| frames played in five minutes | 11,262 | 11,414 | 11,431 | 11,446 | 11,434 |
| upload, kbit/s | 119 | 115 | 119 | 122 | 126 |
| heap, kB a node | 713 | 1,208 | 1,793 | 2,404 | 2,985 |

Links and delay are flat. **Memory is not:** it grows by 2.5 kB for each visit. That is what [the attendance takes](bug-memory-with-newcomers.md) in a simulated node, which has no file for its history, but we did not profile it again.
The upload creeps too, probably because each newcomer fetches a longer history.
A run of 600 was begun, and stopped for want of cores before its first row.
