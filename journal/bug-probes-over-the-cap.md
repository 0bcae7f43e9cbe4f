# Long probes took a node over the cap that it was given, around a stall or a restart

**How it showed.** Sixteen meetings of 11 had caps of 60 to 2,500 kbit/s on wider lines, and three members restarted within 50 ms every 4 s. There were 75 breaches, of up to 34%.
Before a probe could be a third of a second of the cap, there were none. In `ProbeDebt`'s own test, a probe that left 1.5 s late put 37% too much into a second.

**Causes.**
1. The debt remembered one stall, the longest, and no more than 900 ms of it. A probe that left late after a longer stall, or later than that, was forgotten while it was still in the second.
2. A new run took the second before its start for empty, and probed into it.
3. A run that is killed just after a long probe leaves a debt that the next run does not know of.

**Fix.** What left late is logged at the time when it left. A node takes its cap for used in full until it started, and probes only with what it has saved since. That leaves 13 of those breaches.

**Tests.** `ProbeDebt.NoSecondThatHoldsAProbe*`, `ProbeDebt.NorIfALongerStall*`, `UplinkCapacity.ANodeThatHasJustStarted*`.

**Cost.** A node with a thin cap may take its first look at its line up to a second later. No format changed.

**Second fix,** for the third cause. When a second's probes take more than 20 ms of the cap, the node stores that debt in the state folder's `cap-debt`. The next run waits for as long before it starts, or until that second is over.
The wait comes before the node exists, so none of its own timers is shortened. Of 24 shaken runs of `limits/quick-restarts`, 3 exceed the cap where 15 did, in 3 seconds where it was 28.
The tests are `ProbeDebt.NorIfTheNodeRestarts*`, `StateFolder.ANodeStoresWhatItsProbesOwe*` and `StateFolder.ANodeWaitsOut*`.

**Its cost.** A node with a cap that restarts within a second of a long probe starts up to a second later. One with a cap under about 1.6 Mbit/s may write that small file every 3.5 s. Older programs ignore it.

**Still open.** A node that is killed before the file is written, or that comes back without its folder. The simulator takes 20 ms for a write, and all three breaches that are left began that close to a kill.
They were up to 19% for that one second: `known.limits/quick-restarts`. Only a probe that waits for the disk would close that gap, and a disk that hangs would then keep a line from being measured.

**Tried.** Keeping to 60% of the cap in the first second still left 6 breaches, and slows every join. Two other ways were weighed and not built: bounding a probe to 350 ms of the cap and keeping silent for that long at each start, which delays every join with a cap; and sending a probe's padding at the cap's pace, so that it leaves no debt.

**Found by** somebody during the round's mending. Who it was is not recorded.
