# Scenarios had sunk under floors that were no longer checked

**Found by** putting back the floors that e00137bf dropped, and that 0aec9dfa and a0777061 lowered. They are now in `tests/scoreboard/floors.toml`, where `./dev scoreboard --write` cannot move them.

**How it showed.** On their own seeds:

| scenario | figure | floor | now |
| --- | --- | --- | --- |
| `chaos/23000153` | `on_time` | 0.6 | 0.588 |
| `nasty/worldwide` | `rate_kbps` | 380 | 376 |

**Cause.** Not known. No fix has been tried.

**Tests.** `known.floors/NAME`. The other floors of these scenarios still bind them.

**Not put back.** The old marks also said which pairs might fall short, and when. Nor are the floors of the calls of 600, of single shaken runs, of `chaos/2` and `chaos/70109`, or of the tests in `tests/known/luck.cmake`.

**Four more** fell under their floors with the mends of late frames, and are not traced: `limits/jittery-policer` (overrun 3.3 for 2), `limits/rationed` (worst pair 0.10 for 0.5), `limits/starved` (0 played in a breach, for 0.2) and `nasty/bursty-loss` (0.9967 on time for 0.997).

## What the mends of late frames cost

All is simulated. *Before* is 561f9996, and *after* has all changes up to the mend for [longer paths](bug-stale-idle-vote.md), so no figure is one mend's alone.

| seeds 81101 to 81103 | | before | after |
| --- | --- | --- | --- |
| `quick/daily-call` | pairs served | 100, 100, 100% | 100, 100, 100% |
| | upload for each useful byte | 1.315, 1.321, 1.322 | 1.304, 1.310, 1.313 |
| `browser-small` | pairs served | 100, 100, 99.91% | 99.64, 99.91, 100% |
| | upload for each useful byte | 1.93, 2.01, 1.99 | 1.96, 2.05, 2.02 |

Every one of those runs held. On its own seed `browser-small` serves 98.3%. **`daily-call` and `browser-call` were not measured:** six runs of the first were stopped after 10 of 25 s, for lack of time.

| own seed, on three timings | | before | after |
| --- | --- | --- | --- |
| `nasty/bursty-loss` | on time | 0.9987, 0.9986, 0.9985 | 0.9967, 0.9973, 0.9965 |
| `overload/parity-fills-downlink` | worst pair | 0.987, 0.984, 0.981 | 0.973, 0.981, 0.984 |
| `limits/rationed` | worst pair | 0.88, 0.80, 0.87 | 0.10, 0.86, 0.96 |
| `limits/jittery-policer` | under its floor | on none | on none; its own run overruns by 1.97, for 2 |

So `bursty-loss` is really worse, with twice the misses. The likely cause is the [allowance for a runaway](bug-runaway-clock.md), which grows with jitter and takes time from repairs. That was not tested by itself.
The others may be luck: three timings cannot say.

**Tried for `limits/rationed`.** Viewers who have begun to shed aimed at 82% or 90% of the relays' goal, in place of all of it. On six runs neither lifted one over the floor, and its own run did not change at all.
There, frames are missed from 10 s on, and viewers begin to shed only at 17 s. So shedding comes too late, rather than going too far.

## Drawn meetings

No frame was late, or could have been, in 127 seeds of `chaos --guests` from 91000001, 89 from 92000001, 97 of `--lines` from 93000001, and 100 of `--late-queues` from 94000001. All were played before the mend for longer paths, and the first before that for far standbys.
The 500 of each that were planned did not fit the time. Of the 216 with guests, 103 broke promise 3 or 4 or left a guest dark, 52 froze a pair for over 3 s, and 7 had a dark guest. Of the 97 with real lines, 16 broke a promise and 6 froze a pair.
