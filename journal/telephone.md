# The telephone

**The problem.** Somebody with only a telephone had no way in. Each caller was to be a person whom a chair admits, mutes and removes, and fifty were to take under half a core.

## What a caller is

Only the last of these was built. The others were ruled out by reading.

| option | against it |
| --- | --- |
| All callers mixed into the bridge's own microphone | No name, door, mute or hand for each. |
| A node for each caller | Each would keep its own links and log, and fetch the same speech. |
| The bridge speaks the guests' protocol, over WebRTC | It would check every frame once for each caller, and every other bridge would have to write the signing again. |
| **The node plays the guest, for a client of the local API** | The node holds the caller's key. But its machine has their voice anyway. |

`LocalGuest` does what the guests' page does, by calling `Guests` directly. So no other node, no page and no rule of admission knows of telephones. It is sent no media and books no upload.
The bridge gets all speech once, by an ordinary watch, **that of its own callers too.** So a caller hears another only if the node would play them, and the bridge has no rule of its own for mutes.

## The PIN

A PIN that the bridge draws would have to be stored, carried to the chairs, and replaced with the link. One that is a hash of the link needs none of that: every page works it out. It is taken from the link's secret key and not from the public half, which those with an old link can see.
The price is that the bridge's node must be given a new link like anybody. Nor does anything tell a page whether there is a bridge, or its number.

A limit for each number is useless, as numbers can be forged. Delaying only wrong answers is too, as a guesser hangs up when the answer is not prompt. Refusing everybody after so many would let one stranger close the line.
So all guesses stand in one queue, and each wrong one beyond twenty holds it up for a second. In virtual time, an honest caller behind sixty guessers is in within 40 s.

## The library

libre has SIP, SDP, RTP and SRTP, where Sofia-SIP has no RTP. Trying it with Kamailio, baresip and SIPp put right three wrong guesses:

- **Debian's libre 1.1 takes any certificate,** though it has a function that checks one. A test with no trusted authority registered. The check is now set on OpenSSL's context.
- An offer need not name G.711, and libre then leaves the name empty. Every call from SIPp was refused.
- Sound does not always come from the address in the SDP: a telephone on a machine with two was not heard. Under SRTP the address is no longer checked.

Its source showed two more: it waits up to half an hour after a failed registration, and takes two like digits for one if an end mark is lost.

espeak-ng speaks the prompts at each start, so there are no recordings to keep, and a language is twenty sentences. No person has listened to them.

## Measured

`bench/phone/crowd.py`, with 50 callers. [The manual](../docs/telephone.md#what-it-costs) has the figures: 0.12 to 0.17 of a core for the bridge and its node together, and 0.20 beside three browser tests on the same cores.
A silent caller is not encoded, nor is one whom the node holds back among many microphones, and silent listeners share an encoder. These were not measured apart. Sixteen who all talk are the most that are all sent, and cost 0.11 and 0.09, with no frame missed. Of 70 callers, 64 came in.

When all fifty talk equally loudly, another member missed 652 to 824 frames in 20 s, of about 7,000, and 1,168 in that busier run. Those were 286 gaps, mostly of two to five frames, which fits [the known cost](many-microphones.md) of a voice that is newly among the loudest.
Letting levels fade at 5 dB a second instead of 25 was to calm that. It missed 844, and was dropped.
The bench first counted frames in the node's status, and reported none missed: a stream leaves that list, with its counts, when it is no longer fetched.

Tried once each over UDP, TCP and TLS, with the bridge under ASan and UBSan:

| | |
| --- | --- |
| Opus and A-law callers, one with packets of 30 ms | Each heard the other, and nothing of themselves. Hold and resume worked. |
| the provider was down for 60 s | The sound went on. The bridge had registered 3 to 4 s after it was back. |
| a caller then hung up | By UDP they were gone at once. By TCP and TLS the goodbye was lost with the old connection, and they were gone after 41 s. |
| no offer in the INVITE, and keys by INFO (UDP only) | The caller came in. |

## Later

libre 1.1 sends no server name, and gives no access to its connections. OpenSSL's callback for the start of a handshake does, and Kamailio now reports the name.

A caller votes with `*7` and a digit. The voice does not read the question: it would have to guess its language, and speaking it would hold up every call. It confirms a number only once the node has counted it.
At first a key always stood for a place, so among "2 vans" and "3 vans" the 2 counted for the second. Such a question now takes no keys.

## Details that the manual leaves out

Sound is G.711 or Opus, on UDP ports 16384 to 32766. Keys may come as RTP events, SIP INFO or tones, or in several of these ways at once. Callers are not played the tones of others' keys, so a line's echo presses none. SRTP keys with an MKI are not taken. Behind a NAT, the provider must answer to the address that packets come from.

| if | then |
| --- | --- |
| the node stops or hangs | Callers are told. They hold for up to three minutes, and come back as the same people, even through a locked door. A chair's mute of that time holds. |
| the node's user presses *Leave* | Callers stay in, even if the door is then closed. That keeps only the user out of the call, across restarts too. The node gives them none of the record, and `chat --saved` and `transcript` stop at the time when they left. Its folder still holds the rest, as any relay's does: remove the node if you distrust its owner. They wait at the door like anybody, but to *remove* them removes the node, and so its callers. The bridge itself is not listed as a person. |
| the node is cut off | Callers are told, and hear only each other until it is back. |
| a caller's line loses four packets or more in a row | Recorders report that speech as missed. |
| a caller's line stops for 0.5 s in mid-word, or for 2 s though it has always sent its pauses | The same. |
| a caller's line sends nothing while their microphone is on | Recorders take that time for unknown until its next packet. So mute before a recording ends, if the provider leaves pauses out. |
| the node or the bridge ends while a caller's microphone is on | Recorders exit 3. To avoid that, stop the bridge with Ctrl-C before its node. |
| the bridge is held up | Callers are told afterwards, and recorders report their speech as missed. One whose keys may have been lost is muted. One who has hung up was `last heard` when the hold-up began. |
| a telephone dies with no goodbye | Its call ends within 90 s, and its visit when it was `last heard`. |
| the provider or a router restarts | Calls go on if their sound does. The bridge registers again within about 30 s, or half of any longer term that the provider insists on. |
| the account or password is wrong | The command says so, and ends. |
| the bridge stops, or its machine's address changes | Its calls end. Start it again. |
