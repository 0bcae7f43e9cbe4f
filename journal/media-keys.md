# Media keys: frames that a removed member cannot read

## The problem

A frame's key followed from the meeting's secret, which every link holds and which never changes. Removal rested on every node refusing to send.
On five real processes, with a relay and a removed member that both ignored the order, the removed member played **all 340** speech frames of the next 6.8 s.

## The design

Each source draws a random key when the orders that shut somebody out change, and uses it 0.5 s later. The key names those orders. A node passes it on only when it has them, and only to those whom it admits.
[The protocol](../docs/protocol.md#media-keys) has the bytes. One key for the meeting would need somebody to draw it and an order among crossed changes. Sealing each key to each member, as localfirst/auth does, would have a home line send 5,000 of them.

**The key lies inside the seal, and covers only the frame's own bytes.** The first thought was to replace the seal's key. But a gateway checks the signed time against the symbols' headers, and plans repair by the signed gap, so one without a key could not have passed a frame on, or told it from a spoilt one.
With a second layer, relaying, repair, mixes and blame are untouched, and the overlay has two hooks. It costs one more pass of AES over each frame that is played. An outsider who is fed sees what symbols showed already, and the codec.

**A key is signed, and a frame names it exactly.** Counter mode has no tag, so a wrong key would have rubbish played in the source's name.
The plan was one or two bits of the key's number in each frame. That is not safe: an upstream could hand a newcomer an older, well signed key with the same bits. With *k* bits a source can draw only 2^*k* keys in the lifetime of one, so two bits and four keys a second would need a new key every second for good.
So the frame carries the number: one byte for a run's first 127 keys, which last two hours, and one more if it has no capture lead. A meeting that has shut nobody out draws no key, and a frame's header spends one bit on saying so. Each key costs a viewer one signature check, and no frame costs another.

**Naming the orders.** A list of all would grow without end. A hash of the set fails whenever the two ends hear two orders in a different sequence. So a key lists the latest eight, and sums the rest.
The ids are added, not hashed together, so a difference of one order *is* that order's id: a node that lacks an old one can ask for it by name, and one that has heard of a readmission sooner or later than the source still agrees.

**Dismissals are named too.** The first version named only removals and closings. But a chair cannot be removed, so a node that had a deputy's removal and lacked its dismissal checked the key and still admitted that deputy (`Removals.ThatOfADeputyIsNotEnoughWithoutItsDismissal`).

**Renewal.** A node serves those it served for up to 10 s while a closing's roll is on its way, and a certificate can expire with no order at all. One rule covers those and any others: a key is replaced after 15 s, and then each minute.

**Guests** hear no orders. The host tells its guest when to draw, and what to name, and drops its frames under an older key 0.95 s later. The guest draws and signs, for a key that the host had signed would let a host have rubbish played in its guest's name.

## What each part gains

Simulated, in `tests/sim/media_keys_test.cpp`: 40 nodes and 4 guests in two regions at 2% loss, four sources, seeds 1 to 3. Each part was taken out by itself. *Lost* counts frames that came to a node in time and had no key in time.

| without | case | result | with it |
| --- | --- | --- | --- |
| the check of the orders | five gateways and the removed member ignore the removal | it plays on to the end | it is fed 900 to 1,200 frames, and opens none from a second on |
| a gateway saying that it withholds a key | the same | the honest lose 96, 87 and 215 frames | 0 |
| the key going with each feed | the busiest gateway crashes | 114, 61 and 18 lost | 0 |
| the same | four newcomers | each waits for keys with its first 7 frames (seed 1) | none waits |
| quick repeats | an order a second | 0 lost: feeds and asking make up for it | 0 |
| sending the orders to a gateway that lacks them | an order a second, or twenty | 0 lost: gossip is quick enough | 0 |

The last two gain nothing in a call this small. They stay for the far gateway, where a feed's half second is the whole lead, and for gossip that is slower than it was here. Neither case has been measured.

On seeds 11 to 30 no honest node lost a frame for want of a key in the four cases that count that, and no newcomer waited for one. On 21 to 30, where guests were watched too, no guest even waited for one except behind a host that ignored the order. In four of those 100 runs a pair fell under 98% of its frames. The two that were looked at ran from one guest to another, and began to miss before the first order. So the tests judge the share of all frames, and not each pair.

The test with a lock also found a fault outside the keys. A closing travels ahead of its roll, and nodes had a grace for that but guests none, so a guest's viewers lost a third of a second at each lock.

## At full size, and on real processes

The simulated daily call, seed 101, 26 s, with an order at 17, 20 and 23 s. Mutes stand in for removals in the first row, so that only the keys differ. Every node had each removal within 125 ms.

| orders | frames that waited for a key | served | on time | upload per useful byte |
| --- | --- | --- | --- | --- |
| three mutes | | 100% | 99.9939% | 1.2630 |
| three removals | 0 | 100% | 99.9945% | 1.2650 |
| seed 202, 24 s: one removal, and then three within 0.1 s | 0 | 100% | 99.9942% | 1.2704 |

Five real processes at 2% loss, with the removed member able to reach only a relay. Both were changed so as to believe no new order, and the source spoke 50 frames a second. In each of three runs the removed member played 25 frames after the order, which is the half second, and was then fed some 300 that it could not open. The honest viewer played 340 of 340.
`page.guest_keys` has real browsers as guests and sources through three removals.

## What is left

- Nothing was run at 5,000. By arithmetic a change costs each subscription a key of 110 to 180 bytes and a receipt, about as much as two feeds, and a viewer of 500 streams 30 ms of signature checks.
- A guest has only its host. One whose host has missed the order gets no keys, and draws none, until the host has heard.
- A gateway that keeps a key back and says nothing costs its viewers the frames until they have fetched it elsewhere. Nothing counts that against it.
- A dismissal is named by its first page. A node that lacks a later page still honours that chair's void admissions.
- The lab's rival designs carry no keys, so under them no source draws any.
