# Shutting somebody out, and a link that lasts

**Decision:** the meeting's secret never changes. Each node refuses an outsider on its own links, and serves nobody until it has the latest orders.
A replaced link carries one more key, and everybody who has been in is listed as not needing it.

## The problem
Whoever had the invitation was a member for good. A chair must be able to remove somebody within 2 s, keep them from coming back under a new key, and strand nobody else, including
those who are away today. The same link must work next month.

## Why not a new secret
The obvious answer is a new secret, sealed to each remaining member. Every link, announcement and frame key comes from the secret, so 600 nodes would change all three in mid-call, and each
side of a partition could choose its own. Somebody on leave would come back to a meeting that ignores their knock, unless nodes answered under every earlier secret too. Then the removed can knock as well.

Media travels only inside links whose keys come from the two identities, so refusing the link's traffic is already enough. What a new secret would add is listed in
[security.md](../docs/security.md#chairs-and-those-whom-they-shut-out): an outsider can still shake hands, and can read what an insider passes on.

- **Outsiders keep a link, and lose its payloads and gossip.** Refusing the handshake is simpler, but two nodes with different old disks would each refuse the other for ever, and nobody could be told that they are waiting.
  To the layers above an outsider has simply gone, so routing needed no change.
- **The new link's key is not in the log.** If it were, a removed member could be handed it across a healing partition, just ahead of the news of its removal. The price is that not every member can print the new link.
- **A roll is cut into pages by key.** 600 members do not fit a datagram. A lock that arrived before its list would throw everybody out for a moment, so each page is the whole order for the keys that fall on it.
- **The link does not carry the organiser's key.** The secret is a hash of it. Links keep their length and layout, and tools that take them apart still work.
- **Handing over is copying the key.** A chain of signed hand-overs looks stronger, but the old organiser can sign a second one, and without consensus nobody can say which came first.
- **Removing does not close the door by itself.** An incident call must not start turning responders away unasked. The command says what to do next.

## Catching up
A node that comes back asks its first links whether it has their orders. Whose word is enough? In the test, six nodes restart having missed a removal, and for their first second can reach only the one who was removed.
The rivals are in the commit "meeting: rival ways to spread entries and to catch up, for the journal".

| rule | seeds of 30 on which the removed got frames |
| --- | --- |
| serve at once, and learn meanwhile | 30 |
| wait until one member agrees | 30 |
| **a chair or two members that have caught up; or all who answer, 2 s after the start** | **0** |

Joining costs nothing for it: `join_s` in quick/storm is 0.57 s with the wait and without, since the search for neighbours takes longer. A member who had missed 600 certificates played again after 0.6-2.4 s.
The 2 s are paid when everybody starts at once with no chair among those who have caught up.

## What we got wrong
- The first test of old disks passed with the wait taken out: nodes had caught up in 0.2 s, before any frame was due. Only cutting them off from the honest made it a test.
- It also failed on 5 of 30 seeds with the wait in. It had two members who ignored orders, one removed and one muted, and the muted one relayed to the removed one.
  The returning nodes had learnt of the removal within 0.2 s. Nothing can stop an insider who passes frames on, so the two are now tried apart; both hold on all 30 seeds.

## The link that lasts
With every address changed and no server, something outside must say where the meeting is, and the DNS is what every organisation already has. Names are looked up off the loop, every 2 s while a node is alone,
so a guest who starts before the name has moved still gets in. A public DHT would need no name, but would tell strangers when the meeting is on, and is often blocked where this is needed.
