# Ways past the door that are still open

**Found by** a review of the known issues, by reading. None of these is mended.

| how it shows | what was tried, or why nothing can tell | test |
| --- | --- | --- |
| A removal is lost at its chair's dismissal, if the organiser knew nobody who holds it. | **Tried:** a void removal that nothing has answered sends its subject to the waiting room. Four tests then failed, such as `Dismissing.ADismissedChairCanAddNoRemoval...`. A dismissed chair could put anybody out of a running call, with an unchanged node and an old folder. That is worse. | `known.unknown-witness` |
| A node that meets only others as ignorant serves somebody who was removed. | It receives the same bytes as if no order had been given. It could only refuse every call that has no chair at a node. | `known.only-the-ignorant` |
| An issuer and a chair with equally slow clocks, who both missed a lock, pass a stranger. | The badge has the same bytes as one from before the lock. To doubt all late badges of ended runs was [tried](badges.md#an-issuer-whose-clock-was-slow), and put out people who had been in. Not tried again. | `known.equally-slow-clocks` |
| With no chair in hearing, a wrong date honours an expired certificate or ends a good one. | [The date cannot be known](bug-certificates-by-wrong-date.md). To wait for a chair's date would shut out every holder in a call that is chaired from a browser, its hosts too. Not built. | `known.slow-clock-and-liar`, `known.outvoted-date` |
| A guest whose host missed an order draws no new media key. Somebody whose certificate ends keeps the keys for a minute. A removed member can pose as a guest's host. | Nothing was tried. The first needs the order to arrive, and the last a secret that can change. | none |

## Not traced

Drawn seeds 155, 1160 and 3711 had each failed once. They hold now, but the nodes have changed, so they may no longer play the same stories. They were not replayed at their own commits.

## The drawn closings

`DrawnClosings` fails on all of its first 12 seeds at 561f9996. As the mends came, 9 of 40 seeds failed, then 1 of 80, then 8 of 241, and then 1 of the 1,000 from 42000001. Each had a cause in the nodes, and is mended. No further thousand was played after the last mend.
