# Frames were played late while a time daemon slewed a clock

**How it showed.** With a camera's clock 0.5% fast and an upload on its line, four simulated seeds played 3,012 frames late.

**Cause.** Frames were timed by `CLOCK_BOOTTIME`, which a time daemon may slew by several percent. A link allows for a drift of 0.21%.

**Fix.** A node now works by `CLOCK_MONOTONIC_RAW` plus the time asleep, which is the lead of `CLOCK_BOOTTIME` over `CLOCK_MONOTONIC`. The local API keeps `CLOCK_BOOTTIME`, and
`daemon/api_clock` turns each time as it passes, with allowance for a slew that is going on.

A clock can also run off by itself, as a virtual machine's may. A link that sees both ways' floors move apart steadily, faster than crystals can, gives up its estimate and uses
the low end of its causal bounds. A node that sees this on most of its links tells them all, since one that opened behind a queue cannot see it.

**Tests.** `run.SlewedClocks` slews real processes by 8%. Also `SlewedClocks.MakeNothingLate`, `ApiClock.*` and `CausalBounds.*`.

**Tried against it.** With a crystal that is 0.5% out, the upload case still played late frames on 3 of 24 seeds: the links that had seen the runaway were replaced, and the new ones could not
see it behind the queue. A node now remembers its own until most links have seen it keep time. At 0.3%, 21 of 24 seeds were late, since one period's drift was lost in the jitter. A link now
also goes by the mean of several. Both cases then played nothing late on those seeds, nor did the one among stalls (`RunawayClocks.*`). And `publish` [used the wrong clock](bug-publish-clock.md).
`SlewedClocks.MakeNothingLate` slews only wall clocks, since a simulated node has no API clock. It is `run.SlewedClocks` that needs the unslewed one.

**What is left.** Noticing a runaway takes 4 s or more of a calm link. A new link [allows for one until then](bug-runaway-clock.md).
A slew that begins just after a frame was given to a client stretches the time that it has left by that share.

**Cost.** Each reading of the time is four of the kernel's clocks instead of one. One new mesh message.

**Found by** the review of b8965d0, in its part on late frames.

## A failure of its test that was the lab's
`run.SlewedClocks` failed in CI, and then in 20 of 21 runs beside a build. No frame was late: none was played, because the two slewed nodes never joined. They start at 0.5 s, with a fresh invitation from the founder.
On a busy machine nobody has reached the founder by then. So it knows only its inside address, which the lab's network does not let others reach. The lab now passes on the first invitation in that case, and 30 of 30 runs played.
We first suspected the slew, and then the machine's short uptime. With the lab itself 35 ms behind, nothing is playable, slewed or not, and the test still fails.
