# Votes: signed ballots that every node counts

**The problem.** A chair asks, up to 5,000 people answer, and all must end with one result, whatever was cut or killed. [The manual](../docs/votes.md) has the rules.

## Where the count is made

| option | for each member, at 5,000 | why not |
| --- | --- | --- |
| Sums up the overview's tree, and the chair announces the result (on paper) | a few kB | A guest who moves is counted twice, any node on the way can forge a sum, and the vote dies with its chair. |
| Hosts list their guests' choices, unsigned (on paper) | 9 bytes a guest | Any node could overwrite anybody's vote. |
| A chat message for each vote (on paper) | 130 bytes a voter, times the partners | Chat is pushed to every partner. |
| **Voters sign, hosts batch, and the batches lie among the visits** | 104 bytes a voter at least | |

The history already outlasts cuts, kills and lost disks, and orders already know who chairs. So votes needed no new message, file or timer. A guest's ballot goes by the request that carries its chat.

## What a close means across a cut

If the chair's count were final, people beyond a cut would be told that their vote was taken, and lose it. If every ballot counted whose node had not heard of the close, a result could change a day later. So a close names a date, and ballots taken by then count whenever they come.
That date is never before a ballot that the chair holds, or a chair with a slow clock would void them all. The price is that a changed node can date its own ballots back. The close therefore also says how many voters the chair had, and all see the difference.

## Measured

All vote within 10 s. These are single runs in virtual time, of nodes 5 ms apart with no media (`ALargeVote.*`). The bytes include the meeting's other letters of that time.

| people | nodes | the last node has the result, after the last vote | bytes a voter and member |
| --- | --- | --- | --- |
| 1,000, an entry for each ballot | 20 of 25 Mbit/s | 8.3 s | 437 |
| 1,000, in batches | the same | 0.6 s | 204 |
| 5,000 | 100 of 25 Mbit/s | 7.7 s | 187 |
| 5,000 | 80 hosts of 25 Mbit/s, and 170 members of 3 | 74 s | 315 |

In the last run every count ended right, but we had expected under 300 bytes and far less time. Letters get 4% of an uplink, and a node asks for a batch from whoever names it first, thin or strong. A member of 3 Mbit/s needs about a minute to pass on one copy of all ballots, which fits.
A smaller meeting of the same kind shows it in four minutes: 2,600 people at 42 strong nodes and 88 thin ones. One run each:

| a node names what it has got | the last has the result | bytes |
| --- | --- | --- |
| every 200 ms or so | 20.4 s | 244 |
| not while others wait for what it owes them | 14.8 s | 221 |
| at once, and then rests for as long as one copy of those ballots takes | 7.9 s | 203 |
| the same, three times as long | 8.6 s | 199 |
| **only after as long as one copy takes,** which needs no new state | 9.6 s | 191 |

With the last, the meeting of 5,000 takes 28.3 s and 244 bytes, for 74 s and 315 at an earlier commit. The second acts only once the queue is there. The rule might help a rush of visits too, but was not tried on those. Nothing was run with 1,000 nodes, or with thousands of real guests.

Among five nodes with drawn cuts, kills, restarts and a lost disk, all ended with each voter's last timely choice on 500 fresh seeds of 500 (`AVoteAmidFaults.*`).
