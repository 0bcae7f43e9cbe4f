# A guest's failover

**Decision:** one C++ state machine, `src/roaming`, chooses hosts for the page and for the lab. It leaves a silent host after three pings, and restarts ICE when every line is silent (5522640e).

## The problem

Losing a host cost 0.7 s. A change of the guest's own address cost 4 to 6 s in a real browser, until its next consent check, and a host behind a NAT would never have seen that check.
The rules were also written twice, and had drifted apart: the lab's guests lacked the mend of [bug-guest-keeps-moving](bug-guest-keeps-moving.md).

## Options

| for a changed address | |
| --- | --- |
| Dial afresh | Five round trips or more, and a new run, so every viewer must find the guest's streams again. Not built, except as the last resort. |
| Let the node follow a check | Anybody who copies a check could then aim a guest's media at a stranger. Not built. |
| **Restart ICE** | DTLS, SCTP, the seat and the run all stay. Only the node's half of the user name now names a connection. Both browsers accept a restart in which the node's credentials do not change. |

A standby that fetches its guest's streams in advance was not built. Without it the worst stream is back within about 0.1 s of the first.

## Measured

Simulated: 19 members and 20 guests in two regions, nine cameras of which four are guests', 2% loss. The two busiest hosts crash, or every guest moves, or both. Each cell is the longest time without any frame, over the guests that were hit.

| | before (dcd7b0f1, one seed) | now (three fresh seeds) | now, the worst single stream |
| --- | --- | --- | --- |
| the host crashes | 571 to 724 ms | 186 to 282 | 416 |
| the address changes | 870 to 1,511 | 146 to 279 | 510 |
| both | 748 to 1,739 | 146 to 613; 2 of 60 over 500 | 696 |

"Before" flatters, since that lab's guests had no congestion window. The worst streams after a change of address are probably guests' cameras, whose lanes wait for the browser's timeout of 400 ms.

Real browsers lose 0.2 s to a kill and a median of 0.4 s to a change of address, which is twice what the lab's guests lose. Five of 20 such changes cost 0.5 to 0.8 s, with 20 s of ordinary losses counted in.

## What we guessed wrong

- **That 125 ms of silence means death.** Guests on TCP at 3% loss moved every second or two, for good (`chaos --guests`, seed 8068).
- **That more patience would mend that.** With it alone, pairs served fell from 41% to 35%, since a guest now also went back to the host that it had left. Most moves were referrals: the host's round trip has its frames' queue in it, so any idle node seemed cheaper.
  Comparing least round trips, and asking more of each move that follows another, took the restless guests from about 18 moves in 30 s to four at most (38d36055).
- **That a guest who sends can move as freely as one who watches.** The old host covers a viewer's move, but a sender gets a new run, and its viewers lose about 300 ms. One moved three times after a crash. It now needs a gain of 25 ms, waits for all the doors that it was referred to, and keeps two standbys.

## Not done

- A sender's move has a gap. To close it, both runs would have to be listed at once. A viewer's voluntary move was not timed by itself.
- A pass that is refused still beats the guest's seat at its old host. In a nearly full meeting a move can so leave it with none, for 8 s in seed 8013. It now dials the old host first, which did not mend that seed.
- Guests on TCP took up to 5 s to come back from a change of address in the lab. The lab has since had a fault mended there, and this was not measured again.
