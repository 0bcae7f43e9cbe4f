# Tests that had been eased hid breaches of promises 3 and 4

**This is open.**

**How it shows.** These failed once [they were as strict as before](eased-tests.md). All are simulated. None plays a wrong or late frame.

| test | how it misses |
| --- | --- |
| `Found/ChaosSeed` 700007 and 20051, no longer marked | Nodes offered up to seven times what a line carries, over 10 s after it shrank untold. In the first, 10% is lost in runs, and the buffers hold 10 ms. That one is [traced, and mostly mended](bug-loss-or-overflow.md). The second shows only on some runs. |
| `known.chaos/70109` | After 38 of 81 have left, with 20 ms of jitter, some pairs play no speech at all, and the meeting 60% of its video. |
| `known.chaos/60335`, `known.chaos/25`, `known.chaos/2` | Pairs, or a source after a grace, play 86 to 97.5%. |
| `known.lines/download-first` | The viewers of a camera whose line a download filled before it joined play as little as 69%. The judge had excused them. |
| `known.limits/spread-crossing` | Of three runs, one passed. In the others the worst phone played 93% and 69% of a camera, and rates moved late. |
| `known.limits/thin-bottlenecks` | Rates settled in 6.8 s, where 6 are allowed. It passes on some runs. |
| `known.walled-unsteady` | Of seeds 2 to 9 of `nasty/mostly-walled`, one has a rate that moves late. None has a pair under 98%. |
| `known.quick/gallery-thin` | A tile takes 1.3 s to turn sharp, and 91% of pairs are served. |
| `gallery-thin`, at full size | A switch takes 0.37 s, which holds. But one slow viewer plays 92 and 94% of two thumbnails, and the mean download is 5,255 kbit/s, for 5,000. |

`ChaosSeed` 9 and 23 pass, and each [fails one shake in five](bug-lucky-runs.md). So, in one of three, does `Forgery.AGatewayThatAlters…`.

**Causes,** as far as they were traced.
- `70109`: all cameras are at their floor, and the busiest uplinks are over full. A relay on DSL adds 60 ms under that jitter, so frames come at 110 to 140 ms.
  Until a line's probes have told, 25 to 60 ms more [come off the deadline](standing-queues.md), and for many they had not after 22 s. Viewers also [went by quotes](bug-flattering-quotes.md) and not by what came.
- `2` and `25`: the same charge, of 70 to 80 ms, on direct paths of 85 ms. It lasts for some seconds after a restart or a pause, while the line is probed again.
- `download-first`: the download's queue is older than the node. Half of it passes for age, 35 ms, and the clock's bound is about 65 ms. If that queue lay the other way, those frames would be late.
- `60335` has the jitter of `70109`, and 38 restarts. Frames reach its thin viewers at 90 to 130 ms. Their doubt leaves them about 120 ms, and some only 95, so the slower part of each stream is dropped, and there is no time for a repair.
- `thin-bottlenecks`: a camera on 900 kbit/s fills its own uplink, and while the strong relays are short, its frames take 80 to 100 ms. A frame that is late or lost on its first hop is then missed by nearly all, and two of those in 2 s break the promise.
  In other runs one phone plays 97% of another. Of six shaken runs four keep every promise.

**Tried.** The mends of [flattering quotes](bug-flattering-quotes.md) and of [viewers who left for worse](bug-left-for-worse.md). They help `70109` and `spread-crossing`, and mend neither for certain.
For `60335`, a third of the detour that a relay may make: three shaken runs played 80 to 85%, against 82 to 85%.
For `thin-bottlenecks`, more room for bursts on thin uplinks: one run of six kept every promise. Keeping parity until an uplink is 97% full: four of six, as before. None was kept.
The charge was not lessened: no timing can tell such a queue from distance, and each [earlier shortcut](bug-needless-charge.md) could have made a frame late.

**Found by** its fixer, on restoring a test that had been eased.
