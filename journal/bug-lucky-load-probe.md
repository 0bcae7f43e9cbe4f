# A load probe passed a queue by luck

**How it showed.** In the simulator, `chaos --lines --seed 700491` could have played a frame late under four timings of five, by up to 1.55 ms.

**Cause.** The call's own traffic can hide part of a load's rise, and each member of a site gave the queue a fresh chance to pass. See [freezes](freezes.md).

**Fix.** The three stricter rules that had been reverted are back. A third of a telling rise is no pass, a lone telling pass must be repeated, and colleagues share their failures.
Alone they left two timings of five.

**What is left.** Without `--prove-deadline` the chance is never zero.

**Tests.** `AnUntestedDownlink.*` and `ASiteUnderJitter.MustMakeUpForAColleaguesFailure`.

**Found by** `chaos`.
