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
