# When the busiest hosts die

**Decision:** a standby is priced by the guests that one host's death would bring it. A host's room follows its loop and the frames that it drops. When it is short, it first shrinks the large pictures that few watch.
**The goal of 97% in `real-call` is missed,** before its failure and by far after it.

## Figures
Simulated, with every laptop relaying. Cells are before the failure / from 2 s after it. No frame was wrong or late, and no cap was breached.

| % | pairs | large tiles | frames on time | `switch_s` |
| --- | --- | --- | --- | --- |
| `real-call` 301, at b0bc1c82 | 93.4 / 22.1 | 74 / 9 | 99.5 / 82.9 | 1.9 / 9.5 |
| 301, which was tuned on, one step before the last | 94.3 / 40.2 | 82 / 10 | 99.6 / 90.3 | 2.9 / 11.9 |
| 302, fresh | 91.0 / 47.4 | 82 / 22 | 99.4 / 87.4 | none / 11.9 |
| `few-hosts` 101, which had served 87.0 / 65.6 | 96.3 / 94.8 | 88 / 77 | 99.5 / 98.6 | 2.4 / 2.4 |
| `real-small` 201 | 98.6 / 97.7 | 94.0 / 89.5 | 99.9 / 99.9 | 0.4 / 0.5 |
| 202 | 99.0 / 99.3 | 98.7 / 99.0 | 99.9 / 99.9 | 0.4 / 0.4 |
| 203 | 98.6 / 98.0 | 93.6 / 95.8 | 99.9 / 99.9 | 0.4 / 0.5 |
| 204 | 99.9 / 99.9 | 97.5 / 96.5 | 99.9 / 99.9 | 0.3 / 0.4 |

Over its whole run, seed 203 serves 93.9%, and has one change of 4.5 s. `browser-call` and `browser-200` were not played again.

On real processes, one run each:

| % of pairs | old | new |
| --- | --- | --- |
| `real-small` 202, on 16 cores of a machine at a load of 75 or more | 82 / 19 | 93 / 74 |
| the same, with a turn's work read from the wall clock | | 18 / 9, though the lab lagged 17 ms and not 6 |
| `real-call` 33 on 36 machines, also by the wall clock. Three peers in ten were on one that lagged. | 3 / 2 | 5 / 4 |

**So no gain is shown for `real-call` on real processes.**

## Two changes of the lab
- **The simulator charges a host 15 µs of its loop for each packet to a guest.** Real hosts took 12 to 14 on one machine, and once 27. It had charged nothing, so this is harsher.
- **The lab's guests ask up to five open members for a link's outside address,** as the page now does. They had asked one, and the page three. So the old lab was harsher than the old page after a failure, and part of the gain above is only that.

## The trace
Each host's bytes, drops and guests were printed each second, and each pair's misses beside its two ends' moves. Most steps were tried on half of `real-call`: six offices, of which two die.

| what happened | what showed it |
| --- | --- |
| **Orphans landed on narrow lines in their own town.** | Hosts of 70 Mbit/s took 20 to 27 each, and dropped 13 to 48% of their frames, while the offices sent at 32 to 55% of their lines. |
| **They were costed as if their links were open.** | A newcomer counted half, as the pod's average. |
| **Hosts behind NATs had lost their introducers with the offices.** | Their cameras' lanes opened after 3 s, and half of a pod never linked. |
| **Guests sloshed.** | They left a full host together, and came back together when its price fell: up to five moves each. |
| **Each change of speaker cost every pair 3 to 5 frames, at offices too.** | Both sizes were sent until the key frames came. A pair may miss eight in all. |
| **Taking thumbnails from a pod saves little.** | A host with 40% of its tiles off still sent at 86% of its line, since a pod is sent a picture once. |
| **A change took 2.3 s.** | Most likely a video's first key frame was overtaken and dropped. It takes 0.4 s now that playout waits for it. |

## Steps
Each row has those above it. Any change moves the placing, which is worth five points or so, and each cell is one run.

| % of pairs after the failure | half | `real-call` 301 |
| --- | --- | --- |
| the start | 48 | 22 |
| a standby's price from all who stand by; the seated before newcomers; a newcomer costs in full until it is linked; [late copies](pods-in-the-page.md#jitter-is-what-pods-cannot-bear) | 53 | |
| that price steeper | 42 | |
| a shortage ends slowly for newcomers, who also pay for those who look with them | 58 | |
| a far introducer, and five open members to ask | 54 | 25 |
| standbys priced by their hosts; less room for newcomers while the queue stands | 64 | 25 |
| room follows dropped frames; rare pictures shrink | 64 | 30 |
| no standby across an ocean; viewers pay for stalls | | 33 |
| a new large picture waits for its key frame | | 37 |
| standbys book seats again, and are looked for more slowly; 10 µs a packet | | 40 |

The far introducer gained nothing by itself: once links opened, narrow hosts kept their crowds, and their queues collapsed.

## What failed
- **Starting a moved camera at its full rate:** 42% against 48. Its frames have no lane for half a second, and the load comes when hosts are fullest.
- **Dropping the old booking for standbys,** which the new price seemed to replace. It also keeps seated guests off narrow lines: without it `real-call` fell to 86 to 94% before its failure.
- **Keeping relays' bursts for large pictures:** 63% against 61, and fewer large tiles.
- **Shrinking for a fixed 8 s.** The pictures came back together, and the queue with them.
- **Timing a turn by the wall clock.** On a busy machine its waits pass for work. The thread's own time is read now.
- **Learning how late copies are from every relay.** Where relays have 1.5 Mbit/s, that hid their queues, and its spares lengthened them: 19 seeds of 40 overran a line, where none had, and the worst played under 92%. The test's own timing passed at first.
  Relays whose share has been cut now teach nothing, and are cut again sooner. One seed of 80 overruns, by 0.9%, and all play 99.2% or more. The figures above are from before this.
- **We guessed that hosts took their own queue for their guests' downlinks.** In the simulator no downlink was ever limited. Real processes were not traced.

## Two marginal tests
- **`quick/far-guests`** failed on 3 timings of 12 before this work, and on 4 after it. With no pods it failed on none: a host at a fifth of its line sent frames through its pod that had no time for repair.
  Below 35% of its line it now sends those itself, and 16 timings of 16 pass.
- **`browser-small`** then took 1.5 s for one change. The new speaker's host had died at that moment, and its key frame was 90 ms old at the next, since its lane was not yet in use. Such a key frame is now asked for once more.

Between those two changes, `real-small` served 98.8 / **91.2**, 99.2 / 99.5, 98.6 / **96.4** and 99.9 / 100% on the same four seeds. So its goal after the failure rests on luck: when seed 201 missed before, two cameras were 83 ms from their new host.

## What stands in the way
- **Upload.** After the failure guests need about 2.0 Gbit/s and the overlay 0.45, of about 2.8 that is near enough to use. Hosts then send at 75 to 90% of their lines, and any key frame or change of speaker costs frames.
- **Relays are nearly spent before the failure:** 1.8 Gbit/s of copies, of the 1.95 that they offer. A thumbnail's copy takes 2.6 times its bytes, with its header and its spare.
  With an offer of half of each laptop's line, up to 9 Mbit/s, seed 301 served 49% and not 33, and 94% of frames and not 85. But a page cannot know its line, and the lobby promises 4.5. That was only a bound.
- **A guest who moves to a node that it has just dialled is on the proof for seconds,** and so is its camera. After the failure 7 to 11% of frames were too late at the host.
- **`few-hosts` still takes 2.4 s for a change,** which was not traced. A useful byte costs 1.9 to 2.2 in `real-small`, and 2.6 to 2.9 in `real-call` before its failure, against 2.5: the search for standbys costs probes.
