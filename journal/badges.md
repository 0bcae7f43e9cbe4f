# Badges: who was in when the door closed

## The problem

A lock must keep in all who were in, though its chair was cut off from them, and keep out all who came later. That was decided from dated sightings, and mended afterwards by the chair's own node. So it failed with a fast clock, with a chair that had left, with a member who had crashed, and with a ghost in the list. Seven known issues came from it.

## The design

A badge is the word of a node that has shaken hands with a key. It names the closings that were in force, so one that was given under a closing is worth nothing against it, with no date. A roll is drawn from badges, never from the list of members, which ends the ghosts.

For a badge from beyond a cut, only time can tell. The closing travels with its age, added up on monotonic clocks, and an issuer that has run without a break withdraws its younger badges.

## Doubt lets nobody in

The model let a late badge count unless something spoke against it. So a stranger stayed in if its issuer had restarted, and any member could bring in strangers for ever by signing "old" badges. Two rules narrow that:

| rule | what it ends | what it costs |
| --- | --- | --- |
| A date can veto a badge, and never save one | the stranger whose issuer has restarted | A member on a fast clock waits, and is told why. |
| An issuer is heard out: at the closing if it was linked to the chair with the same badges, or else after three minutes in a chair's list | badges that are made up later | One more order, the amendment. Before it, a lying member can still bring somebody in; the chairs see whose word that was. |

Somebody in doubt waits even at a locked door, where a chair can see them. A first version kept the doubt when an earlier closing had certainly shut that key out, and so showed strangers in the waiting room of a locked meeting.

## Who signs

| who signs a member's badge | result |
| --- | --- |
| every link | some 24 badges for each member. Not built. |
| each link waits a random time, and signs if it has seen fewer than two | Fine on fast lines. Where news is slow nobody has seen any, so all sign: 60 nodes at the least pace fetched about 700 kB each, and compared for over three minutes. |
| **the member asks two links** | Two for each member, whatever the pace. The other links keep a note, and sign it only if a closing would put that member out. |

Each entry takes about 1 kB of every node's memory, so one for each badge made a visit cost 3,565 bytes. An issuer now adds to its last entry until that has six, which gave about 2,320.

## What the seeded tests found

- A member held its own goodbye, which nobody else had. It was out by its own log and in by all others', for good. Now whichever of two linked members is out shows its grounds.
- A node that had just started served such a leaver until the badges came, since catching up waits only for orders. So a chair repeats each such goodbye in an amendment. With no chair there, that moment remains.
- A closing was repeated to every link ahead of its roll. On the thinnest line no page had left after 2 s.
- An outsider was sent the orders that shut it out, but not the removal or dismissal that had voided its badge. Two members then took themselves to be in, and met only each other.

## A page that dies with its chair

The first rule was that a missing page admits nobody new, while a node went on serving those whom it served. That made the answer depend on what each node had been doing, for good: drawn seeds 15 and 1149, and model seed 10,659.

| option | result |
| --- | --- |
| All on that page wait | On paper: one answer, but a crash empties the meeting, and may leave no chair to admit anybody. |
| Another chair's node closes the door again | On paper: it needs a chair, and can cross an opening and undo it. |
| A missing page is an empty one, so badges decide | One answer, and less code. But three `LostOrders` tests failed: a node that could get no long letter served a leaver by an old badge, since it lacked the goodbye too. |
| **The same, unless somebody has claimed orders that never came** | Those pass. Chairs now hear issuers out even if the roll is not whole. |

## Goodbyes that never came

A guest got past a lock by reloading a first tab after leaving in a second. Its goodbye ended only that tab's own stay, and was sent once, to a host that took it only from a guest who had arrived. So a *Leave* with no host, or a closed tab, ended nothing either.
A goodbye now takes a new number from the browser's store, is kept there, and goes ahead of each arrival. One who clears that store loses the key with it.

## An issuer whose clock was slow

One that had missed a lock, and had restarted since, let a stranger in by its slow date. Once it learns how slow it is, it now withdraws the badges that this error would move past the closing, as a doubt. To date them afresh was rejected on paper: if the clock has only just gone wrong, last month's badges would become today's, and pass the next lock.

That left the issuer whose clock is put right as it restarts, and the one who never comes back. Two minutes slow and a minute after the lock, it signs the very bytes that it would with a right clock a minute before. So whoever keeps the one out must make the other wait.

| option | result |
| --- | --- |
| An issuer doubts all late badges of its earlier runs | It ends the first case only. `UnseenMembers.AlsoIfItHadOnlyOneWitness` and `TwoChairs.AndItsLinkAlsoAfterARestart` failed: people who had been in had to wait. |
| **A badge says whether a second clock had agreed during that run. If none had, it counts only once that run has timed the closing.** | Both cases end, and those tests pass: their issuers had been in the call before the cut. |

A stranger then needed two members whose clocks were equally slow, or keys of its own that lied about the date to one who was slow. To ask for three clocks only moves that. What matters is whether a badge's date can be compared with a closing's, and chairs date those. **So the second clock must now be a chair's.**
Most members of a large call have no link to a chair, and each would have to sign a withdrawal at every closing. So a member whom a chair has served can pass that agreement on, in a spare bit of its summary. `SlowIssuer.*` plays both cases.

The price is that somebody waits whom a member served that had heard of no chair since it started, if that run ends before it hears of the closing.
A chair who has missed the lock too, and whose clock is as slow, still bears the date out. Only to doubt every late badge of an ended run would stop that, which is the first option above. Such a chair could admit the stranger anyway. [A narrower rule](bug-equally-slow-clocks.md) has since stopped it.

## Not done

A newcomer still fetches every roll and certificate before it plays, and a roll is drawn up on the thread that carries media. To play sooner it would take all whose page or certificate has yet to come for outsiders, sources among them. So each link would have to show its own credential first. That was not tried.
