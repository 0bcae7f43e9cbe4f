# Ways past the door that are still open

**Found by** a review of the known issues, by reading. None of these is mended.

| how it shows | what was tried, or why nothing can tell | test |
| --- | --- | --- |
| A removal is lost at its chair's dismissal, if the organiser knew nobody who holds it. | **Tried:** a void removal that nothing has answered sends its subject to the waiting room. Four tests then failed, such as `Dismissing.ADismissedChairCanAddNoRemoval...`. A dismissed chair could put anybody out of a running call, with an unchanged node and an old folder. That is worse. | `known.unknown-witness` |
| Where such a removal had counted, its subject is let back in after 2 s if no witness is within reach. | **Tried:** no timer, so that it stays out until a witness signs or a chair admits it. `Dismissing.ADismissedChairCanAddNoRemoval...` then failed: a dismissed chair's late removal counts for a moment wherever it outruns the dismissal, and nobody will ever witness it. The two look the same there. **Tried too:** no timer only at a node that had obeyed it while it could witness. The same test failed. | `known.unknown-witness` |
| A node that meets only others as ignorant serves somebody who was removed. | **Tried:** a node serves nobody until a chair is there. 42 of 170 tests of doors and dates then failed, mostly since a call stops when its chair is cut off. And the hole stayed, for a chair can be as ignorant. **Why nothing else can do:** such a node gets the same bytes as if no order had been given. An order is confirmed on four disks, so to be sure of meeting one it would have to wait for all but three of the members that there have ever been. | `known.only-the-ignorant`, `known.ignorant-chair` |
| With no chair in hearing, a wrong date honours an expired certificate or ends a good one. | [The date cannot be known](bug-certificates-by-wrong-date.md). **Tried:** a holder waits until a chair's date has been heard. That stops the liar, but two honest holders with right clocks then shut each other out before a chair has come: `GoodCertificate.LetsItsHolderInBeforeAnyChairHasCome` failed. They get the same bytes as the slow node and the liar. The second case already errs on the closed side. | `known.slow-clock-and-liar`, `known.outvoted-date` |
| A guest whose host missed a removal sends under the old key, which that host passes to the removed guest. | A host that hears from anybody who has the order is sent it, with the next key at the latest. One that hears from nobody receives what it would if no order had been given. To stop whenever a key names an unknown order would let any member black out all guests, since a source can name what it likes. **Tried:** a host that is cut off serves no guest. The test still failed, since that host has links, as on any side of a cut with two nodes. Only a lease from the chairs is left, which is the wait for a chair above. | `known.host-missed-a-removal` |
| A removed member poses as a host to a guest who reaches no honest node that knows. | The guest gets the same bytes as on the day before the removal. A secret that changes would have to reach it through such a node too. To ask a second node does not help, since the removed member has the secret and can play any number. A key of the chairs for each day would shut all guests out on a day that no chair has yet begun. | `known.removed-host` |
| A changed peer makes frames late, by faking a probe or its clock. | Time on a link is known only by the word of its other end, and a liar can sign any. [Two peers' word](bug-lying-probe-peer.md) was built, and only raises the number of liars. `--prove-deadline` needs no probe. | `known.lying-probe-peers` |
| A changed host shows its guests false chat. | [A page with the whole log](guests-who-chair.md) could still be shown a part. It could check each message's signature, but a host can make a key and give it any name. A guest with one host has no other source. [How long an admission lasts](bug-drafted-admission.md) is now checked. [The proof](#proofs) is below. | `known.false-chat` |
| A changed former captioner dates a line back. | The bytes are those of an honest line that was written beyond a cut, and saved. To void both would lose confirmed lines. **Tried:** the order that ends a term names the dates of all lines that it holds, and any other is marked. That caught a line dated at random, but not one dated like a real line, so the test now does that. Only a name for every version of every line would do, and a chair who has yet to fetch them would then mark a whole honest day. | `known.backdated-caption` |
| A changed node withholds streams or races a guest's run. | [Twelve witnesses](bug-false-pause.md) were tried, and met the limits on 3 seeds of 5. | `known.false-pause` |
| A forger on the path spoils a guest's handshake. | [The browser's end](bug-forged-handshake.md) is not ours to mend. | `known.forged-handshake` |
| A changed node gives a false receipt, or fills disks through an open door. | A node that saves a message and deletes it a moment later sends the same bytes as one that keeps it. No challenge tells them apart before *Sent* is shown. Keys cost nothing while the door is open, so a bound on the sum of the quotas would let a flooder refuse honest newcomers' chat. Nothing was built. | `known.false-receipts` |

## Proofs

Each gives an honest story and a false one that bring the judge the same bytes at the same times. No rule can act on one and spare the other.

**A lying probe peer, or a lying upstream.** A viewer sees only round trips and what its peers write in them. Let the honest path take *a* out and *b* back, with a clock offset *c*. A peer with *a* - *d* out and *b* + *d* back, which adds *d* to every time that it writes, sends the same datagrams at the same moments. Its frames are *d* older than the viewer thinks.
More witnesses only need more liars, and keys are free. The one bound that holds in both stories is the whole round trip, which is `--prove-deadline`. That cannot be the default, since it [shuts out far viewers](../docs/promises.md#what-the-deadline-rests-on).

**False chat at a guest.** There are three forgeries.
- To keep a message back looks like its never having been written, or like a cut.
- To write under a new key with a member's name looks like a newcomer of that name. Only a chair's word on a name tells them apart.
- To write under a member's own key could be caught by its signature. But the guest's `chat` notice has neither that nor the fields that it covers, so this one needs a change of the wire. It was not built. `known.false-chat` asks for the signature.

**False receipts.** A holder that saves a message, answers any challenge about it and then loses its disk has been honest. A liar that answers from memory and then forgets sends the same. To count only vouched members would leave a meeting with an open door unable to send at all.
A flooder's thousand keys are likewise a thousand newcomers, and two keys that fill the room for files are two members with much to share. A bound on the sum turns the flood into a refusal of the honest, which is the same denial.

**Denial of service.** A gateway that keeps back one frame in twenty is a path that loses them. Two who report a short line are two who have one. Six who claim to be loud can just as well play loud noise. For a false pause the honest twin is a real pause, which only a third member can tell apart, so a round trip to one is always lost. [More witnesses](bug-false-pause.md) were tried.

**A spoilt handshake.** Until its last flight DTLS 1.2 has no keys, so a forged message and a true one differ in nothing that a browser can check. The browser gives up on the first that does not fit, and a page has no say in that. So no change at the node keeps that guest safe.
**Tried** for the node's own half: to keep a copy of the handshake before each message, and go back to it. OpenSSL 3.0's `SSL_dup` gives the same object once a handshake has begun, and a fresh one draws another key, which the browser's messages no longer fit.

**Slow clocks that the closing's chair never met.** A member and a deputy are both two minutes slow, and the chair who locks knows of their runs only through a third. They serve a stranger a minute after the lock, and stop. With right clocks, and a newcomer a minute before the lock, they would sign the same badge.
The chair's log can be the same too, and the third member can be as slow, so that neither of the two ever sees another date. `known.slow-clocks-pass-a-lock` plays the shorter story.
**Tried:** every late badge waits until its run has timed the closing. The stranger then stays out, but 14 tests of the meeting fail, such as `UnseenMembers.StayInThoughTheChairKnowsNoneOfThem` and `OnLaterRolls.AnyOtherStaysIn`. People with right clocks who were in are put out, which is far more common.
A deputy who has met another date could stop bearing dates out. That changes what a bit of the summary means, and only moves the hole by one link.

## What the calls serve

Simulated, once each. These are the shares of pairs that were served.

| seed | `daily-call` | `browser-call` | the same at 561f9996 |
| --- | --- | --- | --- |
| 48501 | 100% | 99.95% | 100% |
| 48502 | 100% | 99.10% | 99.92% |
| 48503 | 100% | 97.50% | 99.59% |

They were played at ddbb72c2. `daily-call` cannot have served more before, so 561f9996 was not played there. **`browser-call` serves fewer on each seed.** The pairs that are lost are those of a few guests' cameras, on mobile lines or in London and San Juan.
With the [witness that a guest needs for sending](bug-guest-behind-still-upload.md) taken for granted, seed 48503 served 99.50%. So nearly all of the loss is the price of that fix, which keeps frames from being played late. It stays.

## Not traced

Drawn seeds 155, 1160 and 3711 had each failed once. They have since been [traced at their own commits](leads.md#the-record).

## The drawn closings

`DrawnClosings` fails on all of its first 12 seeds at 561f9996. As the mends came, 9 of 40 seeds failed, then 1 of 80, then 8 of 241, and then 1 of the 1,000 from 42000001. Each had a cause in the nodes, and is mended. After the last mend, and with the one gate, the 1,000 from 48200001 all held.
