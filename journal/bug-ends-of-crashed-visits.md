# The attendance gave guesses at a crash as facts

**How it showed.** In [the check of the promises](promises-check.md#the-breaches), one visit ended 147 s too late and one 71 s too early, at every node. And nothing said that a host which had crashed might hold visits that nobody else had.

## Causes

The nodes' history files show who wrote each word.

1. **Too late.** The guess was that a node with an old folder had taken the dead run for present. It was a newcomer with an *empty* folder, at the dead run's address. Members hand such a newcomer the old announcement, since it inherits that NAT. It listed the run, and gave it up at once. The watcher had four rules against such ghosts, but all needed the run's visit, which the newcomer had yet to fetch. With no visit they said "no ghost". The word then waited 50 s for its turn, and by then the visit had come.
2. **Too early.** A camera is given up some 85 s after it falls silent, and everybody crashed before that. Its old folder's note was then the only word. Others correct such a word, but only from their *last* note, in which the camera no longer was.
3. **A host's last visits.** Only a later batch showed that one was missing.

## The rules now

- A watcher needs grounds to think that the run was alive: an answer on a link within 30 s of when it was missed. That replaces the rules on ghosts, and it is weighed when the word is written.
- Each word says what it rests on, and so does the row: `last heard`, `roughly` or `or later`.
- A node keeps 3 minutes of notes. Each names the 16 runs after its own, and not its first 16 links, so that in a large meeting all are in somebody's. A correction had passed for a watcher's word, though it can come from an old folder too.
- A node that fell silent with a visit or a seat open is named, until its next run has told of its last batch.

[The manual](../docs/history.md#the-attendance) has them in full. *Last heard* got two optional fields at its end, so stored entries are read as before.

## Measured

`Seeds/Drawn` could not find these: it compares the nodes' times with each other but not with the truth, and has no cameras, guests or new identities. More draws would have changed what its pinned seeds play, so `Seeds/DrawnVisits` is a second test. Meetings of it that failed:

| rule | seeds | too late | too early | a guest of whom nothing is said |
| --- | --- | --- | --- | --- |
| before | 1 to 210 | 51 | 56 | 4 |
| an answer, or 30 s on the list; notes marked; silent hosts named | 1 to 210, 1001 to 1700 | 6 | 0 | 1 |
| and the last batch's number; a refutation starts the 30 s again | 1 to 1750 | 8 | 0 | 0 |
| **without that last; hearsay waits, and is marked** | 1 to 1750 | 0 | 0 | 0 |
| the same | 7700001 to 7702100 | 0 | 1 | 0 |

The marks are part of that gain, since the judge lets `roughly` be late and `or later` be early. Of the ends with no goodbye in seeds 1 to 1750, 0.06% were `roughly`. 41% were `or later`, as everybody crashes together so often there.

On real nodes the probes `heir-of-an-address` (50 s late), `old-folder-after-a-blackout` and `silent-host` broke before, and hold now. In seed 93302 the camera now ends 7 s early, marked `or later`. `visits-true` held there and in the audit, in one run each.

The first two tests of the newcomer passed on the old code too: it must give the run up before the visits come, and must not be its first watcher. `AnAddress.*` tries eight newcomers, and two of them dated the crash.

## What failed, or was not taken

- **Trusting a long listing.** All eight late ends of the third row were by members with no link: seven by 31 to 40 s, and one by 77 s, as a cut healed. The guess that a refutation had waited at the cut was wrong, or not all: allowing for it left that seed as it was.
- **No hearsay at all.** Not tried: two who are left of sixty have had no link to most of the rest, and `Attendance.ACrowdThatVanishesAtOnceIsAllSeenToLeaveThen` wants those dated.
- **No time where only a note tells.** After a power cut nearly every such time is right within 10 s.
- **Exit 1 for a silent host.** Any laptop that is shut and never comes back would fail the command for good, though mostly nothing is missing.

## Left

Nothing can show a node of which nobody has heard, or one that had nobody at it when it lost touch. A folder that was copied beyond the cut, or in the 45 s before the node was missed, can pass for the latest.

In seed 7700361 a node slept for 3 minutes, and denied the watcher's word when it woke. Then all seven who held that denial crashed, and came back with old or empty folders. So its visit ends at the sleep, 265 s early, as it would if it had never woken.

`visits-true` is unchanged, and knows nothing of the marks. So it would still take an early `or later` for a breach.
