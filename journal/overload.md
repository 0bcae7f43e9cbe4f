# Three ways in which repair ate the network

Each was a loop: lateness brings protection, and protection brings lateness. None showed in the daily call at rest.

## Requests bury the gateway

**Seen.** In `storm-200.toml`, killing the busiest relays froze some pairs for 1.8 s, though the dead were dropped within 0.2 s. Gateways went from 60% busy
to 130%, nearly half of it repair. Answers went ahead of pushes, so the next frame was late for all fifty viewers, and all of them asked.

**Fix.** What a group waits for goes before what one viewer does, and a backlog stops optional direct copies at once, which frees a third of the uplink.
The longest freeze fell to 0.45 s and recovery from 1.8 s to 0.2 s.

## Parity buries the relays

**Seen.** `shared-relays.toml` served 19% of pairs at 1.60 bytes per useful byte. Viewers reported that they could tell a loss only late, which was true
because relays were queueing, so they got parity: 30% more load, and longer queues. A start-up peak was enough to get there, and it never left.

**Fix.** A viewer's own report counts only on a direct path or behind idle relays. Parity is rationed as relays pass 62% busy, and as the round trip to a
viewer grows, since a downlink fills the same way. A 100-peer copy went from 40% served to 100%, at 1.18.

## Needless requests bury both

**Seen.** With upload at 1.5 times demand (100 peers, rates fixed), viewers sent 330 to 460 requests a second where about 80 were needed, and 3 to 7% of pairs were served.

| tried | pairs served |
| --- | --- |
| relays report their backlog | 3% |
| never ask early | 40% |
| fixed, much more patient timers, which would cost the daily call its 99th percentile | 71% |
| each viewer grows patient while more than one request in five proves needless | 92% |

The last was kept. It had a fault of its own: a symbol that had been repaired upstream looked like a slow one, so viewers behind symmetric NATs became
fully patient for no reason, and set the worst delay. Such symbols now keep their mark.

**Not reached.** Full rate at 1.5 times demand. With rates fixed, that 100-peer call, which has no far region, served 94% of pairs with the last constants tried on it.
Left to itself the daily call lowers its rates there instead, to 274 kbit/s, and is at full rate from 1.75 times.

## What breaks first as the meeting grows

Regions do, not the meeting. A node's links and offers grow with its own region, so control traffic is 135 to 165 kbit/s a peer up to 600 people, 220 at 1,000
and 426 at 3,000; that is more than the "barely" that we wanted. At 3,000, with 250 to a region, 99.3% of pairs are still served, but the median delay is 75 ms,
useless bytes are 14.5% and promise 3 breaks for over 800 pairs. A gateway then serves five times as many viewers from the same uplink, which is the likely cause.
