# A history that only grows

## The problem

Chat and visits lived in the log, which keeps the latest 8,192 of each and spares as many again by credit. Five known faults followed from dropping entries, or from ranking them by a stamp:

- 40 keys that had really come in pushed 500 confirmed messages out of what a latecomer got.
- A flood stayed in sight after its author was removed.
- One message with the last stamp allowed held up all others at a node with a slow clock.
- A member who backdated messages kept `chat` waiting for as long as it liked.
- With visitors coming and going five a second, 2.6% of messages that were called *sent* never reached the host: their three holders had all left.

Each mend had added a part: `coverage` to guess at gaps, `recall` to read the disk again, `backlog` to guess whether more was coming, marks in the file, and a merge with the folder in two commands. All of those are gone.

## What was weighed

| option | why not, or why |
| --- | --- |
| Raise the bounds | A flood is as large as its author likes. 30 calls of 5,000 people are 210,000 entries, at some 700 bytes of memory each. |
| Keep them in the log, and compare by the hex digits of ids | Ids scatter, so a newcomer gets last year's messages before today's guests. And two sums cannot show that one set holds another, so "complete" stays a guess. |
| Page through a member's file by position | Exact, but every restart lists every id: 1.7 MB for each witness after those 30 calls. |
| **Walk a snapshot, in the order of dates** | The file is only appended to, so a count names a snapshot for free. The walk ends when its list of parts is empty, which is exact, and the other side cannot prolong it. One missing message among 100,000 costs under 2 kB. |

The last three were weighed on paper; only the last was built. Memory holds an index and 8,192 entries. The rest is read on another thread when a link or a client asks, so no frame waits for the disk.

**Order.** A signed stamp that must beat the last one has a ceiling, and a cheat can stand on it. So a message names the one before it, and each node works out ranks for itself. The price is that a message can move once, when its parent comes late.

**Quotas** replace dropping. Two nodes that refuse at the same size can end up with different halves of a flood, and then one may refuse a message that three others have confirmed. So a node takes twice what it will confirm.

## Thin lines

The first version passed every test on fast lines, and failed six of seven with holders whose share is 20 kbit/s and eight latecomers (`ThinHolders`). Each row is one run in virtual time, of 120 messages, with all the changes above it.

| change | all eight have all after | what the bytes showed |
| --- | --- | --- |
| Ask again every 0.7 s; answer at once | never: 5 messages in 240 s | Repeated answers filled the lane, so no message was ever sent. |
| Queue questions once, back off, and keep the first answer short | about 200 s, and called complete before | Each latecomer asked the holder for the same ids in the same order. |
| A salted order, a window, fewer comparisons; a repeated first answer no longer ends a walk | 115 s | Listings between latecomers were twice the bytes of the messages. |
| Latecomers announce what they get to each other | 117 s | **No gain by itself.** The holder still sent 600 messages for 120, since it was never told what had come from elsewhere. |
| A *want* takes back what is no longer wanted | 60 s | |
| Go on comparing, slowly, while fetching | 53 s | After a cut, one member had waited 40 s for a holder while its neighbour had everything. |

Wrong guesses on the way:

- *A node that is fetching should talk only to those who have it all.* The thin holder is the one thing in short supply, as the last row shows.
- *A member that counts 16 more messages than this node shows a backlog.* In a busy chat it always does, and the chat was never complete. The numbers in a run tell better: a message that skips eight shows that older ones exist.
- *Two seconds are enough for an answer.* Eight empty newcomers agreed with each other before the one thin holder had spoken. Without witnesses a node now waits 10 s for a link that has not answered.

Three more came from crowds. 29 newcomers all ask the chair first, and its answers kept its own raised hand back for over 3 s, so first answers get a quarter of the pace at most.
Badges kept the shared lane full for minutes among 60 nodes at the least pace, and no visit was ever sent, so the archive has a lane of its own.

## Leaving

Receipts cannot be made safe by counting more of them, since all holders may be about to go. So a leaver has members who stay walk it, for everybody's entries, and gives no receipts meanwhile. The last to stay then holds all, by induction.

On real processes, 150 visitors each came under a new key, wrote ten messages, and left once those were *sent*. One run of each, on three shared cores:

| | messages that the host lacked, of 1,500 | visitors a second |
| --- | --- | --- |
| 0.2.0 | 9 | 7.2 |
| now | 0 | 4.1 |

A visit takes longer now. How much of that is the handover, and how much the history that each visitor fetches, was not separated.

## Left

- The log and the history still have a comparison each, and share only their limits. A walk needs a set that only grows, and the log's entries replace each other. No merge was tried.
- Every member fetches every visit of every day: about 45 MB after 30 calls of 5,000. Who fetches can change without a change of format.
- Quotas last as long as the meeting, and a key that two members have served has its own. Through an open door a flooder can still fill the disks, until a chair closes it.
- The simulator has no file for the history, so it holds every entry in memory.
