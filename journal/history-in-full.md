# Chat and attendance: every rule

[The manual](../docs/history.md) has the formats and limits. These are the rules behind it, with their corner cases. [history-that-only-grows](history-that-only-grows.md) gives the reasons.

## Dates

When a node's date moves by over 5 s, it dates again by its stopwatch all that it has dated in the last six hours of this run: its visits, its guests' seats, its messages, captions and orders.
A step forward of its own clock looks like a machine that was frozen, so that reaches back past one only if a guest shows that the node was awake, by being heard after it or by the date in its pass, or if the run has had no company yet. `attendance` warns of the second.

## Names

A visit, message or ballot bears the name of its time. It is vouched for if a certificate was in force then, or for a visit, was given before its end. No later order changes that, and nor does the certificate's running out. One that runs out during a visit vouches until its holder leaves, for 12 hours at most.
An admission, a removal or the naming of a captioner comes after every record that its chair held, whatever any clock says: its basis lists up to eight spans with the dates of those that are not clearly earlier. Dates decide for the rest.

## The chat

A message's **rank** is its date, or one more than the rank of any message that it names, if that is greater. The chat is sorted by rank, date and id.
Each node works ranks out for itself, so a message can move when one that it names comes later. Its author therefore names the last message, and the latest others that could still move.

A number that is left out of a run shows that a message is missing. A guest's page begins a new run after a refusal, and its host refuses what followed the refused one.

A message, a ballot or a caption is **saved** by [the keepers](../docs/keepers.md), whose block also says how many have it. The answer to a ballot or a caption waits for that, for 10 s at most.
An order takes effect at once. Its node asks three other members for receipts, each of whom has it on its disk, and its answer waits for those, for 50 s at most. A node that has begun to leave gives no receipt.
If something is then pending, or fewer than three others have it, the command, the page or the telephone says so.
`remove --hide` takes a member's messages out of sight, with those of the keys that only it let in. They stay on the disks.

## The attendance

A visit is the union of the intervals in which somebody heard its run.

- A node writes *attended* at *Join*, at *Leave*, and when its name or the members' date changes. It ends the visit itself if it has slept for 5 minutes, or is shut out for 5 s. If it only waited at the door and is let back in within 5 minutes, that visit goes on. After a removal it begins another.
- A goodbye with no *until* withdraws a visit, which then has no row: [its person had not come](../docs/page.md).
- It notes in its own log every 10 s that it is in, with the 16 runs after its own that it has just heard. Its next run publishes the last note as *last heard*. By the notes of the last 3 minutes it corrects any of those who tell of an older one.
- When the mesh gives a run up, the member whose key follows writes *last heard*, if that run answered it in the 30 s before it was missed. Failing that the next does, 10 s later, and so on; sooner, where few members are linked. For two minutes after it was asleep or alone, a node speaks only of those whom it has been linked to since.
- To be listed is no sign of life. A member that had no answer waits 30 s longer, and speaks only if nobody has. Its word is *hearsay*, and needs it to have listed that run for 30 s before it was missed. Neither holds if the visit was not 30 s old.
- A goodbye makes the end exact. Otherwise it is the latest of those words, and is marked by the best witness within 5 s of it: `last heard` for a link, `roughly` for hearsay, `or later` for a note. A run that is back says that it has outlasted them.
- A visit is marked as not admitted if it lasts over 7 s past its person's removal, or if a node says *unadmitted* of it. A node finds those among its own badges once it has the closing that it had missed, and a chair among those of a node that has gone. If a chair then admits that person or opens the door, the rest of the visit has a row of its own, with no mark.
- A member who finds nobody, and does not chair, attends only once it writes, votes or has a guest.
- To be alone is not to be away. But if a node was alone when its visit ended, or for over 5 minutes, and others saw it go, the visit ended then.

## Guests

A host gives each admitted guest a **seat**, and tells of seats in batches, at most one in 0.2 ms for each person in the meeting. That is all that others hear of a guest who only watches:
it gives the list of people, the head count and the attendance. A host says in its announcement that it has guests, so a newcomer knows whose batches to wait for.

Every seat is told of. After 500 batches in quick succession a host lets them fill for 2 s. After 15,000 seats it gives one more each 2 s, and has no room for other guests.

A guest gets a *hosting* entry, and is then on every node's mesh, once it sends, signals, waits at the door or finds no room; or if another pass names its key or its run.

Seats of one key are one visit if the next is taken within a minute, and the guest did not press *Leave*. But after a seat that its host has called *unadmitted*, the first that is not begins another visit. A seat that its host never gave up lasts as long as the host was heard. A host's sleep of over 5 minutes ends its seats.

With 100 nodes and 4,900 guests who come at 50 a second, each member sends 796 bytes for each guest, badges included, and lists them all 3.1 s after the last has come
(in virtual time: `test_meeting --gtest_filter='ACrowd.*' --gtest_also_run_disabled_tests`).

## Spreading

A message is pushed to the gossip partners. Any other entry goes from its author to three partners, and from there by *have* and *want*, so it crosses each line once.

A **walk** asks one member for ever smaller parts, the newest first, and fetches what it lacks. The snapshot is the number of entries that the member had at its first answer, so a walk ends however busy the meeting is.
A node walks a link every 3 s, or every second if they are known to differ. Those who fetch the same backlog tell each other what they get.

After a start or an absence it walks four links at once. It has **caught up** once it has all of one that had, or all of its links'.

A display that stays open says whether more is known to be on its way. That is no [verdict](../docs/keepers.md#answers). A section is **complete** once the node has caught up, holds what all but the last two of its blocks list, and is walking nobody who was further ahead than that. It costs no traffic.
What was named and has not come in 30 s is reported as missing, with who named it.

A gap in the numbers of a host's batches keeps the attendance incomplete for 5 s. From then on it is reported as missing, and answers are partial, until it fills or that host is removed.

**Leaving.** After its goodbye a node asks three links to take over, and three more each second until six are fetching. It goes once two have it all, half a second after one has, or when all are leaving too.
It stays while anybody's count of fetched entries has risen in the last 15 s, for up to 10 minutes. For silent members it waits 3 s, 15 s if it has a backlog, or 0.6 s if one of them has been seen to hold all that it holds.
A keeper also waits, for up to 0.7 s, until a block says that it is away.
Leaving fails if no member who stays is known to hold it all, and one is here who stays, or was still fetching a backlog, or a majority of the keepers may be going on out of reach. If members have only fallen silent, it fails if nobody at all has been seen to hold it. The ends of nodes' visits are left out of that: without them a visit is only marked `last heard`.

## Losses

A **loss** is a damaged or unreadable log or history, or a history that is shorter than it was. A record that a crash has torn is none. A node notes a loss in its log, and until it ends its answers are partial.
It ends when the node holds all that the keepers have saved. What a running node's disk loses, it fetches again by id.

A folder knows that it is a copy by the times at which its `meeting-ID.mark` was made and written, by a `.stamp` that is not the one that `.stamped` names, or after a crash by a history that has been put back with its old time. A snapshot of a whole disk shows none of these.
