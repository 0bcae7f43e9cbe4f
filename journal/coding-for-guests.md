# Coding for guests

**Decision:** a host cuts a frame into the members' symbols once, and packs each guest's symbols into full datagrams, called bundles. Bundles that have no time to be sent again go into mixes.
The rest is left to SCTP's acknowledgements: **guests do not ask by rank.** The page decodes, orders and times frames with the node's C++, as WebAssembly in a worker.

## The problem
A guest needs a frame a whole round trip before its deadline, and a resend takes another. London's hosts get American frames with less than that left.
SCTP sent such fragments twice while a credit of a third more bytes lasted. So where every camera is far, most went unprotected, and `quick/gallery-guests` broke promise 3.

## Simulated
`quick/far-guests`: 16 guests in London, each with 12 tiles and 3 voices from Miami, at 2% loss. "Missed" is of the guests' eligible video frames. Bytes are all that hosts sent to guests in 20 s.
Before is e7596422, and after is bd0e9396, which also has other work on seats and hosts. Nothing was tuned on these seeds. No run had a wrong, misordered or late frame, or broke a cap.

| before, after | missed, by seed | pairs served | MB |
| --- | --- | --- | --- |
| as it is, seeds 11 to 13 | 0.10, 0.44, 0.39%; **0.05, 0.08, 0.06%** | 95.8; 100% | 104.7; 96.4 |
| at 5% loss | 0.34, 1.19, 1.30%; **0.25, 0.30, 0.29%** | 83.9; 99.5% | 108.8; 102.0 |
| cameras 30 ms away | 0.002; 0.004% in all | 100; 100% | 85.9; 81.9 |
| `quick/gallery-guests`, seeds 1, 11, 12 | 0.11, 0.18, 0.06%; **0.03, 0.06, 0.04%** | 98.5; 99.9% | 169.9; 157.1 |

The median delay rose by 2 to 4 ms, which is the wait for a full datagram. `quick/gallery-guests` now holds on four seeds of five. On 7002 three pairs play 97.8 to 97.9%, and the cause is not traced.

### Each change by itself
Means of seeds 3 to 5, with the constants of dadd9c5c.

| | missed | pairs served | MB | thousands of datagrams, the members' too |
| --- | --- | --- | --- | --- |
| whole frames and copies, as before | 0.54% | 91.0% | 108.7 | 280 |
| bundles, with no redundancy | 1.00% | 75.9% | 82.5 | 217 |
| bundles and copies | 0.73% | 85.9% | 104.5 | 245 |
| mixes, with no wait to fill a bundle | 0.08% | 100% | 105.2 | 254 |
| **bundles and mixes** | 0.09% | 100% | 97.6 | 228 |
| a resend is taken to need 12 ms beyond the round trip, not 22 | 0.23% | 99.5% | 90.6 | 223 |
| or 30 ms | 0.06% | 100% | 100.5 | 229 |

Means of seeds 3 and 4:

| | missed | MB | datagrams |
| --- | --- | --- | --- |
| records stay whole, and a mix follows eight bundles | 0.10% | 96.5 | 225 |
| records are cut across bundles | 0.15% | 93.7 | 212 |
| **cut, and a mix follows six** | 0.08% | 97.0 | 215 |
| cut, and a mix follows four | 0.05% | 103.7 | 220 |

Cutting buys no frames for the same bytes, since a cut record is lost with either datagram. It is kept for the 30 to 40 datagrams a second that it saves for each guest.

| downlinks of 1.5 to 4 Mbit/s, too thin for many of the guests | missed, eligible or not | pairs served |
| --- | --- | --- |
| no mixes | 1.6% | 29% |
| mixes whatever the queue | 3.3% | 44% |
| none behind a queue of 15 ms | 2.4% | 42% |
| **none behind 6 ms** | 1.6% | 46% |

With 10 ms of jitter, or Wi-Fi's stalls, 6 ms did as well as 15.

## Asking by rank lost
It is in 3d526ba2, for simulated guests. One that saw a gap waited 2 ms, and said by how much its mixes fell short. The host sent that many fresh ones. Seeds 3 and 4:

| | missed, far | MB | missed, near |
| --- | --- | --- | --- |
| **SCTP sends again** | 0.073% | 98.6 | 0.007% |
| the guest asks as well | 0.066% | 99.7 | |
| the guest asks instead, once | 0.096% | 97.9 | 0.071% |

A member asks by rank because it cannot know which relay lost what. On one line, the acknowledgement already says so, and is repeated with every datagram. In a browser it also comes from the network's thread, outside the congestion window.
An ask would wait for the page's thread and for that window, which the simulator only partly counts.

## In real browsers
`web/isolated bench/guests.ts 20 far`: 15 real nodes, 12 thumbnails, 2% loss, and 80 ms between browser and host. Three runs each, alternately, on four cores that other work shared. No run had a wrong, misordered or late frame.

| | missed | Mbit/s | the page's thread, of a core | the whole browser, cores |
| --- | --- | --- | --- | --- |
| Chromium, before | 1.22, 1.70, 1.13% | 1.37-1.38 | 22-24% | 0.88-0.95 |
| after | **0.31, 1.14, 0.36%** | 1.18-1.24 | 17-21% | **0.96-1.13** |
| Firefox, before | 2.42, 1.61, 1.58% | 1.37-1.38 | 28-30% | 1.21-1.53 |
| after | **0.58, 0.39, 1.19%** | 1.20-1.26 | 28-29% | **1.64-1.69** |

**The browser as a whole takes 15 to 20% more.** The worker's thread is over a tenth of a core. It is woken for each datagram and for each of WebCrypto's answers, which is the likely cost; it was not profiled.
Handing it the data channel would save a message for each datagram, and was not tried.

Earlier runs missed 3.5%, 22% and twice 42%, and others never showed all twelve tiles. In the worst the guest was held to the least rate of a downlink. That ended when the benchmark blocked TCP, which it does not delay:
a browser that begins there probably leaves its host taking the 80 ms for a queue. A real path that grows longer would do likewise, and by 6 ms is enough to stop mixes, until the least round trip is forgotten in 15 to 30 s.

The module is 114 kB, or 40 compressed. The page grew by about 150 kB.

## Not built
- **The members' mixes, of frames.** Each makes up for one symbol, so a lost datagram of three symbols needs three. Their symbols would have to travel apart, which is about the row with no wait above.
- **Signatures and ciphers in WebAssembly.** Ours rest on GMP, libsodium and OpenSSL, and browsers have their own. So `GuestInbox` hands each frame out, and plays it only when it comes back.
- **`Receiver` and `Repair` in `receive/`.** What is left of them is about routes, trust and whom to ask, of which a guest has none. Moving the rest left the records of `quick/daily-call` and `quick/gallery-guests` identical.

## What we guessed wrong
- **That a resend takes a round trip and a little.** A loss shows only when the next datagram has been acknowledged, and both ends work in batches.
- **That two thumbnails fit a datagram.** With their signatures they are about 30 bytes too long.
- **That a worker would take most of the load off the page's thread.** It took a sixth in Chromium, and next to nothing in Firefox.
