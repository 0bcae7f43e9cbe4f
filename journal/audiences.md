# Audiences

Working groups, interpreters and private words all ask one question: who may play this stream, or read this line? We call the answer an **audience**.
`src/audience` holds the one rule (`Placement`) and the one way to seal for a list of people (`Sealed`). Whatever sends, plays, mixes or shows asks there. [The manual](../docs/rooms.md) has the use.

Two things bound the design. Routes must stay as they are, since a room's people lie in twelve regions and its streams need gateways and relays who are not in it. And a call with no rooms must pay nothing.

## A frame's audience is in its key

[Media keys](media-keys.md) were there already: each source draws its own, signs it, and relays need none. A key now also names its audience. A label in each frame would have cost every call a byte a frame, and would only have been a request to look away.

A working group is *closed*: its keys go only to its people. The main room, a chair who speaks to all and an interpreter's channel are *open*. Anybody may join those unseen, so to keep their keys from anybody would protect nothing. They travel as before, and the label decides who plays them.

## How keys reach a room

| option | why not |
| --- | --- |
| a chair deals one key for each room | Nobody can move while the chair is away, and every chair could listen unseen. |
| the room agrees on a key | Two who enter at once make two keys. Settling that needs a leader or a group protocol such as MLS, which wants ordered delivery. |
| each sender wraps its key for each listener, in the log | About 1.4 MB of gossip to all 600 at each division, and again at each move. |
| holders pass it down the stream, as with open keys | Most gateways are not in the room. And a holder with old orders would give it to somebody who has left. |
| listeners dial the sender | Fifty handshakes at once on a home line, and two symmetric NATs never meet. |
| **listeners ask up the stream, and only its origin answers** | chosen |

The origin tells its subscribers only that there is a closed key. A node that serves somebody in that room asks for it, straight if it has a link and otherwise hop by hop, and the answer is sealed for that node alone. So the one who decides is the one whose words are at stake, by its own orders.

**Guests** draw and sign their own keys in the page, for the audience that the page shows. Their host is the origin of their streams, and fetches keys for them. It therefore holds the keys of its guests' rooms.
We could have sealed to the guest's own key. But a host must open speech to mix it for field lines and callers, and a guest that changes host would wait for every key again. The page says so in *Rooms*. **Callers** are guests whose bridge mixes once for each room.

## When somebody comes or goes

Each sender in the room draws a new key, and uses it half a second later, which is the time that the others have to fetch it. It draws at most twice a second. A key is given only to those who were in the room when it was drawn, and still are, so a visitor cannot open what it relayed a moment before.

## Why nobody is heard in a room that they have left

Orders arrive at different times, and across a cut not at all. So no rule at the listener can be enough. The sender's own belief chooses the key, and a move draws a new one at once, with no lead. Those who still think it is in the old room are refused that key by the sender itself.

- A choice to leave is on the sender's disk, and a node that restarts sends nothing until it has caught up.
- A choice that turns out not to be allowed leads to the main room, never back to the room that was left.
- The page is one step further from the orders than its node. It names the audience that it shows, and the node refuses frames and messages for any other.
- The reverse matters as much: a recall must not put a sentence that was meant for five before 600. So a move turns the microphone off.

A test on real nodes found four ways round this rule, all above the keys:

| leak | mend | not chosen |
| --- | --- | --- |
| An engine's queue held a room's speech over a recall. | The node gives an engine no closed audience's frames. | A label on each utterance: a client's frames have none, and its state may come before or after them. |
| The page offers a caption until it shows, so also after a recall. | It has no box in a room. | Dropping refused lines: one may first be offered after the recall. |
| A line waited in the pipe of `tidemesh caption`, or for a paused node, until after a recall. | Each line says when its command began. The node refuses it if its user has been in a room since. | The rule of `chat`, below: it would stop a typist who has stayed in the main room. Following the state: a paused command misses a short stay. |
| A client that had left was unlisted, and still played the room. | Closed frames need a user who has joined. | |
| `tidemesh chat` went to whichever room the node was in when it woke. | `--room` says what is meant. With none, the node refuses while there is doubt: rooms are open, or were recalled within 12 hours and the user has not written to everybody by name since. | The first state that the command sees, or a file with the last room: after a pause or a restart neither is what the user believes. We tried the first, and a paused node's message still went to everybody. Then no flag meant everybody, which leaked after a recall. Refusing for ever would stop the scripts of any meeting that once had rooms. |
| The page warned of a draft from another room, and sent it at the second Enter. | Only a button that names the new audience sends it. | Taking the draft out of the box: the rest of a sentence that is being typed would begin a new one, for everybody. |

## Who is where

A signal from each person would be 66 kB for each node at a division. The chair's lists, with 8 bytes for a name, are 5.4 kB. Only those who choose for themselves send an entry. The lists go when their rooms do, so a daily division does not grow the log.

For division by region we tried to do without names, but clusters of round trips have no names to show and differ from node to node. A node that is given `--place` now says so in one small entry.

## Voices

Each audience has [the places](many-microphones.md) that the meeting had: all of up to 16 microphones, and else the chairs and the six loudest. So an interpreter is never pushed out by the floor, nor a quiet room by a loud one. Levels still go to everybody.

## Lines

A room's chat has to be saved by keepers who may not read it.

| option | why not |
| --- | --- |
| keep it from others with [stubs](../docs/security.md#earlier-calls) | The keepers would read it. |
| one key for many messages, dealt in an entry | A message is lost if its deal is, and saved must then mean both. |
| **seal each message for those who are there** | chosen: 18 bytes a reader, and parts that each open by themselves |

The seal is ECIES from what links use already: X25519, BLAKE2b and AES-GCM. libsodium's sealed box would take 80 bytes a reader, and the page has no XSalsa20. The author's key is the associated data, so nobody can sign another's text as their own.

A private word is sealed in the same way, but is no part of the record. Sent straight, it would need a link that two NATs may not allow, and a search for a guest's host. So it is gossiped like a signal and kept by nobody. That costs every node a signature check for each word and each receipt.

## Figures

All are from the simulator. In `working-groups`, 600 people divide into 12 rooms and come back. The 3 s after each move are not scored.

| seed | pairs served | frames on time | played in another room after 2 s | worst pair |
| --- | --- | --- | --- | --- |
| 1 | 99.996% | 99.966% | 0 | 97.8%, **which breaks the promise of 98%** |
| 2 | 100% | 99.977% | 0 | 98.0% |

That pair shares no room, so it is judged on 502 frames, and its misses began before the division. We have not traced it. In rooms the meeting uses 7% of its upload, where together it uses 59%.
With 100 people, most of them guests, whose hosts crash while they are in four rooms, every pair was served.

The plain call pays nothing: `quick/daily-call` gave the same figures to the last digit before and after, in 37.8 and 37.7 s of a core.

We guessed that six pages of lists would spread as fast as one order does. They did not: a chair with a crowd of partners gave each the first page before any had the second, and 2.6% of frames were still missed in the fourth second. The lists now spread as a roll's pages do, within about a second.
While one of a pair has moved and the other has not, what is sent is for another audience. So the judge asks for no report of a miss in those 3 s.

## What is left

- A guest takes its host's word for who is in its room.
- Two chairs who open rooms at once: one opening wins, and the other's people are moved again.
- An interpreter cannot work inside a room, or for callers.
- No division has been played on more than three real nodes at once: `tidemesh-lab run` does not play `[rooms]`.

## Smaller rules

- An even division leaves chairs and interpreters in the main room, where latecomers arrive too. A guest has its host's region.
- Mutes, votes, hands and camera places are the whole meeting's.
- A room's frames go to no client before its user has joined, and never to a speech engine. The transcript marks the time that one spent in a room.
- Whoever is moved out loses a room about a second after each speaker has heard of that.
- The page turns the floor down to a fifth under an interpreter. Recordings get both at full level.
