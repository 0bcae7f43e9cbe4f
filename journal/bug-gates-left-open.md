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
| A changed host shows its guests false chat. | [A page with the whole log](guests-who-chair.md) could still be shown a part. It could check each message's signature, but a host can make a key and give it any name. A guest with one host has no other source. [How long an admission lasts](bug-drafted-admission.md) is now checked. Nothing was built for the chat. | none |
| A changed former captioner dates a line back. | The bytes are those of an honest line that was written beyond a cut, and saved. To void both would lose confirmed lines. **Tried:** the order that ends a term names the dates of all lines that it holds, and any other is marked. That caught a line dated at random, but not one dated like a real line, so the test now does that. Only a name for every version of every line would do, and a chair who has yet to fetch them would then mark a whole honest day. | `known.backdated-caption` |
| A changed node withholds streams or races a guest's run. | [Twelve witnesses](bug-false-pause.md) were tried, and met the limits on 3 seeds of 5. | `known.false-pause` |
| A forger on the path spoils a guest's handshake. | [The browser's end](bug-forged-handshake.md) is not ours to mend. | `known.forged-handshake` |
| A changed node gives a false receipt, or fills disks through an open door. | A node that saves a message and deletes it a moment later sends the same bytes as one that keeps it. No challenge tells them apart before *Sent* is shown. Keys cost nothing while the door is open, so a bound on the sum of the quotas would let a flooder refuse honest newcomers' chat. Nothing was built. | `known.false-receipts` |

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

Drawn seeds 155, 1160 and 3711 had each failed once. They hold now, but the nodes have changed, so they may no longer play the same stories. They were not replayed at their own commits.

## The drawn closings

`DrawnClosings` fails on all of its first 12 seeds at 561f9996. As the mends came, 9 of 40 seeds failed, then 1 of 80, then 8 of 241, and then 1 of the 1,000 from 42000001. Each had a cause in the nodes, and is mended. After the last mend, and with the one gate, the 1,000 from 48200001 all held.
