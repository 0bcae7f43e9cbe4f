# Frames were played late before a clock that runs away was noticed

**How it showed.** With a camera's clock 0.5% fast and an upload on its line, frames were played up to 50 ms late on 4 of 8 seeds. Between a fast clock and a slow one, the margin fell to -11 ms in a meeting's first seconds.

**Cause.** A link took its clocks to be crystals until [both ways' floors had moved apart](bug-slewed-clock.md) for 4 s or more. Behind a queue it could not see that at all.

**Fix.** The burden of proof is turned round (`mesh/causal_bounds`). A link is in doubt until one way's floor has been seen to keep level, which takes about 2.4 s. Until then it allows for a drift of 1%,
or twice what it sees, and takes any rise on the way back for drift as far as that goes. The rate travels with the offset, so that a reading ages by it in a relay and in `SourceClock` too.

**Tests.** `RunawayClocks.MakeNothingLateEvenBeforeTheyAreNoticed`.

**Cost.** A young link's clock is a few milliseconds vaguer, and so is that of a link with moving queues both ways. The feed has one more field.

**Tried.** Doubting a link only once a floor had plainly moved left the first two seconds late. A level way in is no alibi while the way out rises: a transfer's queue passes through every slope.

**What is left.** A clock that keeps time at first, and begins to run away in the middle of a call, is still noticed only after some seconds: `known.sudden-runaway`.
Doubting a link for good would end that, and charge every link under heavy jitter or a way back that is filling. That was not tried.
