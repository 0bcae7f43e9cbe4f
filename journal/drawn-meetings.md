# Meetings drawn from a seed

`tests/meeting/drawn_test.cpp` plays eight members in virtual time. It draws removals, admissions, mutes, titles, doors, links, appointments, dismissals and chat among kills, power cuts of all, leaves, pauses, cuts into up to three sides and lost datagrams.
Disks are full, slow, torn at any byte, compacted, emptied or put back from a backup. Clocks are from two hours to three months wrong. Some seeds have two copies of the organiser's key, or a dismissal of several pages.

`history.cpp` judges what the users did and were told, with none of the meeting's code:

- All who are admitted end with the same orders, chat and attendance, and the rest know that they are out.
- *Sent* and an order's confirmation come only when other disks have it. What is on the surviving disk of an admitted member is not lost. No order is in force that a confirmed one overruled, or that a dismissal left out.
- No node serves somebody whom it has shut out, or whom a member within its reach had shut out for 15 s, even if the node has only just started or woken.

CI plays seeds 1 to 24: 0.4 s each, and 2 s under the sanitizers. `TIDEMESH_DRAWN_SEEDS=FIRST,COUNT build/tests/test_meeting --gtest_filter='Seeds/*'` plays others, and a failure prints its story.

**What it found.** [Removals that were lost or renewed](bug-countersignature-not-saved.md), and [dismissals that were not told](bug-dismissal-not-told.md), each in under 1% of seeds. With those mended, seeds 1 to 1,000 passed, and so did 1,000 fresh ones from 7,000,001. So did 1,000 more from 8,000,001, after the later changes to leaving and catching up.

On seed 6101034 the judge was wrong. An organiser had a deputy's lock, as its chair had corrected it, and the judge took that for an order which the dismissal had not heard of. It now knows corrected doors, as it did links.

Seven later failures were each traced in the build that showed it:

| seed, commit | what happened | what the judge does now |
| --- | --- | --- |
| 9100096, ff78b28 | A deputy's order had lost to a wrong date, so its node signed it again. The organiser held that copy when it dismissed the deputy, and the order rightly stood. | It knows an order that is the same but for a later stamp. |
| 9300171, 26b2975 | A member came 80 ms before a dismissal, between two glances. The two had compared orders by then. | A chair was not cut off if, since the last glance, it has heard a member whom it admits and has a link to. |
| 9400200, a615295 | The visit was there, under a made-up run. But [its end was missing](bug-half-told-return.md), and that was a bug. | It knows a visit by its time of arrival, and follows the later visits of a run too. |
| 14000687, 26b2975 | A deputy admitted a removed member. Only another removed member held that deputy's dismissal, which got out in the same 80 ms. Two nodes obeyed the deputy for under 0.4 s. | For 1 s after such an admission, a member who has only since heard of the dismissal has not known for 15 s. |
| 14001642, 0ff1c90 | The organiser admitted a member, and a deputy removed it again 0.1 s later. No glance saw the others admit it. | The same holds if a removal has followed the admission. |
| 21000248, c3f8125 | A deputy who had been appointed again unawares signed its waiting room again, under its new term. The organiser held that copy when it dismissed the deputy once more, and the order rightly stood. | It knows a door or a link that is the same but for a later term. |
| 36100006 | A deputy removed a removed member again, and 20 ms later the organiser, who had not heard of that, admitted it. The organiser served it until the second removal came, under 0.1 s later. | As for 14001642, also if the removal has crossed the admission. |

Seeds 14,000,001 to 14,001,000 had five failures at 26b2975: the fourth above, and four like the third. At 0ff1c90 all 1,000 passed, and of the next 1,000 only the fifth above failed. The first 1,000 passed again on the code of 72e88c5.
The mended judge still catches faults that are put in. Of seeds 1 to 100, 14 fail if a node serves before it has caught up, 16 if a dismissal voids nothing but removals, and 7 if a chair who is cut off is not refused.

**With one fix taken out,** of seeds 1 to 100:

| taken out | seeds that fail |
| --- | --- |
| a receipt waits for the disk | 100 |
| stamps over a day ahead are not refused | 34 |
| a dismissal names the orders that stand | 26 |
| a node catches up before it serves | 15 |
| a dismissal voids the rest | 14 |
| witnesses countersign | 12 |
| an order is stamped after its rivals | 6 |
| loading goes on after a torn record | 4 |
| a node catches up after a pause or a cut | 1 |
| loading recalls overruled orders | 0; `OnlyWitness.*` fails |

**What it does not cover.** Nobody cheats or floods, and there are no guests. The disk and the daemon are models, and media counts as served when a serving node has a link. Certificates last a year, so that no wrong clock sees one expire.
What a node sends in the 0.2 s in which it hears of a removal is not held against it. Where a wrong clock may have dated one of two orders that were given in ignorance of each other, either may win.

## Eight thousand more

A seed takes 0.7 s of a core. Seed 36200022 had failed, and so did 8 of the 8,000 from 36300001 (2,000), 36310001 (3,000) and 36320001 (3,000), each run with the mends so far. In five the nodes were wrong:

| seed | what happened | the mend |
| --- | --- | --- |
| 36200022 | A deputy removed somebody as it was dismissed, and a second deputy admitted them. The witness did not countersign the removal, as it was replaced. It restarted, and the second deputy's dismissal then made the admission void. The removal was lost, though without the restart it would have held. | An obeyed removal is countersigned even while it is replaced. |
| 36301352 | Two nodes got a removal after the first page of its author's dismissal, so it counted there but they could not witness it. At the last page they served that member for 0.2 s, until a countersignature came. | A node waits its 2 s for a witness of any removal that has counted there. |
| 36310960 | The organiser was first in, and all who came were in by late badges that it lacked. It took no badge until it had caught up, and could not catch up with outsiders. | Once it has searched and is alone, it takes them. |
| 36320574 | A goodbye by a clock three months slow was left out of the amendment for its date. Its author's next goodbye took its place, and that node then took itself to be in. | An amendment goes through the roll, and reads no date. |
| 36321428 | A chair lacked a link's roll, which a member had claimed, and replaced the link with `--now`. Its own roll stood in, and so let badges count that had not. Those three belonged in, but it could not know that. | While a node lacks claimed orders, a later roll lets no badge count for a page that is still kept. |

In four the judge was. Each mend makes it see more, by the same rules:

| seed | what happened | what the judge does now |
| --- | --- | --- |
| 36310580, 36320388 | A clock was set a month ahead just after a start, which passes for a sleep. Both visits began at one date, and both rows were matched to the first. | Each row takes another visit, if there is one. |
| 36322706 | A row was matched to a date that another visit had since corrected. | Only a visit's last revision counts. |
| 36320860 | The door opened, and 80 ms later one who had waited was removed. No glance saw it in, so the removal passed for 15 s old. | It also looks whenever a node's orders have changed. |

With all of those, 36500284 failed in a run from 36500001. An appointment had followed a dismissal of which its node held only some pages, and the judge looked for the last. It now looks for any. That run was stopped after 613.

Then 999 of the 1,000 from 36600001 held. In 36600761 the nodes were wrong.

### A roll that stands in

A member passed the first link by a late badge, and so was put on the next two rolls. Then that badge ceased to count, and the member had to wait. A fourth link's roll rightly left it off, but a badge from the time when it was in took it past that link. The first roll was let go, the second stood in for it, and the member was in.
A roll says only that a key was in when it was drawn up, not on what terms. `OnLaterRolls` plays this with a removed issuer: locks had the fault too, and the member was let in by the fourth and fifth closings, put out by the sixth, and let in again by the seventh.

Now a roll that stands in has a key as in only if the live roll has too. The chair who lets a roll go draws up its own while it still holds that one, so its verdict is handed on. A key that is left off needs a late badge for the earlier closing, and having been listed at a later one does not help it.

| option, not built | why not |
| --- | --- |
| Keep every roll. | Links continue each other for ever, and each roll can have 48,000 rows. |
| Let the live roll alone stand in. | Its chair may have missed the earlier closing, and so have somebody as in whom that shut out. |
| Ask every roll in between. | One chair who had not heard of a member would put it out two closings later, though the next had it again. |

**Cost.** A member whom the fourth closing in a row leaves off, and who passes it by a late badge, may now have to be admitted.
**Left,** by reading and not played. A roll that is let go takes its late badges' terms with it. If the chair who lets it go has not heard that the issuer is removed, the holder is on the live roll and is in, as if the removal had come afterwards.

## Older state folders

Six real nodes of the program from before these changes held a meeting with chat, a removal, a certificate, a mute, two dismissals, a second appointment, a new link and a waiting room. Two were killed and the rest stopped.
Opened with the present program, the four that were compared had the same identities, orders and chat. The organiser had its key and every row of the attendance. After another `new-link`, the member who had been away still came in. That was one run.

## Sightings and acquaintances stay apart

Both list who was seen, but one kind would be unsafe for one of the two uses. An acquaintance only spares entries from a flood. So a chair gives it for any guest that any host claims, keeps it for as long as it can, and rations it.
A sighting lets a key past a lock. So it comes only from whoever saw that key, falls with its author's removal, has a date and is never rationed. Rolls by acquaintances would let a removed host's made-up guests in.
Sparing by sightings would let made-up guests push a chair's real ones out within the hour.
