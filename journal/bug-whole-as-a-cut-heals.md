# The history passed for whole in the seconds after a cut had healed

**How it showed.** Five real nodes with caps of 1 Mbit/s were cut in two for 40 s, and 480 guests visited one side. For 4 to 7 s after the other side could hear it again, `tidemesh attendance` there exited 0 with none of those rows. `transcript` did the same for 8 to 10 s, and `chat` for 5 s after a longer cut. At 8 Mbit/s it took under a second. Nothing was lost.

**Cause.** A node that had caught up called a section incomplete only once an old entry had come. On a thin line that takes a comparison, a walk and a request, all behind the log.

**First fix.** When a link that had fallen silent comes back, each section is incomplete until it has been compared with one such member, for 15 s at most. Each member can cause that once a minute. Nothing more is sent, and what a node tells others of its progress is as before.

**Not chosen.** Waiting for every member who is back. Comparisons go one a second, and a node of the daily call gets dozens of links back.

**Tests.** `AHealedCut.*`, and `check/probes.py healed-attendance healed-transcript`. Those broke in three runs of four before, and held in eight of ten afterwards. The other two said that the transcript stayed incomplete. They ran under a time limit that was shorter than they need, which is the likely reason: it is whole only 45 s after the cut.

## Without a link across the cut

That left a node that had no link across the cut, or had come during it, or whose cut recurred within a minute or had three sides. In virtual time each of those called its chat whole without the 50 messages from beyond (`BeyondACut.*`).

**The rule now** goes by members, not links. Every node hears that a member is back. It then awaits that member's entries, until it has finished a walk of somebody who *vouches* for having them.
A member vouches for itself, for those whom it never missed, and for those whom it no longer awaits. So the proof spreads with the entries, and needs no new link. A question names up to 16, and the answer has a bit for each.

| option | why not |
| --- | --- |
| Dial one who is back. | Hundreds of dials as a cut heals, which is when the call can least bear them. |
| Wait a fixed time after any return. | It proves nothing on a thin line, and is too long on a fast one. |
| Announce how many entries one holds. | A side with fewer can still have others. |
| Await everybody who is back. | Among thousands, somebody always is, and the history would never be whole. |

None of those was built. For the last, an announcement says whether its member *brings history*. One that was alone or asleep, and had taken no entry since it last had eight links, does not.

**What failed.** At first only a refutation set that bit. But a node that loses an anchor announces itself again during the cut, and then has nothing to refute. So any announcement sets it, once a link has been lost.
And the bound on waiting first spent its allowance while it rested, so that it waited 9% of the time, not half.

**Cost.** No bytes while nobody has been missed. While somebody is awaited, a node compares each section once a second, not once in three, with up to 64 more bytes. A newcomer asks about those who have ever lost a link.
Anybody can say that it is back, under many keys, so all such waits take half of the time at most, after the first two minutes. The wait for a link that is back is now charged by its length, not as a minute.

**Among 200** in virtual time, with no media, one run each. One member of each far side says 50 things 5 s into the cut. A node is wrong if it calls the chat whole without them, after it has heard that their authors are back.

| cut off | wrong nodes | whole again after: median, last |
| --- | --- | --- |
| 70, for 25 s | 0 of 130 | 2 s, 16 s |
| 3, for 40 s | **197 of 197** | 13 s, 41 s |
| 70 and 3, for 40 s | **25 of 127** | 33 s, 48 s |

The members of a small side began the cut alone, said that they brought nothing, and did not take that back once they had found each other. Now they do, and only links heard in the last second make a crowd.
Among 100, with 3 cut off for 40 s, the second change alone left 95 nodes wrong, and both left none. With 35 and 3 cut off they left 21, and **11**. That is not traced: the sample may have missed the small side.

**What that costs.** Only a node that was alone or asleep says that it brings nothing. It takes that back once, when it takes an entry while it hears under eight links. So each denial adds one announcement at most, and a node in a crowd adds none.
These cuts lasted 30 s, with no media, and the large side talked too. Each is one run, watched for 35 s after the heal.

| cut off | announcements in the cut | after it | wrong nodes | whole again after: median, last |
| --- | --- | --- | --- | --- |
| 3 of 100, with neither change | 10 | 97 | 0 | 16 s, **over 35 s** |
| 3 of 100 | 11 | 97 | 0 | 16 s, **over 35 s** |
| 10 of 600 | 48 | 591 | **3 of 590** | **over 35 s**, over 35 s |

Among 600, 580 came in the first second and at most two in any other. That run had no control, and its three wrong nodes are not traced. So the fault is narrower, and not gone, even with two sides.

**Left.** A node knows nothing of a cut until it hears that somebody is back, and says meanwhile what its own side has. It does not wait after a cut of under about 12 s that took none of its links: what was said there spreads as news does.
Of over 16 who come back at once from several sides, the sample can miss a small side. Nobody is awaited for over 30 s in which no old entry comes.
