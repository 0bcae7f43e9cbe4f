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
