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
