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

## Details that the manual leaves out

Capitals do not matter, and accents only where they tell two choices apart.
If any choice begins with a digit, they have no numbers, and are named by their words alone.

A close first waits until ballots have stopped coming, for up to 8 s. The keepers then stop the vote, and it counts what they had saved.
With no majority of them it is refused, and says who must come. `close-vote --now` then counts what this node holds, and the result names the keepers who were missing.

| what happens | the result |
| --- | --- |
| Somebody votes twice, or at two hosts. | The later ballot counts, once. |
| The meeting is cut in two. | Each side sees only its own ballots until the cut heals. Those on the side with no majority are pending. |
| The chair closes the vote meanwhile. | That takes the side with a majority. Pending ballots from beyond the cut do not count. They are kept, and listed as `late`. If one is a change, the earlier choice stands. |
| Two chairs close it. | Both find the same result. If one used `--now` across a cut, the earlier close is the result. It is shown as disputed, with the other's counts. |
| A clock is wrong. | It has no say in which ballots a close counts. |
| A node is killed, or restarts. | `tidemesh vote` succeeds once the ballot is saved, and exits 3 while it is pending, and 1 if the close came first. A guest's page hands its ballot to each new host that lacks it, while the vote is open. |
| A voter leaves. | Their vote stays. |
| A voter is removed before the close. | Their vote is left out, and the result says how many are. A later removal changes nothing, unless it is given with `--hide`. |
| The chair is dismissed. | Its question and its close are [orders](../docs/orders.md#chairs), and stand if the organiser had heard of them. If not, the vote stays closed and is shown as disputed. A chair can then close a question that stands once more, with the ballots of both sides. |
| A name changes, or an admission runs out. | A ballot keeps the name under which it was cast. It is `vouched` if a chair had admitted its voter by the close, before or during that visit. |

`tidemesh vote` and `chair ballots` exit 0 only if the result is [whole](../docs/keepers.md#answers). The page says if ballots are still coming, or no majority is here.

### Who can see and who can forge

- Every member's node keeps who voted how, for good, and so does anybody whom a chair [admits later](../docs/security.md#earlier-calls). The program lists that only to a chair with a node, but a changed one could for anybody.
- Each ballot is signed by its voter. No host, member or chair can alter one, or cast one for somebody else.
- **One person is one key.** Anybody with the link can come again in another browser and vote again, and a changed node can make up any number of voters. For a vote that matters, use the waiting room, admit all who may vote, chairs too, and count only the `vouched` rows of `chair ballots`.
  Its column `taken_by` names the node that took each ballot. `chair remove --hide` of that node strikes the voters that only it let in, also from closed votes.
- Somebody who gets past a lock through a member who is cut off can vote there. Remove them.
- A changed host can keep back its guests' ballots, and show them a false result. A changed chair can leave ballots out, which all then see listed as `late`. If it names ballots that nobody has, its count is shown as unchecked.
