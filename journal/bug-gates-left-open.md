# Ways past the door that are still open

**Found by** a review of the known issues, by reading. None of these is mended.

| how it shows | what was tried, or why nothing can tell | test |
| --- | --- | --- |
| A removal is lost at its chair's dismissal, if the organiser knew nobody who holds it. | **Tried:** a void removal that nothing has answered sends its subject to the waiting room. Four tests then failed, such as `Dismissing.ADismissedChairCanAddNoRemoval...`. A dismissed chair could put anybody out of a running call, with an unchanged node and an old folder. That is worse. | `known.unknown-witness` |
| Where such a removal had counted, its subject is let back in after 2 s if no witness is within reach. | **Tried:** no timer, so that it stays out until a witness signs or a chair admits it. `Dismissing.ADismissedChairCanAddNoRemoval...` then failed: a dismissed chair's late removal counts for a moment wherever it outruns the dismissal, and nobody will ever witness it. The two look the same there. | `known.unknown-witness` |
| A node that meets only others as ignorant serves somebody who was removed. | It receives the same bytes as if no order had been given. It could only refuse every call that has no chair at a node. | `known.only-the-ignorant` |
| An issuer and a chair with equally slow clocks, who both missed a lock, pass a stranger. | The badge has the same bytes as one from before the lock. To doubt all late badges of ended runs was [tried](badges.md#an-issuer-whose-clock-was-slow), and put out people who had been in. Not tried again. | `known.equally-slow-clocks` |
| With no chair in hearing, a wrong date honours an expired certificate or ends a good one. | [The date cannot be known](bug-certificates-by-wrong-date.md). To wait for a chair's date would shut out every holder in a call that is chaired from a browser, its hosts too. Not built. | `known.slow-clock-and-liar`, `known.outvoted-date` |
| A guest whose host missed a removal sends under the old key, which that host passes to the removed guest. | A host that hears from anybody who has the order is sent it, with the next key at the latest. One that hears from nobody receives what it would if no order had been given. To stop whenever a key names an unknown order would let any member black out all guests, since a source can name what it likes. | `known.host-missed-a-removal` |
| A removed member poses as a host to a guest who reaches no honest node that knows. | The guest gets the same bytes as on the day before the removal. A secret that changes would have to reach it through such a node too. | `known.removed-host` |
| A changed peer makes frames late, by faking a probe or its clock. | Time on a link is known only by the word of its other end, and a liar can sign any. [Two peers' word](bug-lying-probe-peer.md) was built, and only raises the number of liars. `--prove-deadline` needs no probe. | `known.lying-probe-peers` |
| A changed host shows its guests false chat, or drafts a longer admission than a guest chair asked for. | [A page with the whole log](guests-who-chair.md) could still be shown a part. It could check each message's signature, but a host can make a key and give it any name. It could check an admission's end only by its own clock, and a chair whose clock is slow could then admit nobody. Not built. | `known.drafted-admission` |
| A changed former captioner dates a line back. | The bytes are those of an honest line that was written beyond a cut, and saved. To void both would lose confirmed lines. To mark all that the next order did not know is left to try: that order would have to name the last line. | `known.backdated-caption` |
| A changed node withholds streams or races a guest's run. | [Twelve witnesses](bug-false-pause.md) were tried, and met the limits on 3 seeds of 5. | `known.false-pause` |
| A forger on the path spoils a guest's handshake. | [The browser's end](bug-forged-handshake.md) is not ours to mend. | `known.forged-handshake` |

## Not traced

Drawn seeds 155, 1160 and 3711 had each failed once. They hold now, but the nodes have changed, so they may no longer play the same stories. They were not replayed at their own commits.

## The drawn closings

`DrawnClosings` fails on all of its first 12 seeds at 561f9996. As the mends came, 9 of 40 seeds failed, then 1 of 80, then 8 of 241, and then 1 of the 1,000 from 42000001. Each had a cause in the nodes, and is mended. After the last mend, and with the one gate, the 1,000 from 48200001 all held.
