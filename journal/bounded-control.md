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

**That limit did not hold in a rush.** With all 5,000 people of `surge-call`, 10 s after they began to join, the median was 210 and the most 911, and a fifth of the members had over 300.

**Walks over all members.** A digest hashed the whole directory twice a second: each part now keeps a running sum. The vigil goes through only the suspects, the arriving, outsiders and those whom it anchors.
The survey takes a window of 1,024 members a round. What still walks them all: answering a newcomer's request for introductions, a status, and the list of the admitted while somebody waits at the door.

## Dozing links, and a firmer limit

From 54 to 65 s of the whole `surge-call` (seed 71), the mean node sent 439 kbit/s for the mesh and routing, and 722 for the meeting's log. The busiest had 589 links.
We tallied two of its regions, with 248 members and 1,040 guests, from 17 to 19 s of seed 1. Requests for repair are left out.

| kbit/s, with headers | before | links doze, and long rosters wait | and hosts are steady, and prices no news to a crowd |
| --- | --- | --- | --- |
| timings alone | 180 | 92 | 88 |
| subscriptions and feeds | 163 | 164 | 112 |
| adverts | 63 | 46 | 31 |
| rosters and their answers | 26 | 19 | 20 |
| all but the log | 505 | 388 | 323 |
| the log | 496 | 513 | 513 |
| pairs served, %; p99, ms | 99.92; 99.0 | 99.83; 98.1 | 99.91; 100.1 |

- Two thirds of a node's 172 links were a relay's to its seats. Adverts counted as use, so their clocks were kept sharp, though nobody reads those. They now doze (c7f6ba25).
- Hardly a subscription was steady: parity for hosts keeps their relays just over the 60% that was allowed.
- The last column let standbys' links doze too (19202493), for about 5 kbit/s. Around a crash in three regions of `gallery`, seeds 2 to 4 then served 98.2, 96.0 and 98.9%, against 98.9, 96.7 and 99.1 before. With them awake it is 98.9, 98.1 and 97.1. That may be noise, but they stay awake.
- Six in ten fetched badges came twice, as several members compared with a node at once. Among over 256 people it now takes them from one at a time. With one camera, the log then cost a node 1,232 kB, not 1,381, and settled as soon.

With both, that run has 342 kbit/s beside 422 for the log, serves 99.81%, and has a p99 of 99.4 ms.

**300 kbit/s is not met.** The log is the larger part, and passes: there it fell to 34 kbit/s by 40 s. Visits alone are 330 bytes a person, which for 5,000 in 66 s is 200 kbit/s. Telling of each entry on every partner's link, and walks that overlap, are a quarter of the log, and were not mended.

**Links** were counted among all 1,000 members, with a fifteenth of the guests and five frames a second.

| what is shed | the most links, to the ten below | the most nodes with 300 or more |
| --- | --- | --- |
| twice a second, what only others want | 660 | 17 |
| over 285 at once, newcomers' too; and a full member is nobody's neighbour | 390 | 3 |
| and others' partners, and what is wanted but unused | 330 in the fourth second, 300 in the sixth, then 280 | 1 |

A link in its first second is never shed, nor one that carries a subscription. To refuse handshakes would be a hard bound, but would let a member close a door by filling it.

The links that took a door over 300 were nearly all in that first second: up to 250 of them, beside about 60 in use. Over 290, the oldest of those now go too. These are all 1,000 members and about 160 guests, for the first 5 s of seed 1, with [shorter headers](bytes.md#what-costs-no-frames-and-is-not-in-use):

| | the most links |
| --- | --- |
| young links are shed, at the usual looks 20 ms apart | 310 to 314 |
| and a look is taken as each link comes up; a link has 0.2 s and two round trips first | **295 to 297**, in two runs |

Without that time, `call.crowd-at-a-server` failed: a member with 290 links in use closed each new one before it could be used. So the bound is still not hard. It gives way to links that carry subscriptions, and to over 1,000 newcomers a second at one door.

The run with five frames a second also showed that no gap of 250 ms or more went into a stream's usual interval. Its slow thumbnails drew 1,090 requests and 285 probes a second from each node. Two long gaps in a row are now believed.

## Where 300 kbit/s stands

Two regions of `surge-call`, with 285 members and 975 guests, from 16 to 20 s of seed 1. These are the members' own counters, which leave out the timings that ride with media.

| kbit/s a member | mesh and routing | the log | pairs served, %; p99, ms |
| --- | --- | --- | --- |
| at 6bbaf064 | 307 | 440 | 99.97; 96.5 |
| on somewhat older code | 320 | 457 | 99.97; 96.8 |
| between the two, with [shorter headers and records](bytes.md#what-costs-no-frames-and-is-not-in-use) | 275 | 440 | 99.98; 95.8 |

The whole call was not played. Of the log, 275 kbit/s are entries, and the rest is telling of them, comparing, and headers. About 100 timings a second go to links whose clocks are still vague, which should pass as those links age.
So the aim is not reached, and only the visits' 200 kbit/s during a rush are a floor.

**Once the rush is over,** the log is small. These are three regions with 80 members and 320 guests, the last of whom come at 8 s. They have the shorter headers and records, which are not in use, and each record was tallied as it left.

| kbit/s a member, with headers | 15 to 25 s, seed 1 | 40 to 50 s, seed 201 |
| --- | --- | --- |
| all control | 322 | 245 |
| subscriptions and feeds | | 77 |
| timings, alone or beside media | | 43 |
| probes of the line | | 39 |
| offers | | 23 |
| adverts | | 21 |
| requests for repair | | 18 |
| the log | | 8 |

Those members have at most 79 links, so this does not show that 1,000 would stay under 300.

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

Among 120, over 36 minutes, the mean node had 38 to 41 links, the 99th percentile stayed at 85 to 86 ms, and the heap grew from 953 to 1,763 kB a node.
Heap profiles of the 40, after 11 and 20 minutes, show what grows: the log, which holds the badges, by 82 kB a node, the archive by 50, the attendance by 28 and its quotas by 4. Links' state moved by 11, and nothing else by over 3.
So we found no leak. The log and the archive's cache have bounds. The archive's index and the attendance have none, since no visit is forgotten: [30 calls of 5,000](long-history-waits.md) take a real node to 90 MB.
