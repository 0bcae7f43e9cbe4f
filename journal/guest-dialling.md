# A guest's dial that fails

## Limits sized from what we had seen

The node read 1,232 bytes of a datagram, since it sends no more, and dropped a check over 512. But a browser chooses its own sizes, and they grow.

| | before | now |
| --- | --- | --- |
| Chromium with its trial of DTLS inside STUN: checks of 850 to 1,020 bytes | never in | open after 125 ms |
| Firefox as it comes: a ClientHello of 1,408 bytes | three lost, open after 365 ms | one, 21 ms |

A datagram may now have 4,096 bytes, a check any length, and a packet by TCP all that its length can say. Members' datagrams are still held to 1,232.

## A failed dial was only repeated

On a path that drops UDP over 1,200 bytes the browser's checks pass, so it chooses UDP over TCP, and the handshake then never ends. The page dialled the same way for good, and said "Nobody answers".

- **Smaller packets at the node,** 1,200 as RFC 8831 asks, mend only one direction. The browser's own handshake and frames are larger, and a page has no say in that.
- **Dialling both ways at once** doubles every host's handshakes, and the connections that Chromium counts against a page, for a rare fault.
- **Trying another way next** was chosen. A door that answered checks and never greeted is next dialled by TCP alone. One that answered nothing gets its address under NAT64's well-known prefix too.

TCP is not kept once it has worked, since a handshake can also fail by chance, and TCP suits a call worse. So on such a path each new host costs 5 s more. At an MTU of 1,200 Firefox was in after 5.7 s, and Chromium played 30 of 30 frames a second.

**The sibling** is worse than the fault: a path that fits the handshake and not a full packet gives a guest who is connected and sees nothing. So each end now begins with a message that fills a packet,
on the channel where the greeting waits behind it. That costs 1.2 kB each way for a dial, and no round trip.

**What the page says.** When both ways have failed at a door that answers checks, it says that handshakes are failing. That also covers [a forger](bug-forged-handshake.md), who must now spoil TCP as well.
It also names being offline, and a link that leads only into a private network. A browser that finds no address to dial from is named only as a further cause, since one that forbids only UDP may still get in. For Chromium's permission for the local network it goes by the link's addresses, and does not ask the browser,
whose answer would not say whether WebRTC is subject to it.

## A reload forgot the way in

The doors that a guest had learnt were only in memory. Once the member in its link had left, a reload shut it out of a running meeting.
The page now keeps the best 24, under the hash of the whole link, so a link that replaces it begins afresh. They are dialled only if nobody has answered after 3 s: the link's doors are the witnesses that no host has chosen,
and yesterday's dead doors would otherwise fill the six lines of every search. A node that the guest has found to be removed is not kept.

## What the specifications ask, and what we leave out

Mended: a check's FINGERPRINT is checked, closing sends DTLS's alert, an empty packet by TCP is passed over, and an unknown SCTP chunk's action bit is obeyed.
We first sent the alert to silent connections too. A test of idleness failed, and was right: a peer that is silent no longer consents to anything.
STUN's errors, USE-CANDIDATE, SCTP's tag, checksum, shutdown, stream reset and congestion window stay out, each with its reason in `src/webrtc`.

Tests: `page.guest_networks`, `AnEndpoint.*`, `GuestsByTcp.AStreamOutlasts*`.
