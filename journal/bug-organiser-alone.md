# An organiser who stayed alone could neither replace a leaked link nor dismiss a deputy

**How it showed.** Both were refused until another member came, and the first to come might be the stranger. A flood of visits that was still arriving held up `new-link` in the same way.

**Cause.** Both wait to hear [what happened meanwhile](bug-new-link-strands.md), and nothing ended that wait.

**Fix.** `--now` goes by what the node knows. The refusal names it, and says what it would cost. Without it, both commands first wait up to 10 s for the visits.

**Tests.** `Dismissing.AnOrganiserWhoStaysAloneIsToldHowToGoAhead`, `Rolls.AFloodOfVisitsThatIsStillComingNeedNotHoldUpANewLink`. The flag itself was tried by hand.

**Cost.** A new field in two actions. The page has no button for it, and shows the refusal.

**Not taken.** Going ahead after some time alone: no wait tells a node that it has missed nothing.

**Found by** a reviewer who attacked the fix of [the new link that stranded members](bug-new-link-strands.md).
