# Pods

**Decision:** a host sends a symbol once to a guest, which passes it to up to 11 others. The host chooses that relay for each symbol, tags each copy, and repairs by receipts.
[The rules](#the-rules-in-full) are below. **Only the lab's guests took part at the time, so no figure here is the product's.**

## The problem
`few-hosts` has 2.25 Gbit/s of members' upload. Its guests would take about 1.6 on the wire, and the members' own overlay about 0.35, in the wrong towns. It served 4% of its pairs before its failure and 28% after.
Trials with real browsers had shown that one passes a packet on in 1 ms, but that a connection carries only about 50 packets a second at 2% loss. So a relay needs many thin links, and no bursts.

## The design, and why
- **A tag for each copy,** in place of sending dates by the host's line. No signature covers a frame's lifetime, so a relay could have made a frame late. A manifest for each frame would have cost a packet from the host.
  A tag costs four bytes, is checked at once, names the forger, and keeps bad symbols out of an assembly. It needs SipHash in the page, which is 25 lines, tested against libsodium's.
- **Orders are records in the ordinary bundles,** so the first hop needs nothing new.
- **Receipts, and not requests.** The host knows when each copy is due, and who carried it. So a closed tab, a hung link, a forger and a swallower are all one case.
- **Link numbers, and not seats.** A guest is never told who is at the other end.

## Figures
Simulated, on seeds 101 to 103, which nothing was tuned on. Laptops relay, and phones only receive. Guests' cameras began at their full rate, by a local change, since their slow start has a mending of its own.
The rest was as at a3162b38, with pods and [the short hosts' changes](short-hosts.md). Cells are before the failure / from 2 s after it. No frame was wrong or late, and no cap was breached.

| % served | pairs | large tiles | frames on time |
| --- | --- | --- | --- |
| `few-hosts` | 95.7, 81.4, 99.5 / 75.9, 61.1, 79.1 | 92, 64, 96 / 88, 45, 80 | 99.6, 98.9, 99.8 / 96.5, 95.9, 95.8 |
| `real-call` | 90.2, 82.8, 90.5 / 25.2, 20.1, 15.7 | 58, 6, 52 / 12, 5, 3 | 99.4, 98.8, 99.4 / 63, 54, 48 |
| `real-call` with no pods | 83.9, 61.4, 82.2 / 20.1, 10.3, 14.0 | 52, 5, 38 / 6, 5, 3 | 97.6, 92.8, 95.0 / 53, 35, 42 |

**The goal of 97% is missed.** Upload for each useful byte rises to 3.7 to 4.0 in `few-hosts`, since guests' bytes count too.

## Steps
| | |
| --- | --- |
| The first build, on a fifth of `few-hosts` in four towns | 74.9% of pairs without pods, and 99.95% with. Hosts fell from 0.7 of their lines to 0.45. |
| One host of 10 Mbit/s, 19 guests | **Collapse:** none served. Its queue made copies overdue, and their repair lengthened the queue. Repair was 36% of all that was watched. |
| Overdue only beyond the host's own longest queue of late | All served, and repair 7%. |
| `few-hosts`, seed 1, with pods of 32 | 99.3% of frames on time, and 10% of pairs: the overlay was offered a quarter of each line, and slowed the cameras to 300 kbit/s. |
| The overlay is offered 35%; pods of 48; no mixes for orders; a price that keeps linked guests | The table above. These were not measured apart. |
| Five seconds after a tab died, its host sent a burst, and every guest lost 0.2 s | A moment's repair had raised the reckoned cost of a seat by two thirds, and all pictures were shed. That cost now follows over 2 s, and not 0.7. The table above is from before this. |

Where a host's bytes went in that run of seed 1, as a share of what its pods watched:

| orders | of which spares | too few hurried viewers for an order | a lone viewer | no relay in time | repair |
| --- | --- | --- | --- | --- | --- |
| 24% | 8% | 14% | 5% | 6% | 2% |

Mixes were a further 13% of all that it sent, probes 5%, and packets with only acknowledgements or pongs 5%.

## What we guessed wrong
- **That most viewers have time for repair.** It takes about 100 ms of slack, and frames are about 45 ms old at a host. 68% of viewers were hurried in `few-hosts`, and 56% in `real-call`.
- **That a host's byte serves 2 to 2.8.** It serves about 1.5 on the wire. Each viewer draws its own list, so a pod watches a dozen different cameras large, most of them with one or two viewers. Those are 55% of the bytes of `real-call`.
- **That a link's round trip is harmless.** The fuzzer found a relay that claims a long one, and so leaves no time for repair. A copy must now be due early enough for that, unless it has spares.

## What stands in the way
- **After a failure** newcomers are served directly until their links open, just when their new host is fullest. Tiles are shed, and one lost third of a second fails a pair. Linking a guest into its standby's pod beforehand was not tried.
- **Four tabs of 26 that die together** cost the others 0.1 to 4.5% of their frames over 14 s, and a freeze of up to 0.74 s, over four timings. That is at a host whose line is too short for the repair. One costs nothing.
- **A guest that forges is served directly from then on,** as one that declines is. That takes room from the others.
- **Pods ignore towns and lists.** They fill in the order of arrival. Grouping by the large tile would help most.
- **The lab's browsers have no processor.** A relay sends and receives about 450 packets a second, which real ones did on a third of a core.

## What the page needed
All of this is [built now](pods-in-the-page.md).

1. `pod::Member` in the decoder's WebAssembly, and the media channel in that worker.
2. An `RTCPeerConnection` for each link, whose signal holds its ICE password, fingerprint and outside address. It must refuse private addresses that a host names.
3. A node's answer to a check that only asks for its sender's address.
4. The question in the lobby, a count of the bytes, and no offer from a phone.
5. Pods in `chaos`, and in `run`.

## The rules in full

- **Consent.** A guest is linked only after its *consent*, and leaves at its *withdrawal*. It can come back after 5 s, and each further time twice as late. It holds itself to its offer in every second, whatever it is ordered. One that has a camera on is given no orders.
- **Need.** A host forms pods only once its guests would take 35% of their room. It leaves out those whose round trip is over 40% of the deadline, and those whom no link reaches.
- **Relays** are chosen for each symbol, by the time that they take, what they have lately missed, and how many of its viewers they reach. The host reckons each relay's queue and each link's window.
- **Thin lines.** A relay's share is halved when its copies miss while a queue stands on its line, and grows back by 3% a second.
- **Repair.** A guest sends a receipt every 16 ms while copies come. The host learns how late copies usually are, and sends what is overdue, but as late as it can if that is more than 15% of all. A viewer whose copy leaves no time for that gets spares, by other relays.
- **Forgery.** Each copy has a tag that only the host and that viewer can make. So a relay can alter neither a symbol nor its lifetime, and the link of one that tries is closed. Frames are signed as ever, and media keys come only from the host.
- **Failure.** A link that misses three copies in a row rests for 0.3 s. After eight it is dialled anew, each time twice as late. A guest whose receipts stop is given no orders, and after 0.2 s is sent only speech.
- **Removal.** A guest that is no longer served leaves its pod at once, and the others close their links to it.
