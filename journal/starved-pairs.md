# Pairs that starve with nothing wrong

**Problem.** The daily call served every pair, yet one [chaos](chaos.md) meeting in five broke a promise. We had put that down to the faults in them. So we took the 500
everyday seeds from 20002 to 21000 and deleted their events. **47 still broke a promise,** some on nearly idle uplinks. Those are faults of design, and an unseen meeting would find them.

**Method.** For each, a throwaway trace printed the worst pair's missed frames: when every symbol came and by which kind of path, every request, and the load of each node on the way.
The 93 seeds that failed or came close made a set that runs in 30 s. Its score is noisy: an unrelated change moves it by about four seeds either way, and choosing the best
of several runs flatters. So the last row of the results, over all 500, is the one to believe.

## What the traces showed

| seen | cause | now |
| --- | --- | --- |
| Twenty equals in one town played 74%. Six uplinks were overfull and eight idle. | Trunks were relayed only by a source's six nearest neighbours, and in one town everybody's nearest are the same six. | Near trunks are relays too. All pairs are served (`nasty/no-gateways`). |
| A viewer asked at its last moment, the gateway answered, and **no answer ever came**. | A last request comes at a fixed age, so it can land on the next frame's burst every time. The answer had 5 ms to spare, and waited behind 10 to 19 ms of symbols for groups. | An answer with under 20 ms left goes first, unless the uplink is 80% full. |
| A phone's first symbol came at 95 ms, and its second at 144. | A frame avoids using a relay twice, and for that it accepted one 40 ms out of the way. The draw knew of delay, but not of the deadline. | Delay that would make a frame late weighs three to eight times as much (`route/relay_draw`). |
| Fibre lines at 4% of their upload missed 2.8% of frames. | Losses came in runs, and parity was sized for lone ones. | A formula for runs (`relay/spares`), over the symbols that really shared a path. |
| Keeping symbols on separate paths cost 25 ms, and with it the time to ask. | It assumed a relay next door. | Each subscriber has a `detour`, what its quickest relay adds. Paths are kept apart only where that fits, and direct copies go to those whom a relay would hurt most. |
| A viewer whose every frame was late took 8 s to go round its gateway. | Only ten members a round may do so, to prevent a stampede. | Those already late do not wait, if the saving covers a hub. |
| On a map of the world, a gateway changed its upstream **eight times a second**, for ever. | It took the quickest sibling on its upstream's list, and no sibling lists itself. | The present one is always a candidate. Changes in 16 s fell from 4,556 to 865, and pairs served rose from 54.8% to 57.0%. |
| A phone's camera reached its own gateway after 45 ms as a rule, and after 100 or more for one frame in twenty. | Half of its uplink went on parity, which was older than the next frame and so went first. | A trunk's parity waits for 15 kB: 38 ms on such a line, and 5 ms on cable. Of 29 meetings with weak cameras, 13 broke a promise where 18 had. |

## What did not help
Each was switched off in turn, on the 93 seeds. With everything on, 29 broke a promise. These were dropped, since the code is simpler without them:

| switched off | broke a promise | pairs served, mean |
| --- | --- | --- |
| nothing | 29 | 76.3% |
| every trunk of a weak source is a relay, however far | 27 | 76.4% |
| a subscriber that could be served directly never takes a relay that is too late | 26 | 75.3% |
| a direct copy beyond the usual burst, where no relay is in time | 28 | 75.2% |
| trunks with time to ask count for fewer copies | 28 | 75.5% |
| spares with each last answer, under runs of loss | 30 | 75.9% |

Among those that were kept, ordering direct copies by `detour` mattered most (33 without it). Several of the kept ones are within the noise of this set, and rest on their traces.

- **Parity against runs, at first, made large meetings worse.** We sized it to leave the same risk as with lone losses, and multiplied viewers' bids by five. Small meetings gained, but
  `slow-tail.toml` broke promise 3 and uploaded 1.35 bytes for each useful one, not 1.27: on busy uplinks the spares made more frames late than they saved. Each spare removes only a third of the
  risk that is left, and the formula now says so. The extra is spent only on idle uplinks. That is [the same mistake](overload.md) a fourth time.
- **Letting every late viewer go to the source** took 32 broken seeds to 36: they crowded round weak sources, and pushed others onto hubs.
- **Giving up a trunk's parity when its source's queue grows** took 18 to 20. The parity was needed. It only had to wait.

## Results
All 500 seeds without events. The second row also has that day's changes to clocks and rates.

| | broke a promise | every pair served | pairs served, mean | on time, mean | upload per useful byte, median |
| --- | --- | --- | --- | --- | --- |
| a6c6be9 | 47 | 410 | 94.3% | 99.71% | 1.271 |
| 3f5c338 | 31 | 421 | 95.0% | 99.83% | 1.287 |

These are the seeds that were traced. [chaos.md](chaos.md) has a fresh thousand.

## What it cost `slow-tail`
Its worst pair fell from 99.1% to 97.7% on seed 1, which broke promise 3, and we saw that only on a full-size run. London's cameras had each taken on about eight lone viewers beside their twelve gateways,
because [their budget for direct copies had grown](thin-relays.md) and late viewers no longer waited. Under runs of loss those uplinks filled, and the lone viewers were the first to lose their parity. Four changes
followed: a source claims no room above half of its uplink, that budget does not grow under runs of loss, a viewer with no time to ask gets spares enough for a likely run, and a lone trunk's bid counts as eight.
Frames on time were back at 99.90%, but the worst pair, at 98.6%, was not, and seed 1 went on to fail three more times as unrelated changes shook it. When London's best relays turn slow, its other gateways
are overloaded, and were handing far streams to home lines. Under runs of loss they now keep such streams, and do not lengthen their bursts. All five seeds pass, with worst pairs of 98.5 to 99.0%.
We stopped when seed 1 passed, so expect some other seeds not to.

## What is left
Most of the 31 are of three kinds.
- **A weak source far from its viewers.** A floor counts one hop. A phone or a DSL line can feed two or three viewers, so the rest are two or three hops away, and each hop costs two last miles.
  With a floor of 75 to 88 ms there is no time for that and a loss as well. A gateway is also chosen for being near its viewers, and may lie away from the source.
- **Cameras of 1.5 Mbit/s,** whose key frames of 25 symbols or more come a few milliseconds late through relays.
- **Too few open peers** for those behind symmetric NATs.
