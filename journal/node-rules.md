# How a node behaves, rule by rule

**The problem.** [The protocol's page](../docs/protocol.md) had grown to 16,000 words, and half of them were no format: they said when a node sends what, and how long it waits.
Another implementation need not copy those rules, and the code's comments have their constants. They are kept here as they stood for release 0.3.0, under that page's headings. This entry is not kept up to date.

## Invitations

More kinds of item can stand among the addresses, each led by a byte that is no address's length. A **2** leads a door's DNS name (count, name, port), of which
there can be eight. A node looks them up every 2 s while it is alone, and every 30 s otherwise. A **1** leads a **ticket** key (32), which only a replaced link has.
A **5** leads the name of a [web door](../docs/protocol.md), in the form of a 2. There can be eight of those too.

## Greetings

```
initiator                       responder
    | ---- knock --------------->  |    no state, no public-key work
    | <--- answer (cookie) ------  |
    | ---- hello (cookie, Noise) > |    state for 3 s
    | <--- welcome (Noise) ------  |    the initiator's link is up: 2 round trips
    | ---- any sealed datagram ->  |    the responder's is: the initiator has proved its key
```

Each is `kind (2) | salt (2) | fields | MAC (16)`. The MAC is keyed BLAKE2b under a key from the meeting's secret.
Nothing is ever sent twice: a retry is a new greeting. So a node takes each greeting once, but for about ten copies a second from other addresses,
in case a stranger's got in first. A copy of an answer must come from a door's host, or from one that its sender has announced.

The **version** is 6, and was 0 up to release 0.2.0. Knocks and answers have this layout in every version. Another version's knock is answered with a cookie of zeros and never passed on,
and its answer is dropped. Both are counted, so that the node can tell its user who must upgrade.

The cookie is a time and a MAC over it, the run and the address, under a key that only the responder has. It lasts 3 s.

The handshake is [`Noise_IXpsk0_25519_AESGCM_SHA256`](https://noiseprotocol.org/noise.html). The pre-shared key comes from the meeting's
secret and from X25519 between the initiator's ephemeral key and the **door key** in the answer. A node makes a new door key every 10 s and wipes the old one
3 s later, so a recorded hello stays closed to whoever gets the secret afterwards. The static keys are the members' identities mapped to X25519, and the prologue is the slot and the cookie. The hello's payload is its
time and its sender's announcement. The welcome's is the responder's slot and the time at which the
hello arrived, followed by the same two. If both ends shake hands at once, both sessions stay valid: a link keeps its last five.

**Through NATs.** A knock goes both straight to its target and to a member that is linked to it, usually one of the target's **anchors**. The first opens
the initiator's NAT. The second is passed on, and the target's answer, sent straight back, opens the target's. The hello goes to wherever the answer came from, so
an open member reaches one behind a symmetric NAT in the same way. A knock and its answer also time a round trip and tell the knocker its own address.
A knock that comes straight, for a run that the receiver does not know, is answered too: it may be meant for an earlier run at that address.

A node is **open** once a greeting comes from outside its LAN, from somewhere that it has never sent to. For five minutes that does not count at an address where the run before was behind a NAT.
It is behind a cone if the members whom it asks for such a greeting stay silent. A node that is seen at its own address waits longer for that, and goes only by those that it has not sent to.
After 5 s, and then every 20 s, a node that may be open asks linked members for a **dial-back**: a knock that names it twice, sent from a port that is opened for that alone. One that arrives upholds the verdict.
If none does in six rounds, though most of those asked, and two at least, say that they sent six in all, it is behind a cone. That also settles a reach that is unknown. A member says so only once
one of its dial-backs is known to have arrived somewhere, since a firewall may drop them: each bears a secret token in place of its time, which must be shown back, and again after a move. A cone that strangers have got into becomes open by a dial-back after the five minutes, if it is in touch with most members. So does a node with a public address of its own and no verdict yet, at once.
Some NATs let in any port of a host that they know, and the next test is for those. It outweighs a dial-back only if the node has long sent nothing to most members.
Every 20 s an open node knocks, by way of their anchors, at three members that it has not sent to for 35 s. If they get through only once it has sent to them as well, twice running and not the same one both times, it is behind a cone after all.

## Sealed datagrams

Every 2^20 counters, the key of that direction is replaced by its keyed BLAKE2b hash of `tidemesh 1 next link key`. A receiver opens under its current key, the one before, and the next.

A **timing** rides on one datagram every 100 ms, and on a small one every 200 ms if there is one. An idle link sends it alone, about every 0.7 s, or every 0.2 s while its clock is vague. A node with over 32 links hurries only those that are in use. Nor does it hurry one where either end has announced under 400 kbit/s, and under 20 for each of this node's links.

Every other datagram that has room carries a **stamp**: the low 16 bits of when it left, in the same 16 µs units. The receiver reads it as the first such moment after the newest timing, and ignores it if that is over half a second later or the datagram was overtaken. Only the quickest datagram between two timings goes into the link's clock.

A link is **up** while something sent on it in the last 1.6 s and a round trip has been echoed. It closes when neither end has wanted it for 4 s, whether or not it is used now and then.
A node with over 64 links wants those to its seats **loosely**, once they are 2 s old. If neither end wants more, the link **dozes**: it is timed every 2.06 s, and may go 3.1 s longer without an echo. A firmer want wakes it at once.

A node with over 270 links closes those that it wants at most loosely: first what the other end needs least, and of those the furthest. Over 285 it closes any that is a second old, unless it wants and uses it, has chosen it for gossip, or it is an outsider's. Over 290 it closes younger ones too, the least needed and oldest first, once they have had 0.2 s and two round trips. Whoever is shed chooses its anchors again, and for 30 s counts that node as 50 ms further away.
For 30 s the other end then takes it for no neighbour, seat or standby. While its streams come by another way, it is not dialled to test for a cut, nor taken to be cut off. A link's
keys are dropped after 8 s without an echo. [journal/clock-interval.md](clock-interval.md) tells how timings become a clock offset.

### Wide links

A link is **narrow** until a **padded** datagram has crossed it, as in RFC 8899. That is exactly 1,444 bytes long: its padding is zeros, and then its own length (2). Whoever receives one sets *padded arrived* beside its next timing. Each direction is judged by itself.

- A node with a record that is too long for its link sends it as two fragments. If the link is narrow, it probes with an empty padded message of the mesh, which is answered at once. Probes are 0.3 s apart at first, doubling up to a minute.
- On a wide link, a datagram of over 1,232 bytes is padded every 150 ms. After three of those that the next timing does not confirm, or a change of address, the link is narrow again.

## Mesh messages

The body of a datagram flagged for the mesh is a series of these, each led by its number.

A **load probe** tells a long path from [a queue that keeps still](standing-queues.md#a-queue-that-keeps-still). It is three phases of 40 timings, 1 ms apart, with `lead` between them.
Padding flows from the end of the first phase to the middle of the second, at `rate`, 5,000 kbit/s or half the sender's pace, whichever is least. A timing under load is left out if it is 10 ms further behind its plan than the last padding was. A node sends one itself to try its uplink, and asks a
strong peer for one to try its downlink. It does both 1.6 s after its first link opens, and again until each has passed twice, or if it loses every link that has seen its line idle. A peer obliges up to four nodes at a time.
No probe begins on a downlink that carries less than the timings' own 560 kbit/s. A node with no peer within a round trip of 300 ms asks for no more than its line has been seen to carry.
A node whose own traffic takes over half of a downlink of under 40 Mbit/s, or whose load has just overrun one, asks for an eighth of that line. It prefers a peer that tells of no queue. Echoes wait 6 ms to share a datagram.

- Two living runs of one identity name and outbid each other. One then leaves, within seconds: one that only relays, or else the newcomer. A member that lists one in place of the other tells it so.
  Every version of an earned run is higher than any of one that is not, and replaces it even under another key.
- Within a run, the higher version wins. No counter is stored, so a version does not show which of an identity's runs is the later. A listed run gives way only to one that names it and has a higher version,
  to one that shakes hands, or to any once it has been suspected for 3 s. An announcement that loses is passed on all the same, and a node that learns of another run of itself names it and announces a higher version.
- A member that its watcher has not heard for 10 s is **suspected**. That beats its announcement of the same version, and it refutes it by announcing again.
  For 5 s after a node was alone, has heard a refutation or has shaken hands with one whom it had lost, it asks after up to 32 suspects at each comparison, by a suspicion of version 0, in case they said goodbye beyond a cut.
  A suspect that does neither goes 15 s later, or 75 s if it is a source. The member whom it watches suspects it too, after 12 s, and so do its partners if it has lately refuted a suspicion. Whoever has begun to miss it goes on watching, though a newcomer takes its place on the ring.
  A watcher takes over the successor of one who is silent for 1.5 s. Once six in a row have gone it takes three for each, unless it hears nobody.
- Those who have gone are remembered for 30 minutes, and knocked at now and then, which is how the sides of a long partition meet again. After that a node keeps the last addresses of up to 64 who fell silent, and goes on knocking there.
- A node whose links have all fallen silent knocks at open members that it has no link to, four at a time, and greets the first to answer.
- A node tells its partners of new rumours at most once in 0.15 ms a member, within 15 to 90 ms. Pressing news does not wait.
- While over 24 messages wait, one want every 200 ms goes ahead of them, if it is for a member who is not listed.
- A node is **swamped** while over 30 ms of its uplink's worth of messages wait, and for 0.5 s after. It then answers a request for introductions, a long want or a digest with four announcements, strong and open members first.
  It passes news to four partners, lets newcomers go first, and sends no load. A newcomer that knows under three members asks its door again for 2 s, and a node with no strong partner compares digests with its other links too.
- A directory holds about 8,000 members. When it is full, the last to have come gives way to the next, unless it is linked.
- A node takes a new outside address from two peers at different addresses, or from one if the others no longer answer.

- **0 close:** neither of us wants this link, or I have too many
- **1 path check:** are you at this address now?
- **2 path reply:** the link moves if this comes from there, and the old address has been silent since the check
- **3 passed knock:** answer it, or pass it nearer to its target; 8 hops at most
- **4 ask introductions:** I am new: tell me of my earlier runs, the sources, your neighbours and some open members
- **6 have:** rumours; the receiver asks for what is newer, and corrects what is older
- **7 want:** send me these announcements
- **8 digest:** my directory, in parts by the top six bits of the run; send rumours for the parts that differ
- **9 letter:** messages about [the meeting's log](../docs/protocol.md)
- **10 ask load:** send me a load probe
- **11 load:** one datagram of a load probe
- **13 probing:** to the others on my site: wait with your own load probes
- **14 probed:** to the same: our line has passed
- **15 wall reading:** on a new link, on any change, and every 16 s
- **16 runaway:** each second while my clock parts from most others faster than a crystal can
- **17 dial-back:** 0: knock at me from a fresh port. 1: I have. 2: yours has arrived, and bore this
- **18 passed check:** a [guest](../docs/protocol.md) there is dialling you: open your NAT to it
- **19 speech levels:** these are sending speech at that node: see [many microphones](../docs/protocol.md)

### Many microphones

While over 16 microphones are on and not muted, a node that sends speech, its own or its guests', floods their **levels** to its gossip partners: when one begins or grows 3 dB louder, and every second.
It signs the key `tidemesh 1 speech levels`, followed by the message with zeros for the signature. A level counts only from the node at which that voice enters, and for 2.5 s.

- A node **holds back** a voice while six others are louder. To begin, it must beat one of six by over 3 dB. Chairs are neither held nor counted.
- A voice that has waited takes a free place after a random time, of up to 0.6 s for each that is louder.
- Every node **fetches** 16 microphones, and up to eight chairs' beside: the loudest, and then those that last spoke or came on. A guest is sent its host's choice.

### Tallies

While a client records or transcribes, its node counts all speech at its source, in **rounds** that are 1 s apart, and 2 ms more for each member. At a recording's end they come four times as fast. Both messages go in letters.

A source is **covered** until its round began, less the time with no account, once every frame that it counts has been played or reported as missed. A goodbye, which has the last count, covers the rest.
Tallies are not signed: a member with a changed program can forge those that pass through it.

- **ask tallies:** Flooded among gossip partners. Whoever brings a round first is the way back.
- **tallies:** Each node gives its own and its speaking guests', and passes on others'. One that has missed a round adds, as hearsay, every voice that it heard meanwhile.

### Made-up members

An announcement of an unknown run costs one **credit**, of which a node starts with 128. It knocks at some of those that it has believed, open ones first, and each that answers, from
an address that has not answered for another in the last 10 s, earns 32. Each that leaves three knocks unanswered costs 8. Credit above 128 lapses after a second without answers.

Without credit, an announcement waits, neither listed nor passed on, until its member answers. Each link that told of it has up to eight such trials at a time. If the NATs rule out
a knock, the node asks one of its anchors for the same announcement instead. When credit falls to -128, those believed on credit in the last 10 s are **struck off** and
suspected, unless they have answered, are linked or have been played. A real one refutes that like any other suspicion.

### Budgets

What others ask of a node is dropped, and counted as bad, once it has used up its share of the node's uplink or of one core. Passed knocks and load probes are only dropped. An uplink counts as 2,000 kbit/s at least.

| from | what | share |
| --- | --- | --- |
| all addresses together | knocks | 1/16, and as much again for hosts that ask little |
| all addresses together | hellos | 1/8, and as much again |
| each link | path messages; passed knocks; announcements; rumours; wants and digests; letters; load probes | 1/32 for each of the seven |
| each link | asking for introductions | 1/1024 |
| each link | routing records | 1/16 |
| each link | asks for repair | 1/4 |

Each allows the largest burst that an honest peer needs (`src/mesh/budgets.cpp`). One run's announcements are taken 20 times a second at most. While media waits for the uplink,
the mesh's datagrams go ahead of it for at most a quarter of the time.

## The meeting's log

Every node holds a set of signed **entries**. [Orders](../docs/orders.md) says what follows from them, and [the history](../docs/history.md) has the chat and the attendance.

The names are the chairs that a muting of all spares, the bars that a spotlight lifts or brings back, hands that are stamped after a lowering, or the dismissals that a question follows. An order's stamp is its date.

- The **signals' clock** is a node's date, or just after the latest signal or lowering that it has seen. While it is ahead of the date, it runs on at half the pace. No stamp is refused, but none is followed beyond the date plus that of the end of the year 9999.
- The signals keep their latest 16,384, and spare as many again by authors with [credit](../docs/orders.md). Those who are present have at least 1/1,024 of a chair's. One author has at most 1,024 of a kind.
- A certificate expires by the members' date if a chair's agrees with that to an hour, and else by the later of the node's own and most regulars'. A **regular** chairs, has a certificate or has a chair's badge.
  A node that does not chair, and has heard nobody else with its own date, also takes a certificate for expired if its holder's date says so.

A letter holds any number of these, and of [the history's](../docs/history.md):

All letters together take at most 4% of a node's uplink (20% while it catches up after a pause or a cut, or with orders that others lack, and so passes on no media; 40%, and 1 Mbit/s for each who asks, once a backlog of history has stood for 2 s at a node that neither sends nor receives any), orders first: the founding, appointments and dismissals; then removals and closings; then rolls; then the rest; certificates last.
A node never drops an order of its own from its queue.
Any other entry of its own, or of a guest's, goes in a lane of its own to three members who have caught up. If it has too few such partners, it sends its latest 64 to those whose summaries then show another hash.
Further copies of badges are pushed only while no history waits, unless they are late or withdrawn.

**Outsiders.** A member that is not admitted can still shake hands, so that it can be told why and a chair can see it wait. It is sent no payload and no gossip, and only the entries that decide its own case, but for badges.
Of what it sends, only these count: its own announcement, ticket and goodbye, validly signed orders, and badges by members who are in. To routing it has gone.
The first two members on the ring of runs, of those that can link to it, keep a link to it, so that it does not depend on its door. While it does not know its NAT, so do the first two open members. Each further 16 outsiders go to the next two. Once it has gone, only the first two members knock for it. Whoever has a link to it tells it when it is suspected, so that it can refute that.

**Catching up.** A node catches up when it starts, after a pause of 1.5 s, when a link comes back after it had none, and when it is admitted after being shut out. Meanwhile it seals and opens no payload, refuses frames,
and neither sends nor takes chat, visits or badges. A member *agrees* if it has no order that the node lacks and would take. It is *ahead* if it does not agree, and has caught up or has more orders.
After a pause or a cut, only the answer to a new question counts as agreeing. The node has caught up when:

- a chair, or two other members, agree and have caught up themselves, and nobody is ahead; or
- 2 s have passed, all linked members agree, and none of them knows of anybody who is ahead. After a pause or a cut, more than half as many members as it had links need no 2 s.

A summary to a member who is catching up comes with one of the latest four removals or closings, in turn, and a closing never lies in a long letter with its roll. So an order that shuts somebody out is its own proof.

Anybody can claim to be ahead, so a claim that brings no order is given up: after 2 s against such witnesses, unless a chair or somebody vouched for makes it, and otherwise after 30 s. The user is told who made it.
That time starts again with the first claim of each of those three ranks. A linked member who says nothing is given 30 s too, unless the node lacks the founding entry or is kept out.
A claim is met, with no further answer, once the node's orders are the very ones that it showed. That member is then no witness.
Without witnesses a claim is never given up while the node lacks the founding entry, or while two who chair or are vouched for make it. A node that finds nobody serves only its guests.
A chair that members have kept waiting for 30 s may remove and dismiss, and is told whom it waits for. If no order has come in that time, it may also close the door with `now`.

A node whose own log shuts it out may have been admitted while it was away. So after a start, a pause or a cut it says that it is catching up, until a chair or two members have turned it away.
After 2 s one member is enough, or having no link. Linked members who say nothing are given 30 s.

With the orders a node takes part, but it does not yet know **who is there**. It has the signals once a chair, or two members who have them, or all its links, show a hash of them that it has had. Its own summaries then say that they are complete.
It knows who is there once a digest of the directory has matched its own too. Since any member can keep both from matching, it also stops waiting when it has heard of nobody new for 4 s, and after 30 s in any case.

The badges are caught up with by the same rules as the orders, in the background. A chair waits for them before it replaces the link, and for up to 30 s before it closes the door. They go only to a member whose orders have been seen to be the same since its link came up.

**Leaving.** A node that leaves takes no more orders from its user. A member within its reach *may lack* an order if it has shown another hash since, or the order is under 1.5 s old or still queued for it. While one may,
the node asks its links the question 2^32, which a member who is itself leaving answers with 0. It goes once two who stay have shown its hash, or one has and 3 s bring no progress, or after 15 s with none.
Unless its user insists, the organiser's node refuses to dismiss while it is cut off, and after a start until it has caught up with another member. It does not wait if its log shows guests and no other node.

- **8 lower hand:** It is stamped by the signals' clock, and lowers the hands before it.
- **26 closing:** A stored one may end before that.
- **47 absence:** Its user has left, and only that node goes by it. A signal, in slot 1.
- **78 deadline:** It takes the place of the invitation's.
- **0 pushed:** news: pass it on to your gossip partners
- **1 fetched:** you lack this. It is passed on too, unless the receiver is new.
- **2 summary:** sent to one linked member every 0.5 s, and on a new link. One whose question is not zero is answered.
- **3 branches:** say more about those that differ
- **4 listing:** I have these; send me the rest
- **5 ask receipts:** which are on your disk?
- **6 receipts:** these are. Three members' receipts make an order safe, if each was given after all three had come. A chair who leaves waits for two for its orders, or for one from a chair or from the only member within reach.
- **7 turned away:** by the entries just sent, you are not admitted; send me yours on that
- **8 passed on:** 5 or 6, through a member who is linked to both, from a node with fewer than three links. An answer's MAC is by a key that only its ends share.
- **9 aged:** follows that closing: it is at least that old
- **10 doubted:** in place of 7 from a node that has yet to catch up, unless it has searched and found nobody. It is answered in the same way, but settles nothing.

## Routing records

Every other datagram's body, unless it is a [probe](../docs/protocol.md), is a series of routing and media records, each led by a byte that tells its kind. A routing record states all of
its subject and is repeated, so a lost one costs only time. Streams and runs take 4 bytes; flags, states, versions, layers and seat delays take 1, as do loss weights and symbol prices, which go as logarithms.
Other numbers are varints: times in 0.1 ms,
rates in kbit/s, shares in 1/250. A list is a count and its items. [architecture.md](../docs/architecture.md) tells what they are for, and
`src/route/messages.h` says what each field means. A record that is unknown or out of bounds is counted, and the rest of its datagram is ignored.

A subscription to a thumbnail is **steady** if the node has 25 streams or more, passes this one to nobody, and has had it for 3 s at full rate, with time to ask for repair, from relays that are under 80% full.
Its feed has no sample of quotes, and may wait 40 ms for a symbol to ride with.

A gateway recruits relays, the nearest and strongest first, until they have twice what its region needs, and samples those down to 25 times what its own subscribers take. It keeps 14 at least.

- **0 subscribe:** subscriber, upstream; 0.5 s, a gateway 0.25 s, up to 1.25 s if steady; sooner if unanswered
- **1 cancel:** subscriber, upstream; once; a subscription lapses after 1.6 s anyway, or 2.35 s if steady
- **2 feed:** upstream, subscriber; in answer, and on any change
- **3 advert:** gateway, those near; 0.5 s; 2 s if steady, which is on a dozing link, or with no news for over 64 hearers. For over 128, prices under full load are no news
- **4 roster:** distributor, relay; on a change until answered, and 30 s. Of over 64 seats, a sixteenth may wait 2 s
- **5 seat delays:** relay, distributor; in answer, on a change, and 4 s
- **6 offer:** dozing: the roster has over 64 seats, or it is strained, or it has over eight duties and is under half full, and no symbol has come since the last offer; relay, distributor; 0.1 s; 0.3 s if dozing
- **7 key request:** subscriber, upstream; no more often than 0.4 s
- **8 guard:** ward, guardian; 0.5 s, and on a change
- **9 cover:** guardian, ward; in answer
- **10 refusal:** subscriber, upstream; for false symbols traced to a relay, four times a deadline at most
- **11 barred:** The last four that a member names share its one vote. A relay with two votes is given no work, [if it can be spared](../docs/security.md).; upstream, subscriber; any member, its links; in answer, unless the upstream has just been fooled itself. To all links once two upstreams have upheld the sender's own complaints: after 0.5 s again, then ever more slowly, down to 30 s
- **12 decline:** seat, relay; for symbols of a distributor from which it takes nothing; it holds for 30 s
- **13 seek:** gateway, up to 24 of its links and those that answered before; 0.5 s, while it is cut off from a source
- **14 ways:** any member, gateway; in answer, if it can bring any
- **15 subscribe by key:** An upstream that holds that run under another key ends the subscription.; subscriber, upstream; in place of every subscribe, once an upstream has sent it a false symbol
- **16 quiet:** viewer, any member; to three links, and at first to the source if it is linked, while an upstream sends nothing of some streams or keeps skipping frames: after 50 ms, then ever more slowly, down to twice a second
- **17 flowing:** On the word of two, or of the source if nothing comes, the viewer leaves that upstream, and moves no stream to it for 30 s, or 5 s once the next way has proved too slow. While some frames come, it keeps the old upstream until another delivers.; any member, viewer; in answer, if it has four later frames of any of them, or for zero, nearly all frames

## Media records

A frame is sealed, then cut into as few equal symbols as will do, in generations of at most 32. The **wide cut** allows 1,380 bytes, and the **narrow cut** 1,136.
A source with under 12 Mbit/s of upload, or whose rate is cut for want of upload, marks its pictures as narrow, inside the seal. What a host sends to its guests is always narrow.

- The **flags** of a symbol: *seeded* says that a seed stands for its coefficients; *asked*, that it answers a request, so its lateness says nothing about the path.
  An ask is *last* if there will be no time for another, and has no ranks if nothing of the frame has come.
- A symbol is taken only from an upstream or its standby, or **relayed** in the name of one. A mix is taken only from a guardian.
- The **stamp** is the sending time on the source's clock, in 512 µs units. It must be that of the signed time, and serves only to schedule by: the time that decides whether a frame is played is inside the seal.
- A **seed** below the generation's size names that symbol itself. The others name rows of a Cauchy matrix, so any distinct seeds are independent.
  A node that lacks full rank recodes with random weights, and spells the coefficients out.
- A **mix** is a weighted sum of every symbol of its frames, each behind a 4-byte label (layer, key flag, sealed size, stamp) and padded with zeros. The weights follow from the seed
  and the frame's place in the mix (`src/receive/mix.cpp`). Only frames of up to three symbols go in. A ward drops a mix whose hash does not fit its own seats, since one has changed hands.
- A typical symbol carries 12 bytes of header, or 16 if relayed, beside 22 of link sealing and 28 of IP and UDP.

### Flows

Only nodes that run with the lab's switch `--flows` send or take these. [The journal](flows.md) says why it is off.

| first byte | record | fields |
| --- | --- | --- |
| `0100 01 late 0` | bundle, from its gateway | the cameras' rate (2), count and up to 16 seats to pass it to (1 each), number (2), the times left to its first and last frame (in ms), length (2), body |
| `0100 01 late 1` | bundle, from a relay | the gateway's run (4), which of the 32 bundles before it the relay lacks (4), and the rest from the number on |
| `0x42` | combination | the gateway's run (4; zero from the gateway), the newest bundle's number (2), which of the 16 up to that it holds (2), seed (1), length (2), the weighted sum of their bodies |
| `0x43` | nack | the gateway's run (4; zero to the gateway), count and up to 16 numbers (2 each) |

A **body** has up to 1,400 bytes: two lengths (2 each), the end of a symbol record that the last bundle began, whole ones, and the start of another. A bundle is *late* if it was repaired on its way.
Bundle *n* has the weight of symbol *n* modulo 32, in a generation of 32 with that seed. Nothing from two senders is joined or solved together.

## Media keys

Everybody with the link can undo a frame's seal. So once a meeting has had a removal, a closing or a dismissal, each source also encrypts its frames' own bytes under a random **media key**.
Relays, repair and mixes need no such key. The cipher is the seal's, with the track (0 video, 1 speech, 2 thumbnail) as the high half of the frame's number. One key serves all tracks of a run.

- A source **draws** a key when those orders change, four times a second at most, and sends under it 0.5 s later. One that was not sending uses it at once. It draws again after 15 s, and then every minute.
- A node has **checked** a key when every listed order counts in its log, and its own earlier ones have that sum. They may differ by one order that it holds. It passes on only checked keys, and only to members whom its orders admit.
- It gives each new key to its subscribers, gateways first, within a fifth of its uplink. It repeats that every 60 to 150 ms for 1.5 s, and with every feed, until it has a receipt. So a newcomer's first feed brings the key.
- An **audience** is 0 for the main room, 255 for all rooms, or 5 bytes of a hash above a room's number, or above 254 for a language. A source that moves draws a key and uses it at once. In a working group it also draws when anybody comes or goes, and [only the stream's origin gives such a key out](audiences.md#how-keys-reach-a-room).
- A frame whose key is missing waits for it until its deadline. The viewer asks its upstream, the standby, the source and two other members, every 50 ms at first.

- **`0x49` receipt:** One that has subscribers lists the orders that it lacks. It is sent those at once, and the key again.
- **`0x4a` want:** send me this key, and any later
- **`0x4b` withheld:** to subscribers: I have this key, but after a round trip still lack its orders, so ask others
- **`0x4c` closed:** to subscribers: the latest key is a working group's
- **`0x4d` closed want:** passed up the stream to its origin
- **`0x4e` sealed keys:** for the node that asked

## Digests

A record that begins with `0x52` sums up a part of the meeting for the [chairs' overview](../docs/overview.md). It replaces its sender's last, and lasts 7.5 s. A leaf repeats it every 2 s, and others each second. News goes at once, and again after 0.4 s.
People are named by the first 4 bytes of their keys. Counts are varints, and each list has its length in front.

Members rank by being open, then by not chairing, then by three classes of strength, then by run. Each sends to a linked member of higher rank, a near one if there is any. One that has none dials the highest open member, and is a root meanwhile.

## Files

A [post](../docs/history.md) that brings a file ends with `f` and the id. A node deals only in files that a post names whose author is not hidden. The code is in `src/files`.

Each message is a body of its own, so it passes only between admitted members. It begins with `0x5d` and its type.

- **Finding.** A node asks its links in turn, up to 20 a second, and opens no new ones. If none has the file, it asks its gossip partners to find it, and takes it from them.
- **Fetching.** In each round of 100 ms it asks up to six sources for blocks, the rarest piece first. A source whose piece fails its hash is not used again for that download.
- **Upload.** Blocks leave only while nothing else waits, within the cap, at up to 65% of what the call leaves. The call is taken to need a quarter more than its mean. They count in no price.
- **Downlink.** A node asks for 55% of what its busiest 20 ms have shown the line to carry beyond the call. A round's blocks come within 50 ms, and so show more if there is more.
- **Queues.** Each end halves its rate when all its transfers meet over 10 ms of queue in two rounds running. But a file may always have 4 to 8% of a member's downlink.
- **Copies.** The sender's node, or a guest's host, asks its strongest links to keep the file until three say within 2 s that they have it. A node says that only of a file that it has written and synced, or read and checked, and not once it is leaving.

Guests use [the API's messages](../docs/api.md) on channel 4, one to a message, and check the id themselves. The host paces both ways by the same rule for queues: a packet at a time downwards, and upwards by how much it says is wanted.
It holds a guest's file in memory, and saves it when the post comes.

- **1 request:** It is answered with blocks and a *have*.
- **3 receipt:** A member between two who have no link passes it on.

## Site reports

A body whose first byte is `0x5e` goes to each member on the sender's [site](../docs/sites.md), every 50 ms, and is ignored from anybody else. Rates are varints in kbit/s, with zero for none.

## Probes

A body whose first byte is `0x5f` measures a line ([rates.md](../docs/rates.md)). Its second byte says how.

A node that has agreed to send *n* ignores other requests for *n* × 10 ms, so obliging costs it at most 1 Mbit/s.

- **0 padding:** says nothing
- **1 request:** asks for that many datagrams of padding, of up to that size, to test the asker's downlink. At most 24 are sent.
- **2 numbered:** one datagram of a probe of the sender's uplink
- **3 report:** answers the numbered datagrams that came since the last turn

## Guests

A [guest](../docs/guests.md) reaches its host by WebRTC, on the node's own port: UDP, or TCP with each packet led by its length (RFC 4571). A datagram is a guest's if it is a STUN request,
or a DTLS record from an address that has sent a good one. The page writes the node's session description itself, from the invitation alone.

Channels 0 and 1 carry these, each led by its number. Pings, pongs, inquiries, media and the words that need no grounds go on 1. The *connection* is the SHA-256 of the browser's own certificate.
The node begins channel 0 with a message of number 255, whose second byte is its version. The page begins with one that fills a packet, unless its line is thin, and the node answers with one as large. So a path that drops large packets fails before the greeting, and the page then dials that door by TCP alone.
A node also sends such messages on channel 1, of 2 and of 1,160 bytes, to [probe the downlink](../docs/promises.md) of a guest that it hosts or stands by for. It times SCTP's acknowledgements, and the page ignores them. That takes about 300 kB, once, or some megabytes for a far guest on a noisy line.

Channel 2 carries the requests of [the local API](../docs/api.md) that concern only the guest: its tracks, its watch, key frames and following the meeting. Members, the meeting, chat, shed cameras and the count of each voice's frames (as `frames_played`) come back unasked,
each as what differs from the last of its type: length (4), type (1), how many bytes to keep from the front (4) and from the back (4), and the bytes between.

- A page signs none before *Join*; until then it is told only the title, the door and, if that is open, a count and who records.
- The host publishes it [in a batch](../docs/history.md), and in a *hosting* entry only if everybody must know at once. Of a guest's passes at hosts that are present, the latest counts. A guest whose pass is beaten is sent on. The browser numbers its own stays, so no host can make it sign one that it cannot outdo. A host has 128 guests at most, and a guest can take no node's key or earned run.
- A host that has earned its run **owns** those with the same top 19 bits, and gives its guests those. Such a pass beats any other pass, and any node that only claims that run. Otherwise the first that was heard of keeps it.
- A guest's streams are named by its own run and signed with its own key. To routing, their source is the host.
- A guest takes no node that has not proved its key, or that the orders shut out. It waits up to 2 s for the link's doors, and asks one of them again every 20 s. Beyond 250 members it asks less often, down to every 2 minutes.
  When a node says that another is not admitted, the guest judges by a node's own rules, from the grounds that all have shown. It asks a node for its own before it takes it, and waits up to 3 s for them.
- A **price** is a fifth of the deadline times the square of the share of the room that is booked, and grows in a straight line beyond full. The host's own last mile and its time for a key frame are added, and 6 ms at an open host unless the guest can reach no other kind.
  Where tiles are about to be lost it rises by up to 45% of the deadline: for a newcomer from 80% of what guests can be sent, and for one who is seated from 88%. So it does at a machine that cannot keep up.
  A guest with a camera pays little for what others watch. It pays for the time that its key frames' copies take on the host's line. All pay for the host's stalls.
  Each guest that keeps the node as a standby books 0.3 of its seat, up to 30% of the room for all of them. A newcomer also pays for those who have just dialled, and for a shortage of the last 15 s.
- A **standby's price** is added only in comparing standbys. It is up to 80% of the deadline, by how full the node would be with all its standbys from that guest's host, and 30% of the others.
- A host's **room** follows its line or its loop, whichever would be full first, and shrinks by up to 40% while it drops frames. Short of room, it sends thumbnails in place of the large pictures that few of its guests watch.
  Then it takes tiles from those who came in the last 4 s, and then from all. Speech and the picture that most watch large go last.
- A host **refers** a guest to members that are about as far from itself as the guest is, one from each place. After one place for each 2 ms that the round trip is over 20, it names more only once a minute. Once 60% of its room is booked it refers guests to its neighbours, one at a time. While tiles are lost it refers as many as must go, and to strong members further away too.
- A host's routes and requests for repair leave time for its guests' last hop.
- The page plays a frame only if it passes its signature, comes after the last that was played, and is in time by its host's dating, with the doubt about both clocks taken off.

- **ICE-lite:** A connection moves to where its last authentic record came from.
- **DTLS 1.2:** When openings run short, a hello by UDP must return a cookie.
- **SCTP:** The node has no congestion window, and paces guests within its cap.
- **0 hello:** which is fixed once it has arrived. Its frames may be dated that far ahead, and the host holds them until then. A page of another version is led as far as the lobby, whose title tells it so. Nothing else is heeded before it. It may be repeated, for more doors. Unless anybody with a link may come in, a greeting names doors only once the guest has shown an admitted key, and is then sent again unasked. Before that, a node with no room names the three strongest that have no guests and the three hosts with most upload for each guest, unless the meeting is locked.
- **1 ping:** Ten a second to its host, and five to its standby.
- **4 publish:** It travels as symbols.
- **6 challenge:** Once, after the first hello.
- **7 inquire:** Twice a second about each that it has a line to. A node is asked about itself if it is the host, or is accused.
- **11 lane ping:** Ten a second.
- **12 own orders:** Before its first *arrive* at each host, which publishes those that it lacks.
- **2 answer:** The second may come at any time.
- **7 company:** With the first pong, and when it changes.
- **10 ground:** They are the entries that decide that key's standing, the orders that lead back to those that they replace, and all about dismissed chairs. A page takes a late badge only from an amendment. A connection is sent each once, and a removal again once it is countersigned.
- **11 draw key:** From 450 ms after that, the host passes on no frame under an earlier key.
- **12 source's key:** The page checks the signature.
- **15 own orders:** Whenever they change.
- **16 hold speech:** Meanwhile the guest sends [levels](../docs/protocol.md), by the local API's request, and numbers no frames of speech.
- **19 load wanted:** Every 5 ms while the host [probes the uplink](../docs/promises.md) of a guest with a camera.
- **21 new deadline:** After the first greeting and at each change, once a chair has ordered another than the invitation's.

### Web doors

A page dials its link's web doors once WebRTC has had no answer for 2 s, and adds 40 ms to their price. A node dials them in turn once no datagram has come from a public address for 2 s.
It then sends the key `tidemesh 1 probe` from the connection to that door by UDP, which sends it back. The node uses the **tunnel** after a second with no answer, and until there is one.

The door gives each tunnel a UDP port, with 4 Mbit/s outwards and 12 inwards, or 300 kbit/s until that node is admitted. The port sends an address nothing but greetings until that has answered with one, and lets in
only those that it has greeted. So the others take that node for one behind a cone NAT. A door has a tunnel for each 10 Mbit/s of its room for guests, from 2 to 32.

- **the rest, with a guest:** The page runs the node's own, in WebAssembly, and opens no lane.

### Hosts behind NATs

A guest sends its checks for a member behind a cone NAT to up to three open members as well, from the same socket. They do not answer, but tell that member where the checks came from. It sends one zero byte there, and the guest's next check gets in.
A guest whose first three such dials fail asks for open members only.

### Choosing a host

These rules are `src/roaming`, which the page runs as WebAssembly.

- A guest takes the node where the round trip plus the price is least. It keeps a **standby** at another IP address if there is one, and two while it sends. It tries up to five doors for one that is nearly as near as its host, and goes on, ever more slowly, while its standby's price is over 20 ms.
- A door of the guest's own link counts as 0.1 ms dearer for each member beyond 300, up to 40 ms. So in a large meeting the doors only hand newcomers on, but for those who can reach only open members.
- A host is **silent** once nothing has come for 25 ms less than the deadline (125 to 500 ms) and three pings are overdue. If the standby answers, the guest moves there, with a new run. A host that then proves to be alive triples that wait, up to 1 s.
- It also **restarts ICE** on every line that is overdue, once a second, in case its own address has changed. That keeps its seat and its run. After 1.7 s of silence it dials its open standbys anew, in case they have restarted.
- After a move it takes frames from the old host too, for 1.5 s.
- When its host refers it, it dials those doors, and moves to a node that costs 10 ms less: 25 ms if it sends, and 10 ms more for each such move that came within 10 s of the last. One that sends needs only 10 ms in its first 6 s, or to get within half the deadline, and does not move beyond that for a price alone.
- Unprompted, it looks further only if its host is over 60 ms away. It then moves to a cheaper node that has been as much nearer for 2 s, and waits twice as long after each such move.
- It leaves a host that does not hear it for 0.5 s. It leaves one that lacks company for a node that reaches half as many again, and tries twelve doors for one.

### The lane

At 2% loss a browser's congestion window is too small for a camera. So a guest with a camera opens a second connection to its host, and sends its symbols there while that has answered within 420 ms. Otherwise they go on channel 1.
On the lane the host acknowledges every fragment up to the newest, whether it came or not, so the window never closes. A window grows only while it is full, so the guest first sends as many packets of padding as the host has asked for, 80 at most.

The host controls congestion in the browser's place, by the camera's target. That begins at 400 kbit/s, and half a second after the lane opens it is the least of these:

| limit | how it is found |
| --- | --- |
| three quarters of the line, less headers, repair, speech and the thumbnail; at least 400 kbit/s | Each frame proves a capacity: its bytes after the first symbol, over its delay beyond the least. |
| four fifths of what got through | once frames have queued for a quarter of the deadline, or 15% are lost, for three deadlines |
| seven tenths of the target, for a minute; at least 400 kbit/s | once a queue of 15 ms has come twice within 5 s |
| what TCP would carry at the same loss, over 30 ms | RFC 5348's equation. Twice that while nothing has queued for 5 s. |

The guest adds repair symbols until 0.3% of frames would fail at the loss that its host reports: at most as much again, or twice as much for frames of one symbol. The host reports no loss while frames queue for 15 ms, and 1.75 times the loss until a camera first queues, or once none has for 250 kB.
A frame that is still short once a later one is coming is asked for once, and the guest sends one symbol more than it lacks.

A camera that has a thumbnail, and whose video nobody has taken for 3 s, is told to send only the thumbnail. Its video begins again with the key frame that its next viewers share.

A frame of 4 to 32 symbols gets a **head start**: the host passes each symbol on as it comes, and keeps back the last until the whole has passed its signature and agrees with them. Three such frames may be unfinished at once, and one that comes to nothing keeps its place for 5 s.

### Bundles

A host cuts each frame into [symbols](../docs/protocol.md) once, for all its guests. It packs a guest's records, of any streams, into numbered **bundles** of one datagram each. A record waits for others for a quarter of the time that it can spare, up to 6 ms.

- SCTP sends a lost bundle again until it expires. A bundle that has no time for that goes into a mix, which makes up for one loss among all that it holds.
- A mix leaves at the last moment that its most hurried part allows, and sooner after six bundles at 2% loss, or three at 4%. Mixes take at most a third more bytes, and none on a line that loses under 0.1% or has a standing queue.
- Symbols are the same from every host, so those of two hosts combine, and a frame that comes twice is checked once. Bundles and mixes belong to one line.

## Field lines

A greeted guest asks for a [field line](../docs/field-line.md) with the byte 0 on data channel 8, on each of its lines. Another 0 asks for the shared screen afresh. The node then keeps to 32 kbit/s, and sends it none of the meeting's frames. The byte 1 says that the page is dialling another node, and the bridge keeps to 25 kbit/s for 6 s. While news is waiting, it does so for half of the time at most.

Two things keep a browser's SCTP from reacting to loss. Before each packet of speech the bridge gives up the earlier ones with a FORWARD TSN, unless something reliable is outstanding. And it acknowledges a gap that the numbers on channel 9 show to have held only speech.
