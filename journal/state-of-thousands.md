# The meeting's state among thousands

## Pages

Each guest was sent everybody, worked out and written for it alone at every change. That took a quarter of the simulator's time at 1,000 people.

| option | result |
| --- | --- |
| Send the whole list once, and then its changes | On paper: over a megabyte for each guest at 5,000, and again at each move. |
| **An outline, written once for all of a host's guests; pages of 50 on request** | Among 306 people a state lists at most 33, if nobody sends. The gain in time was not measured. |

A page tells from its list whether it was on the smaller side of a cut. So the outline has the 32 lowest keys, which are a fair sample, and says where that ends.
A node has no tables of Unicode, so the page sends each letter of a search with all that pass for it. A search still looks at everybody, every 2 s while *People* is open.

`chat` was slow for no good reason: 500 messages were sent every 100 ms, which makes 12 s for 58,000. They now follow each other at once. That has not been timed again.

The attendance of 30 calls was tested in the store only. One answer of the API holds 4 MiB, which seven such calls fill. It now comes in parts.

## The head count

These are single runs of `surge-call` scaled to 400 members and 1,600 guests, with four slow cameras. 1,700 people come in the first seconds.
A guest takes two seats on average, and a host's batches are seldom full. So each member fetches some 4,000 entries of 240 bytes, at about 140 a second.

| the median member's count, of 1,700 | at 8 s | 11 s | 14 s | kB sent by then |
| --- | --- | --- | --- | --- |
| by batches alone | 928 | 1,302 | 1,550 | 908 |
| with the changes below | 1,931 | 1,878 | 1,736 | 769 |
| the lowest member's, before and after | 454, 1,454 | 509, 1,770 | 633, 1,687 | |

| change, above 256 people | its own effect, from 4 to 8 s |
| --- | --- |
| Hosts' counts spread unsigned, ahead of their batches | the counts above |
| Routine badges are not pushed on | 16.5 MB of pushes fell to 1.1 |
| An entry is waited for longer when many are on their way; history goes ahead of badges | We guessed that most entries came twice. They did not: requests fell from 5.6 MB to 4.1, and the entries stayed at 40 to 42 MB. |

The count overshoots at first, probably because a simulated guest does not tell its former host that it has gone. Five seconds after a rush of 50 a second it was 1,924 to 2,002 of 2,000. Five seconds after 21 members had died it was 1,998 to 2,060 of 1,979.
In that run a node that already had a batch did not pass its count on. It now does, which was not measured.
Signed counts were rejected on paper: they are as large as small batches.

Seven titles, given 4 s apart through the rush and the failure, each reached 99% of the members within 140 ms.

## Not done

- `web/isolated bench/waiting.ts 4998 500` times each command and panel among real nodes with made-up guests. It has not been run to its end.
- Names stay far behind the count in a cold start, and keep the letters at their full pace for half a minute.
- A newcomer still fetches every roll. While there are certificates, every member's admission is reviewed every 5 s.
