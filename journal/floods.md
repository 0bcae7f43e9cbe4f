# Floods, and members who do not exist

**Decision:** whatever anybody else asks of a node is charged to a budget, by what it really made the node send. An unknown member is believed on credit, and only
answers to knocks earn credit. [The protocol](node-rules.md#made-up-members) has the rules and the figures.

## The problem
A review attacked real nodes and the simulator. Five replayed knocks blacked out a camera. One member froze a node by asking for introductions, silenced everybody with 128 made-up
microphones, and kept all latecomers out by filling the directory. The few limits that there were had each been written for one message.

## Budgets
One table (`mesh/budgets`) gives each kind of errand a share of the uplink and of a core, and a burst. The caller asks, does the errand, and charges the bytes that it queued, so
no handler knows of it, and a new message is covered as soon as it has a kind. The knocker's own limit went.

| option | why not |
| --- | --- |
| Hide where a knock lands in the table of recent ones, and no more | Done too, and it ends the attack with five. But 32,000 different knocks overflow any table: 3 of 240 frames played. |
| One budget for all addresses | A flood uses it up, and newcomers are refused along with it. So half is kept for hosts that ask little. |
| One budget for each address | Addresses are free, and an office of hundreds has only one. |
| A hard cap on all that the mesh sends | A door needs its whole uplink while a meeting forms. So the mesh goes *ahead of media* for a quarter of the time at most, and may have whatever is idle. |

The last three were rejected on paper.

## Made-up members
The hard part is that 3,000 who join in 5 s look like a crowd, and a crowd reaches most nodes through honest partners. Only the last row was built.

| option | why not |
| --- | --- |
| A rate of new members for each link | It must let 3,000 through at once, and a liar has a hundred links. |
| Evict the newest when full | Every node holds a different 8,000, so every digest differs: about 1.5 Mbit/s of rumours for each member, for good. |
| Believe what two partners say | The liar tells two, and they tell each other. |
| A sponsor's signature | Made-up members sponsor each other, and honest doors sponsor thousands. It doubles the checks. |
| Proof of work | A phone pays more than the liar. |
| Knock at every new member first | 9 million knocks among 3,000, and a round trip at each step of gossip. |
| **Knock at one in 32, and at each only when those stay silent** | |

Receiving at an address is the one thing that a made-up member cannot do for free. While a crowd is being announced, honest nodes pass on only those who have answered, so the
crowd stops at the first hop, and a real newcomer competes with it nowhere else.

## Measured
| attack, on real nodes | before | after |
| --- | --- | --- |
| five replayed knocks, 4,000 a second | 0 of 238 frames played | 237 of 237 |
| 32,000 different knocks (`audit/knock_flood.py`) | 3 of 240, and 2,750 answers a second | 240 of 240, and 154 |
| 20 Mbit/s of requests for introductions | the node froze | 178 of 178, on 0.03 of a core |
| a lie about a node's address | believed | ignored |

In call-200, with one office member turned `crowd` at 20 s of 32, three seeds served 99.87%, 99.38% and 99.36% of pairs at full rate. The first ran before the last change to vetting.
**The third broke promise 3:** 47 pairs played about 96%, from 3 s after the attack began. Those that the judge lists all watch one camera. With a crash in place of the cheat that seed holds. The cause is not known:
the cheat may still be that camera's gateway, on the line that it has filled.

With signed frames, `forgers.toml` exits 0 on seeds 1, 2 and 3, and serves 100%, 99.99% and 99.95% of pairs.
With one price and the load probe it still does, serving 100%, 99.99% and 99.62%. A few commits earlier seed 3 broke promise 3 for one pair, at 96.8%, from 4 s after the crowd began. That is still not traced.

Honest meetings, in the tests' network of 8 regions, with signature checks skipped. The time is from the last start until all know all.

| members | before | after | sent by each, before and after |
| --- | --- | --- | --- |
| 600 in 5 s, five seeds, before the last change to vetting | 1.49 to 1.89 s, mean 1.64 | 1.45 to 1.79 s, mean 1.60 | 477 and 499 kB |
| 1,200 in 2 s, two seeds | 2.16 and 1.94 s | 1.94 and 1.91 s | 485 and 519 kB |
| 3,000 in 5 s, one seed | 2.51 s | 3.18 s; 3.48 s before the last change to vetting | |

At 3,000 the last stragglers are still slower: 99% of pairs know each other after 1.33 s, against 1.28, and 99.9% after 2.02 s, against 1.84. At 600 joins a second two of the doors refuse
15,000 to 35,000 greetings, which may be why. On 200 chaos seeds, before the last change to vetting, 174 held, against 176
with no budgets or vetting, and none played a wrong or late frame. In storm-200, and in call-200 with no caps, no member went over a budget.

Each test of these mends was run on the code before them, and failed there: `HostileMember.*` (8), `Stranger.CannotPickKnocks…`, `…WithMoreKnocks…`, `…CannotReadRecordedHellos…`, `Names.*` (2),
`WatchList.*` (without its call that tells of a played frame), `Node.DoesNotKeepTheSeed…` and `NatTest.ADeviceThatIsNotTheDefaultGateway…`.

## The smaller mends
- **A hello was encrypted under the meeting's secret alone.** A three-message handshake would hide it, at the price of another datagram to lose. Instead each answer shows a key that lasts 10 s, and
  the hello's key depends on it. That is one more key agreement at each end, and 32 bytes on every knock and answer.
- **A new outside address takes two peers.** Where only one can hear a node that has moved, as when a meeting has one open member, waiting for a second would last until the other links lapsed. So the node
  knocks at three others, and takes the one's word if nobody else is heard for two round trips.
- **Too many microphones.** The newest used to win. Now those who have been played do, and the other places go to the oldest and the newest in turn.

## What I got wrong
- **Credit was capped at 128 at all times.** The answers that a newcomer gets anyway, while it looks for neighbours, were then wasted. On one network of 600, all knew all after 2.4 s, against 1.55 s
  with no vetting. Now up to 1,024 is kept while answers keep coming.
- **Everybody knocked at the newest member that it had heard of,** eight for each link and only once credit was low. Among 3,000 that took a second longer to form. The last change draws them at random, open
  ones first, and ahead of need.
- **A liar could bury a real newcomer by being the first to tell of it.** The announcement waited in the liar's queue for 3 s, and honest partners' rumours of it were ignored. It now waits in the queue of each who tells.
- **Only the last 128 believed could be struck off,** and a few answers had let in 160. The other 32 stayed.

## What is left
- A member that answers for each of its crowd from another port, or forges source addresses, is believed. So is an office behind one NAT. Only certificates can tell them apart.
- Such a member also has a budget on each of its links. Media still goes first, but the load counts towards prices.
- A crowd's cameras are subscribed to for the two seconds that they are listed, and may displace real ones on a short downlink meanwhile.
