# A camera stays low for good after its limit has stepped up

**How it showed.** Twenty peers with eight cameras, whose uplinks crept from 3 to 4.2 Mbit/s, fell to 3.1 and then stepped to 4.3. The slowest camera stayed at 194 kbit/s to the end,
where it had reached 321 before [targets were made to rest](bug-restless-target.md). After four short dips the same meeting rose late, and broke promise 4.

**Cause.** A target at rest takes less than 70% of room only if it sees the limit step, and it missed three kinds of step.
- The room of a doubted limit must last 5 s. A step is measured against an average of 2.5 s, and had faded by then.
- Only the typical viewer's limit and the camera's own could step. So a cut for a few viewers was not taken back.
- A short dip just before the rest cut the target but hardly moved the average, so its end was no step.

A limit that had wandered also made a target wait 2.5 s in any shortage that viewers reported, however deep.

**Fix.** A step is remembered for as long as its room must last, and the rest is timed from the step. A rise of 30% for the worst off that lasts 2.5 s is a step, and so is room within 1.8 s of an overload.
A fall to half of the load is answered in 0.2 s, whatever came before. The first meeting now reaches 304 kbit/s, and the second is steady.

**Tests.** `Camera.TakesAStepThatLasts*`, `Camera.TakesBackACutForAFewViewersOnceTheirShortageIsOver`, `Camera.IsNotLeftLowByADipInTheLastMomentBeforeItRests` and
`Camera.AnswersACollapseAtOnceThoughItsLimitHasWandered`.

**Cost.** Each new sign is one more way for a limit that moves by itself to move a target late.

**Found by** somebody during the round's mending. Who it was is not recorded.
