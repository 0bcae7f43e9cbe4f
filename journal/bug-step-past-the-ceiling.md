# Rates came back late after a shortage, or one camera leapt ahead of the rest

**How it showed.** Since [targets rest](bug-restless-target.md), `quick/long-loop` missed its 6 s to settle in 3 shaken runs of 5, for 1 before. Once its fairness was 0.80, where 0.9 is asked.

**Causes.**
- Nobody reports a limit that is more than a tenth past the ceiling. A limit that had crept up to 360 kbit/s and then became ample seemed to step by 14%, where 16% count. Most cameras waited 2.5 s more for plain room.
- A target that had stopped following still leapt for 16% of room until it rested. One camera of twenty just reached that in its last moment, and rose by a quarter alone.

**Fix.** A step that ends past the ceiling counts from 10%. A target that has stopped following leaps only for the 20% that it needs at rest.

**Tests.** `Camera.SeesAStepPastItsCeilingThoughMostOfItGoesUnreported`, `Camera.DoesNotLeapForALittleRoomJustBeforeItComesToRest` and `quick/long-loop`.
That now settles within 5.8 s in six runs of six. In one of them its fairness was 0.87: `known.shaken/long-loop`.

**Cost.** A target can rest 20% of load under its limit, not 16%.

**Tried.** Resting after 8 s, not 9. A limit that slides then moved its target after the promised 10 s.

**Found by** the project's tests.
