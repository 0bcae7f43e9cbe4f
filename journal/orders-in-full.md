# Orders, and who is in: every rule

[The manual](../docs/orders.md) has what a chair or a programmer needs. These are the rules behind it, with their corner cases. [orders-by-name](orders-by-name.md) and [badges](badges.md) give the reasons.

## Orders

An order names the orders on its subject that it replaces: all that nothing had replaced, and the latest few. It is **live** until an order that counts replaces it, directly or through others. Replaced orders are kept.

Live orders that differ have **crossed**: neither chair knew of the other's. The chairs are told until one of them gives the order again.

| subject | of two that have crossed, this holds |
| --- | --- |
| the door | locked, then the waiting room, then open. A member must clear each that is closed. |
| a member's admission | the removal |
| a microphone, a camera | muted, barred |
| the link | A member must clear each. The later link's ticket clears both. |
| the title, the spotlight, the places, the captioner | the later |

*Later* goes by the members' date: the middle one of a chair's own and those of 14 members, if that differs by over 5 s. A chair that runs on corrects the date of its own order, by its stopwatch, once it learns that its clock was wrong.

An order about one microphone names those about everybody, and lifts only those. `unmute --all` comes with an order for each who is muted by name. `mute --all` never mutes a chair, and lists those that it spares.
A spotlight lifts the bars that it names, while it lasts. A page turns a device off for every stop that is new to it, replaced or not.

## Chairs

An order names its author's appointment. A **dismissal** ends every appointment that does not name it, and lists that chair's orders that stand. It also lists as **witnesses** all who have been in. Any other order of that term is **void**, and is shown to all chairs, unless:

- it is a removal, a witness who had obeyed it has countersigned it, and no second dismissal has come. A witness countersigns even one that is replaced. A chair who is no witness gives the removal itself. In the first 2 s after a start, a pause or a cut, a node witnesses only what it had before;
- or its author chairs again, it does not open, admit, unmute or unbar, the new appointment does not list it as void, and its author has not taken it back.

A dismissal ends the term with its first page. Each page then voids the orders that fall on it, and any but a removal that is stamped after all that stand. So none that stands can lapse meanwhile.
While a page is missing, a node takes no more orders that fall on it and let anybody in. And it keeps out somebody whose removal it had obeyed, since that page may name a witness.
If pages are still missing after 30 s, the organiser's node draws those up afresh from what it holds, under the same number.

Two holders of the organiser's key can cross too. A dismissal names the appointments that it answers. One that has crossed an appointment holds, and the chairs are told.
If each dismissal has been followed by an appointment, a node with that key signs one more that follows them all.

## Catching up

After a start, a pause or a cut, a node serves nobody, and signs no order, ballot, message or caption, until one of these holds:

- A chair, or two members, have caught up and have no order that it lacks. They are its **witnesses**.
- None of its links has an order that it lacks. One that says nothing, or has fewer, is waited for 30 s.
- It has found nobody for 2 s. It then serves only its own guests.

At a closed door, a member's word counts only once it has shown the goodbyes that crossed the closing.
A member who says that it has more holds the node up, also once it has gone. So does one with the same orders that is itself held up. No timer ends that, and meanwhile the node is nobody's witness. These do:

| | |
| --- | --- |
| the orders come | |
| witnesses | once the claim has brought nothing for 2 s, or 30 s if its maker chairs or is vouched for. Only a chair gainsays a chair. |
| its own user chairs | After 30 s it may remove that member, dismiss that chair with `--now`, or close the door with `--now`. `tidemesh chair` names whom it waits for. |
| a restart | A node does not save the claims of those who have gone. |

## Stays and badges

Each *Join* at a node, each start of a relay, and each arrival of a guest at a host is a **stay**. A node whose person is in the lobby has none, so no closing keeps it in. A relay's stay is not its user's, who has to clear the door at *Join*. Its owner numbers it above all its earlier ones, beginning from its date. A **goodbye** ends all its author's stays up to its number, and names the closings of the door under which it was in.
A guest's browser notes its goodbye to each meeting at *Leave* and when its tab closes, and gives it to each host before it arrives there. It also stores a spare one every second, for a page that ends with no last word.

A **badge** is a node's word that it has shaken hands with a key and served it: the stay, the time, and the orders on the door and the link that were in force. To be listed by the mesh earns none.
A member asks two of its links for one, and again each hour. A chair badges all its links, and a host its guests, in batches that fill for up to 25 s. Meanwhile a guest's [seat](../docs/history.md#guests) puts it on a roll. Every other link keeps a note, which it signs only if a closing would otherwise put that member out.
Badges give way to later ones, so each issuer also writes those who were new to the meeting in a **register**, which lasts.

A key is **rooted** if a chain of badges leads to it from a chair or a certificate, through nobody who is removed. Keys that only one member has let in divide that member's **credit**, which decides whose entries give way in a flood.

## Closings

A lock, a waiting room and a new link are **closings**. A closing takes about 200 bytes, and is obeyed at once. It **continues** the closings that were in force, and is followed by its **roll**.

| the roll of | has as in |
| --- | --- |
| a door | each rooted key's latest stay with a badge of the last 12 hours, unless a goodbye has ended it |
| a link | every rooted key, and all on the last link's roll but for those whom only a removed member let in |

Chairs and the holders of certificates are in, and the removed are out. A certificate that runs out during a stay keeps its holder in until it says goodbye, for 12 hours at most. A badge that it held or gave shows that stay. The list of people then has the name that it gave, and [the record](../docs/history.md#names) the vouched one.
A relay that comes after its certificate has run out waits, and so do its guests. One of them who chairs can admit it.

Anybody else must **clear** every live closing, and those that it continues. A link is cleared by its ticket, or by that of a link which has replaced it. Otherwise both of these must hold:

1. The roll has the key as in, or the key holds a late badge.
2. For a door, no goodbye that did not know of the closing has ended that stay.

A **late badge** is for somebody of whom the chair had not heard, as beyond a cut. All of these must hold:

- It was not given under the closing, and is for a stay that the roll does not have as over.
- Its issuer is not removed, and chairs, is vouched for, is on the roll, or holds a late badge too.
- Its issuer has not **withdrawn** it. A closing travels with its least age, added up on monotonic clocks, and an issuer that has run without a break withdraws its badges that are younger. One that finds its clock slow puts those of its earlier runs in doubt.
- It is not dated after the closing, or for a door over 12 hours before. An issuer that runs on corrects the date once it learns that its clock was wrong.
- Its date can be compared with the closing's. Either a chair's clock had agreed with it during that run, by the word of that chair or of members whom chairs have served, no chair that it heard had another, and the roll has the issuer's stay of that run; or that run has since heard of the closing and timed it; or the chair listed its holder.
- Its issuer has not been **heard out**. One that was linked to the chair and had the same badges was heard out at the closing, for all whom the chair did not list. Any other is, once a chair has listed it for three minutes.

The chair then signs an **amendment**: who has been heard out, whom each brought in, and who had said goodbye. Chairs see who is in by a late badge, and whose. To remove the issuer ends it.

An amendment that hears somebody out names those that say whom it brought in, and counts only with them. One whom the chair only listed has 1.5 s for its badge to come.

A guest's browser keeps the orders that decide whether it is in, heard and seen, and shows them to each host before it arrives. So a host that was cut off learns them from the guest.

### Pages that are missing

A missing page is not an empty one. While a key's page is missing, it passes that closing if the roll before had it as in, if it holds a late badge, or by a later roll. A continued closing that has not come puts out only those whom the later roll leaves off.

Failing those, a node goes on serving whom it served when the closing came, if a missing page is all that keeps them out. That takes a badge which was not given under the closing and is not withdrawn, whatever its date. The badge has 10 s to come.
This lasts until the page comes, or the closing's chair signs that it is lost: it does so once it has been back for 10 s, and nobody has it. If that member no longer chairs, any chair does.

### Rolls that are let go

A roll is let go once three whole rolls have followed it. So each roll takes over what those before it decided:

- the stays that were over, and who had been heard out;
- whether each key clears the closings that it continues. The latest roll with a word on that key counts. A chair who lacks a page that decides it has none;
- the late badges by which it does, as **provisos**. If one is withdrawn or its issuer is removed, that word is void, however many closings have followed.

### Doubt

Somebody who may have been in, and does not clear a closing, waits even at a locked door. They and the chairs are told why, and `tidemesh chair admit --in-doubt` lets in all of them.

| `doubt` | what happened |
| --- | --- |
| `dated_after` | Its badge is dated after the closing, or by one clock alone, or by a run that the chair never heard of, and no stopwatch has settled which came first. |
| `said_goodbye` | It left after the closing, by the dates, but had not heard of it. |
| `unvouched` | Only others who have to be admitted served it. |
| `heard_late` | Its badge came after its issuer had been heard out. |
| `was_restarting` | Its program or its tab was stopped under 5 minutes before the closing, and nobody had pressed *Leave*. |
| `roll_missing` | Its page of a roll has not come, or that of its badge's issuer. |

## Limits

| | at most |
| --- | --- |
| admissions in a meeting's life | 131,072. A removal needs none of that room. |
| other orders | 65,536 by each chair |
| void orders | 256 by each chair, those on votes and captioners first |
| keys on a roll | 12,000 at the door, 48,000 on a link. Those with the least credit are left to their badges. |
| rolls | those of the live closings, and back to the third that is whole |
| badges, goodbyes, registers | the latest 6,144, 6,144 and 8,192 entries, and as many again by authors with credit |

A newcomer fetches all orders, certificates and rolls before it plays. An order takes about 200 bytes, and a door's roll 26 for each key.

## Old logs

An order of 0.1.0 or 0.2.0 names nothing. The rules of 0.2.0, frozen, say which of those count, and the one with the latest stamp is live. A new order replaces all up to the highest stamp that it knew.
Old rolls stand. Old sightings, and the visits of 0.1.0, put somebody on a new link's roll, but not on a door's.
