# A changed node could keep the head count too high

**Cause.** Among over 256 people, hosts' counts [spread unsigned](state-of-thousands.md#the-head-count). Anybody could give every member 64 guests, for as long as they liked.

| option | cost in an honest meeting | what a liar can still do |
| --- | --- | --- |
| No hearsay | 8 s into a rush the median count was 928 of 1,700 | nothing |
| Sign each count (on paper) | 70 bytes for 6, to every partner: more than the batches themselves | nothing |
| A hash chain of each host's arrivals, anchored in its announcement (on paper) | 8 bytes a count, and no count until that announcement has spread, which waits up to 10 s | hold back departures |
| **A host that hears a false count of its own signs a denial, and all drop hearsay while it is present** | no entry; a few counts more are passed on | one flash of a second or two; and make the count lag, as it could before |

The last works because honest nodes pass news on, so a lie reaches its subject although the liar never tells it. Answers to a newcomer were not passed on, which left a way round. They now are, once the newcomer has the batches and these do not bear them out.

Among 306 people the count is right again within a second, and stays so through 100 s of further lies. Before, each lie lasted a minute. To wait a second before believing a count would hide the flash too, and would delay every honest count as much.

No rule can stop a changed node from inventing members who host invented guests: keys cost nothing. Those are listed, and can be removed.

**Test.** `AsNews/ACrowdWithALiar.*`.
