# Orders that name what they replace

## The problem

Of two orders on one subject, the later stamp won. A stamp is a date, so every wrong clock was a way to lose a removal, and each mend added a part: datings, tallies, lifted orders, a last stamp. What was left had no mend of that kind:

- An earlier order won with no warning once a wrong date had passed, or the clock had been put right.
- A deputy's `admit --all` undid a removal that it had never heard of.
- A page missed a stop if another had come after it.
- Enough admissions kept a removal out, since all orders shared one store.

## What was weighed

| option | why not, or why |
| --- | --- |
| Better dates | No evidence can rank two orders whose chairs heard neither each other nor a common third. |
| One chair who orders all | The meeting must go on beyond a cut, and without its organiser. |
| Version vectors | They grow with the chairs, and a chair with an old disk uses a counter twice. |
| **Each order names those that it replaces** | Knowledge is a fact that its signer can prove. It costs 8 bytes a name. Orders that name each other in neither direction have crossed, and that can be said. |

The first three were weighed on paper. The last was played in a model of some hundred lines before it was built.

**Of two that have crossed, the stricter holds.** A wrong "in" cannot be taken back, and a wrong "out" costs one command. The model had the losing chair's node give its order again by itself. That was not built: a node that signs on its own can reopen a door. Both chairs are told instead.

**An order names up to eight, not one.** With only its parent, a node that lacks one link of the chain sees two live orders and a false crossing.

**Replaced orders are kept.** That is what lets a page count stops, and a void order's predecessor come back. The store is divided, so that admissions cannot take a removal's room.

**Tallies went.** A node that catches up believes any claim to have more for 30 s, as before, and now says whose claim it gave up on. Nothing can do better: a chair's machine may die with the only copy.

A newcomer at overrun doors served a removed member for over 2 s, on one of 21 seeds. Two of its three links failed, and the third's answer of 4 s before was then all that it had, so all agreed. That now needs an answer of the last 1.5 s. On that seed it took 2.24 s to under 1; the rest were not played again.

## Chairs

A dismissal lists the orders that stand, as before, but an order now names its author's appointment, so no date decides which term it belongs to.
A deputy who is dismissed and appointed again while away gets back its orders that restrict. One that it has itself taken back stays void: seed 18 of the drawn meetings first showed that as a lost removal, and the judge had to learn it.
All countersigned copies of a removal have one id. A copy whose witness only another term's dismissal had named was kept, did not count, and kept out a copy that did: two logs with one hash disagreed. Such a witness is now stripped.

Two holders of the organiser's key each dismissed a chair and appointed it again (drawn seed 1244). Each appointment was ended by the other's dismissal, in silence. To let an answered dismissal end nothing would have brought void orders back, an opening of the door among them.
So that rule stays, and a holder's node signs the appointment that both meant. This one signature on its own is safe, since any dismissal that it has not seen still ends it.

## Old logs and old programs

An old order names nothing, so the old rules, frozen, rank those among themselves, and a new order carries the highest old stamp that it knew.

Old programs were kept out of a new folder by its sticky bit and by markers, which a `chmod` or a copy undid. Now the files move into `store`, where no old program looks. They are renamed one by one into `store.moving`, and that is renamed last, so a kill at any step leaves a folder that says how far it got. `OldFolder` cuts the move at every step, on folders that 0.1.0 and 0.2.0 really wrote.

## Guests' passes

A pass carried a stamp that its host chose, so a host with a fast clock could make a guest sign one that it could never beat. It was then told that it had the meeting open elsewhere. The browser now numbers its own stays, and only a Web Lock says that another tab has the meeting.

## How we know

`Model` plays seven people on the real code, with cuts, kills, old and empty disks, wrong clocks and a cheat, and compares the outcome with what truly happened. It prints how often each property applied, so that none holds for want of cases.
On seeds 30,000 to 30,999 all held (7540f86a).

`Drawn` judges what users see, among torn writes, sleeps and power cuts. Of seeds 3,000 to 3,999, 996 held:

| seed | cause |
| --- | --- |
| 3464 | A removed member's claim to have more orders kept badges from standing in for a lost roll, for good. Mended. |
| 3742 | A member's grounds were longer than the queue, so it never got the page that voided its certificate. Mended. |
| 3871 | By reading, the judge took a node's own entry for one that it had been served. The judge was changed. |
| 3711 | One node was not complete after 45 s. It passed after those changes, and was not traced. |

After that, 909 of the first 910 seeds from 5,000 held. In 5547 a second lock, by a chair who had just lost its disk, let in a member whom the first had kept out. That is [mended](#a-roll-that-is-let-go). With a flood, 19 of seeds 100 to 119 held; 114 showed a latecomer waiting a minute for a message that nobody had, which is mended.

Earlier, of `Model`'s seeds 10,000 to 10,999, 998 held. One showed grounds that were too few, which is mended. Seed 10,659 is the [missing page](badges.md#a-page-that-dies-with-its-chair).

## A roll that is let go

In seed 5547 a deputy's roll had a member's first stay as over. The organiser came back with an empty disk, and had that roll and an old badge for the stay, but not yet the goodbye. So its own rolls said nothing of the member.
Its second lock let the deputy's roll go. The next roll stood in for it, and the old badge passed as a late one.

A roll now takes over the stays that the rolls and amendments in effect have as over, for each key that it does not have as in. Such a row gains no credit, so it is among the first to be left off a full roll. To keep more rolls would only have put the fault off.
`Doors.SomebodyWhoHasLeftStaysOutThoughItsGoodbyeAndTheFirstRollAreGone` fails without the change, whatever the timing. Seeds 3464, 3742 and 5547 are now always played.

Who had been heard out was lost with a roll in the same way. In a trial, a badge came after its issuer had been heard out, the issuer crashed, and the chair locked again and again. The holder waited through two more locks, and was in after the third.
A row now says that its key was heard out earlier, which counts only where its roll stands in for another (`Doors.AnIssuerStaysHeardOutThoughTheFirstRollIsGone`). It does not say at which closing, so somebody whom that roll lacks may have to wait though its badge had come in time.

With the first change, all of 958 fresh seeds of `Drawn` held. With both, 361 of 362 more held, and all of 201 of `Model`. In 74019 a member takes itself to be in while the others keep it out. It does so without either change too, and is not traced.

## A badge whose date was put right

In seed 74019 two wrong clocks made a deputy date a badge five hours early, and so before another chair's lock. The deputy later signed that batch again with the right date, which put the holder out.
But the holder had been away. Badges name those who are inside, so nobody sent an outsider the new batch, and by its old copy it was still in. Its older disk had nothing to do with it.

An outsider shows the badges that it goes by. If one is an earlier date's copy of a batch, it is now sent the later one, unless it has been removed. To send every badge that bears on an outsider would have told it who has come since.
`UnseenMembers.OneWhoKeptTheBadgeWithItsWrongDateIsToldTheRightOne` fails without the change, and that seed is now always played.
