# Telling the chair who is in trouble

In a trial a viewer's picture froze for 18 s, and nothing told the chair. The aim was a name and a cause within 5 s, for under 50 kbit/s at 5,000 people. [The manual](../docs/overview.md) has the result.

## How the word travels

Only the last was built. The others' figures are arithmetic.

| design | at a chair, with 1,000 nodes | verdict |
| --- | --- | --- |
| each node tells each chair | 1,000 links, and about 400 kbit/s | too dear |
| entries in the meeting's log | the same bytes at every node | dearer still |
| each region's head tells each chair | a link and up to a datagram a second for each region | grows with the regions, and a chair behind a symmetric NAT cannot link to every head |
| a tree by rank, with one root | one datagram, held to 12 kbit/s, plus its own children's if it is one of few open members | built |

It uses links that are there already, and the uplink's mailboxes, so most digests ride on other datagrams. How many was not counted.
In the simulated `browser-call` with accidents added, a mean node sent 0.21 kbit/s and the chair's node sent and received 8.0. That was before news was said twice.
Round trips alone gave 12 regions for the scenario's 12. Five thin downloads were named within 3 s, and 9 of 10 crashed members within 4 s.
A source that lost half of its datagrams was not named, and up to 13 people were listed under *lost on the way* meanwhile. Simulated guests do not report their frames, so at most a quarter of the people could have complained.

## Real runs

Seconds until the right name and cause, by `web/bench/overview.ts`. The machine's load was about 60 to 100 on 32 cores.

| | first code | distance mended | final code, with speech |
| --- | --- | --- | --- |
| a healthy 20 s named | nobody | nobody | the guest |
| full host | 2.2 | 1.9 | 2.3 |
| thin download: member, guest | 1.8, 2.6 | 2.2, 2.3 | 1.4, 1.8 |
| starved: member, guest | 2.1, 2.0 | 2.2, 3.2 | 2.0, 4.9 |
| far: member, guest | never, never | 3.2, 3.0 | 2.8, 2.9 |
| speaker's upload | 3.0 | 3.0 | 2.5 |

The healthy call with speech was played again with the guest's reports logged. It named her for about 4 s of 40, when her page really did miss 15% of the video and dropped frames: three browsers shared three busy cores.
In the last run the starved guest was shown 5 s later as having dropped.

## What went wrong

- **Distance went by the least round trip ever seen.** A path that grew by 340 ms in mid-call passed for loss, or for a full download. A member now goes by its present way in, unless it sees a queue. A host's estimate now follows a step in its guest's round trip.
- **The record's first byte was that of a forwarded symbol.** `quick/daily-call` fell to 84% on time, and the overview was the first to say so.
- **A branch was counted twice** after its parent died: 685 people of 600, for a second. Keeping the last picture meanwhile (5b8d6e3e) would hold up news for 2.5 s as well. The counts are now bounded by the head count.
- **A speaker was blamed too late.** In a simulated call of 20, one seed of six had not named it after 6 s. Believing the speaker's own full uplink brought the worst of 15 seeds to 5 s. Calling a picture frozen after 0.9 s, not 1.4, and saying news twice brought it to 3 s; those two were not measured apart.
- **A node that was stopped nine tenths of the time** was often put down to the network, since the processor's gauge ignores pauses on purpose. The overview now times its own turns.

## How it gets there

Each node judges its own person and its guests twice a second. It adds what the members below it have said, and passes one digest up a tree: to a strong member nearby, from there to the head of
the region, and on to one root, which tells the chairs. A digest fits in a datagram however many it speaks for. It waits up to a second for a datagram that goes anyway, or 100 ms if somebody's trouble has begun or ended.
No node sends another more than 12 kbit/s of them, and a host sends a chair in a browser no more than 40 kbit/s. The code is in `src/overview/` and `web/src/overview/`.

## What was measured of it

**Real nodes and Chromium,** behind NATs that lose 2%, with a deadline of 150 ms, on three cores of a busy machine: `web/isolated bench/overview.ts`. Each trouble begins in mid-call. These are the seconds until the chair's page names the person and the cause, in one run.

| | thin download | starved processor | far away | full host | speaker's upload |
| --- | --- | --- | --- | --- | --- |
| a member | 1.4 | 2.0 | 2.8 | | 2.5 |
| a guest | 1.8 | 4.9 | 2.9 | 2.3 | |

Before any trouble was made, that run named its guest for missing 8 to 18% of the sound. Two runs without speech named nobody. [The journal](chairs-overview.md) has them all.

**Cost,** in the simulated `browser-call` of 600: a mean node sends 0.2 kbit/s of digests, and the chair's node sends and receives 8 in all. It has not been measured at 5,000.
Build the target `watch_overview`, and run `build/watch_overview SCENARIO {} THREADS`.

**The verdict,** on 48 simulated days of 50 to 110 people: `bench/overview/days.py build/watch_overview 101 48 8`. A day went *well* if it served 95% of pairs, and *badly* if it ended with over a tenth of its people in trouble.

| it said | went well | in between | went badly |
| --- | --- | --- | --- |
| yes | 17 | 2 | 0 |
| tight | 5 | 8 | 0 |
| no | 0 | 3 | 13 |

## When a report is not whole

A chair's node saves each call every 4 s, in `calls` in its state folder, and carries on with it after a restart. So `tidemesh chair report FILE` needs no running node, and `--day 2026-09-30` gives that day's largest call. Both are of the folder's latest meeting.
Those files are yours to delete. A call is over once nobody has had anything to hear or see for 15 minutes. The report keeps its 500 longest spells of trouble, and its times are those of the node's time zone.

If the chair's node is cut off from everybody, or is off for 8 s or more, and the call then goes on, the report says so, and does not count that time as good. It says so too if that node crashed or fell asleep in mid-call before its user had pressed *Leave*.
It also lists each node that was silent for 8 s or more with no goodbye, since its people may have gone on among themselves. That makes it not whole if the node came back during the call, or a majority of the keepers fell silent. One who never came back has only closed a lid. In each case but that, it is marked as not whole, and the command exits 3.

A chair in a browser gets the report from their host, who has it only from when that chair came to it. A host whose own user does not chair never saves it.
