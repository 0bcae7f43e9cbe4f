# Where the bytes go

**Problem.** The daily call uploads about 1.19 bytes for each useful one, against an aim of 1.15. And control traffic, which should barely grow with the meeting,
went from 142 kbit/s a peer at 200 people to 426 at 3,000. **Neither aim is met.**

## For each useful byte
The simulated daily call from 15 to 25 s, seed 1, from `--detail`:

| symbols | IP, UDP and link sealing | parity and mixes | repair | control | in all |
| --- | --- | --- | --- | --- | --- |
| 1.038 | 0.067 | 0.049 | 0.033 | 0.010 | 1.198 |

Symbols and headers are 1.105, and 2% loss on each of one or two hops needs about 0.03 more. So 1.15 would leave almost nothing for parity. Each byte of header
is worth 0.0013. I reckoned that shorter tags, counters and names could save 0.015 together, half of it by weakening the tags, and built none of them.

**Packing was built after all.** [cpu.md](cpu.md) had turned it down because it would put parity in the datagram that it protects. Now two parcels for one peer share a
datagram if one is an ordinary symbol and neither is parity. Nothing waits for company, so it costs no delay. With 100 peers:

| | datagrams a second | upload per useful byte | p99 ms |
| --- | --- | --- | --- |
| waking every 1 ms | 2,813 to 2,735 | 1.191 to 1.189 | 123.8 both |
| as a daemon wakes | 2,854 to 2,745 | 1.206 to 1.199 | 130.3 to 129.4 |

## Control
What grows is the region, so the test is two regions of 250 people, from 22 to 26 s. The figures are kbit/s a peer, with the headers of a datagram counted
against the record that leads it. The second column also has all that changed elsewhere meanwhile: longer subscriptions, guardians, and half as many requests.

| | before | after | the daily call, after |
| --- | --- | --- | --- |
| rosters and seat delays | 83 | 18 | 2 |
| offers | 121 | 98 | 37 |
| keep-alives and probes | 77 | 76 | 33 |
| subscriptions and feeds | 68 | 93 | 69 |
| adverts | 37 | 39 | 10 |
| **all control** | **400** | **343** | **163** |

- **Rosters** were repeated every 2 s to show that the distributor still wanted the relay. But a relay's offer already draws a dismissal if it does not. They now go on a change.
- **Offers** go ten times a second to every distributor. A relay that has had no symbol from one now dozes towards it, and offers a third as often.
  The price is that its death is noticed only after it has been given work. At first all relays dozed. That gave 195 kbit/s against 261 in regions of 100, but a small storm
  took 4 s to recover against 2 (one seed). Next those with over 16 distributors did, and in a meeting of 24 the cameras' targets spread by 1.17 against 1.13 without dozing
  (means of 12 seeds). So only the relays of audiences over 64 doze.
- **Keep-alives** looked like the largest item, at 131 kbit/s, until I counted their causes: two thirds were young links still learning their clocks.

What is left follows the number of links: 67 in the daily call and 209 here, though a cell holds at most 128. My guess is that gateways with different audiences cut
them into different cells. `thousand.toml` had 202 kbit/s from 15 to 20 s. The meeting of 3,000 was not run again.

## A gallery, and the floor

The aims became 1.40 in `gallery` and 1.22 in the daily call. **Neither is met.** These are three regions of each, with 150 members, on seed 1. The whole `gallery` now takes 1.531, against 1.57 in 0.2.0. The whole daily call was not played again.

| for each useful byte | gallery | daily call |
| --- | --- | --- |
| the pictures | 1 | 1 |
| signatures, 64 bytes a frame | 0.138 | 0.045 |
| speech, which the figure does not count as useful | 0.042 | 0.008 |
| headers of frames and symbols, and copies for relays that do not watch | 0.049 | 0.027 |
| IP, UDP and link sealing, on those alone | 0.109 | 0.068 |
| repair | 0.031 | 0.038 |
| **the floor, with no parity and no control** | **1.369** | **1.186** |
| parity and mixes | 0.058 | 0.031 |
| control, [after halving the routing](bounded-control.md) | 0.062 | 0.018 |
| headers on parity, repair and requests | 0.016 | 0.007 |
| in all | 1.505 | 1.243 |

So 1.40 leaves a gallery 95 kbit/s for all its parity and control, and one spare on each trunk takes 80. The signatures are what stops it.

| tried | upload per useful byte | p99, ms | why not |
| --- | --- | --- | --- |
| a thumbnail waits up to 12 ms for another to the same viewer, if it has 70 to spare (ad4f22a7) | 1.505 to 1.496, and 9% fewer datagrams | 81.9 to 89.0 | The 99th percentile is the typical repaired frame, and a loss is noticed that much later. A gateway brings a viewer only three streams, so most wait in vain. |
| spares cost three times as much on an idle uplink | 1.505 to 1.486; 1.243 to 1.237 | 81.9 to 84.0; 105.7 to 108.1 | The worst viewer's went from 111 to 123 ms, and frames on time from 99.999 to 99.996%. |

Reckoned, and not built: a 12-byte tag would save 0.011 and 0.006, and the shortest symbol header 0.007 and 0.004.

With upload at 1.6 times demand, those three regions of the daily call served 99.9% of pairs, but at 388 kbit/s and not 400, with the strong lines 86% busy.

All 600 were then played at e00464ec, on seed 1, from 15 s to about 25. `gallery` took 1.553, with a p99 of 93.6 ms. Just before that commit the daily call took 1.269, and 4.8% of its bytes were useless.
**At 1.6 times demand the whole daily call is not served:** 99.85% of frames were on time, but cameras fell to 368 kbit/s, so no pair counted. Nothing between that and its own 2.2 was tried.

## Counted again, by kind

A throwaway patch tallied each record as it left, at bf8af86d. These are kbit/s of the mean member, simulated on seed 1: all 600 from 17 to 20 s, and two regions of `surge-call`, with 285 members and 975 guests, from 16 to 20 s. What goes to guests is left out.

| | `gallery` | `daily-call` | of the surge's kind |
| --- | --- | --- | --- |
| the symbols that frames need | 3,740 | 16,973 | 4,569 |
| of those, pictures that are played | 3,060 | 15,880 | |
| IP, UDP and sealing on them | 337 | 1,046 | 403 |
| repair and its requests | 125 | 779 | 144 |
| spares on trunks | 120 | 344 | 185 |
| spares for viewers and hosts | 48 | 216 | **1,319** |
| mixes | 57 | 160 | 83 |
| headers of spares and mixes | 23 | 46 | 162 |
| routing records, and the datagrams that hold only those | 114 | 206 | 191 |
| keep-alives and the rest of the mesh | 58 | 50 | 101 |
| probes of the line | 33 | 33 | 21 |
| the log, still falling | 85 | 84 | 460 |

Streams that come twice during a move are under 0.1% of the symbols. We had guessed at more. The daily call's 836 kbit/s of useless symbols are 330 on trunks, 220 in viewers' spares and the symbols that those overtake, 215 in answers to requests, and 70 in mixes.

### What costs no frames, and is not in use

Four regions of each call, with 200 members. The first two rows are from the tally, so each is that change by itself.

| | gallery | daily call |
| --- | --- | --- |
| 16 bytes of sealing, not 22 | 47 kbit/s, or 0.015 | 146, or 0.009 |
| a bit for each flag or zero in a routing record | 19, or 0.006 | 22, or 0.001 |
| upload per useful byte, before and after | 1.575, 1.548 | 1.284, 1.270 |
| p99, ms | 97.8, 97.6 | 119.5, 118.5 |
| on time, % | 99.998, 99.998 | 99.985, 99.990 |

So short a run reads about 0.015 high, as its last deadline is sent and not scored. The daily call's was scored from 14 to 20 s before, and from 12 to 19 after.

The tag is then 96 bits, the shortest on which NIST SP 800-38D sets no further limits. The counter is 14 bits, but 30 beside a timing: the short one alone would lose a link for good after 15,000 losses in a row, which a pause on a LAN can cause.

They are the commits "wire: seal a datagram in 16 bytes, not 22" and "route: send flags and zeros as one bit each". **Both were reverted,** by "wire: take the shorter sealing and the sparse records out again", because three simulated tests failed with them, and none was traced:

| test | what it showed |
| --- | --- |
| `call.browser-small` | one mobile guest froze for 4.9 s. That was before the latest mends of guests' probes, and it was not played to its end after them. |
| `SimulatedGuests.OnMobileNetworksAreSeenThroughFarStandbys` | 92.6% of pairs served, where it asks for 96 |
| `ARelayThatCorruptsSymbols.GetsNoWrongFramePlayedAndIsDropped`, seed 1 | 17 frames were spoilt after the twentieth second |

Neither change alters a rule, and the first and third resemble known issues, so we guess that these tests hold by their timing alone. The other tests of the parts passed, as did the other 120 or so of `call.`; most of `frames.` were not run. Neither was run on real processes.

### What costs frames

The same daily call, after those changes, once each. None was kept.

| | upload per useful byte | useless, % | on time, % | watchable, % | p99; the worst viewer's, ms |
| --- | --- | --- | --- | --- | --- |
| as it is | 1.270 | 6.0 | 99.990 | 99.64 | 118.5; 128.0 |
| spares beside an answer are worth a quarter | 1.260 | 5.2 | 99.975 | 99.15 | 118.6; 128.7 |
| a trunk's spares are worth 0.15 | 1.266 | 5.7 | 99.978 | | 119.0; 129.2 |
| a viewer's spares are worth 0.3 | 1.260 | 5.1 | 99.988 | 99.54 | 120.0; 130.8 |
| a viewer's of both kinds are worth a quarter, until it misses frames | 1.261 | 5.1 | 99.970 | 99.10 | 119.9; 129.0 |
| only those sent ahead are, and no request is repeated early | 1.266 | 5.6 | 99.979 | 99.35 | 121.8; 134.7 |
| none is repeated early while two more rounds fit | 1.272 | 6.1 | 99.989 | | 118.6; 127.7 |

We expected a discount that ends at the first misses to be free. But the misses came, and bought much of the parity back. In the gallery it gave 1.530, with 99.995% on time.
The fourth row looks cheapest, but it also weakens the parity of the worst pairs, by which the tests of phones are decided. It was not tried on those.

### The floor

With 16 bytes of sealing, the needed symbols, their headers and the repair of what is really lost come to 1.35 in the gallery and 1.16 in the daily call. One spare on each trunk makes that 1.37 and 1.17.
So **no floor rules out 1.40 or 1.22. They are not reached.** The gallery would have 85 kbit/s left for control and for the viewers who cannot ask, which take 180 and 115. The daily call would need about the second and fourth rows together, and so more missed frames.

Reckoned, and not built:

- A short name on each link for a symbol's stream, number and distributor would save about 9 bytes a symbol: 0.023 and 0.012. It needs state that both ends agree on, and a name that no distributor can choose to be another's.
- An 8-byte tag would save 0.011 and 0.006. NIST allows it only with a limit on the datagrams tried under one key.
- **Hosts' spares are the largest waste that we found.** A quarter of what the surge's members receive is useless, and over a third in `browser-small`. A host's guests multiply the worth of its spares, but `Guardians::worth_of_mixes` does not count them, so it takes a copy of about a third of its frames and hardly a mix. That was [the wrong cause](#hosts-spares).

With upload at 1.6 times demand and neither change, those four regions of the daily call served 99.99% of pairs, but at 382 kbit/s, with 99.82% on time and a p99 of 134 ms. All 600 were not played again. No floor rules that aim out either: the call needs 1.26.

## Hosts' spares

**Problem.** Three tenths of the coded bytes that members received were useless in every call with many guests, against 9% in `gallery`.

**A wrong guess.** We thought that hosts took spares for want of mixes. With guests counted in `Guardians::worth_of_mixes` they took more mixes, and nearly as many spares.

**Cause.** A host tells its gateway of its slowest guest's last hop twice: as its onward time, which routes and queues go by, and within its clock's doubt, which its own requests go by.
The harm of a shortfall added the two, and stretched the first by half. So a phone that needs 40 ms took 100 off the deadline, and every request seemed too late.

These are three far-apart regions of `surge-call`, with 80 members and 320 guests, from 15 to 25 s. All rows have the shorter sealing. Upload includes what goes to guests.

| | seeds | useless, % | upload per useful byte | pairs served, % | p99, ms |
| --- | --- | --- | --- | --- | --- |
| as it was | 1 to 4 | 32.2 | 2.637 | 99.89 | 105.6 |
| guests count for mixes | 1 | 31.2 | 2.636 | 99.97 | 104.4 |
| the last hop is left out of the doubt that is sent | 1 | 23.8 | 2.506 | 99.83 | 105.4 |
| it is left out of the onward time that is sent | 1 to 4 | 20.5 | 2.469 | 99.81 | 107.6 |
| the same, but routes still allow for it | 1 to 4 | 20.2 | 2.459 | 99.82 | 107.2 |
| and guests count for mixes, with thumbnails taken as 400 bytes | 1 to 4 | 20.9 | 2.477 | 99.82 | 107.0 |
| **both are sent, and the harm to a host that serves no member counts it once** | 1 to 4 | 20.9 | 2.455 | 99.86 | 106.3 |

The last leaves trunks and queues as they were. To count fewer guests where a request would come early gained another point of useless bytes on seed 1, and no upload.

Fresh seeds, with that change alone. Each cell has the mean before, and after.

| | seeds | useless, % | upload per useful byte | pairs served, % | on time, % | p99, ms | runs that broke promise 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `browser-call` | 201 to 205 | 29.4, 20.1 | 2.254, 2.119 | 99.31, 99.15 | 99.895, 99.887 | 102.9, 103.3 | 2, 2 |
| `browser-small` | 201 to 206 | 32.8, 23.6 | 2.078, 1.988 | 99.99, 99.96 | 99.890, 99.883 | 91.9, 92.9 | 0, 1 |
| `quick/gallery-guests` | 201 to 206 | 17.0, 13.1 | 1.711, 1.656 | 99.98, 100 | 99.993, 99.994 | 101.9, 103.0 | 0, 0 |

The worst runs of `browser-call` served 97.9% both ways: seed 205 before, and 201 after. In the latter one guest's camera was slow to come back after hosts died, as in seed 203 before. We did not trace it.
In the calm seconds of those five calls, 8,604 frames of video were missed before and 7,800 after; of speech, 1,678 and 1,965. So few seeds cannot rule out a small loss. Nothing was run on real processes.

Half of the parity that is left is on trunks, where a gateway's own guests are still counted on top of its viewers'.

## The shorter sealing, tried again

It was played through all the simulated tests, together with the change above. The three that had failed now passed. Two others failed, so **it is still not in use.**

| test | what the trace showed |
| --- | --- |
| `ANewUpstreamBehindAQueue.IsTakenWithHalfOfThatIfOnlyTheWayBackHasIt` | It looks 4 s after a newcomer starts. That one's uplink is shown clear after 2.25 to 3 s, `ClearWay` waits 1.5 s more, and an idle link is timed only every 0.7 s. On 38 of 60 seeds the doubt halves after the 4 s, by 5.75 at worst. Its network ignores sizes, so probably only the spacing of a probe's load changed. |
| `ChaosSeed.KeepsThePromises`, seed 9 | A camera near its floor rises late in its settling time, and is cut again after it: 11.9% off its mean. Under 20 shakes that meeting breaks promise 4 four times with the shorter sealing, and four times without. |

In three regions with 120 members, on seed 201, sealing and sparse records took a gallery from 1.582 to 1.572 and the daily call from 1.290 to 1.281. Their control fell from 201 to 179 kbit/s, and from 277 to 250.
