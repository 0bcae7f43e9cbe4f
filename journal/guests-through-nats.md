# Hosts behind NATs

**Decision:** a guest sends its ICE checks to an open member as well as to the host. That member passes on the address that it sees, and the host sends one byte there (dcd7b0f1).

## The problem

Most of a meeting's upload is behind cone NATs, and guests could use none of it. Every node has the same certificate and ICE password, so no offer has to be passed. The host needs only the guest's outside address.

The plan was that the first host would pass on the address at which it sees the guest. That cannot work: each `RTCPeerConnection` has a socket of its own, and so a port of its own in the NAT.

## Options

Only the last was built.

| | why not |
| --- | --- |
| Open nodes serve as STUN servers, and the page reports what it learns | A browser's STUN request has no password, so nodes would answer strangers. The address would be the guest's own word, and it takes a round trip more. |
| A ticket that proves the guest's IP address to the open member | It is void just when it is needed, after the address has changed. And a forged check already draws an answer of 64 bytes, where this draws one. |
| **The open member is one more candidate in the session description** | The browser checks all candidates from one socket. The user name says which member is meant. The open member keeps no state, and does not answer, or the browser would choose it. |

It is a passed knock in all but its bytes, and uses the same anchors and budget. A member can lie about the address, so the punch is one zero byte, is rationed, and never goes inwards.

A page cannot see its own NAT. After three failed dials it asks for open doors only, and until its first success every second dial is to an open one.

## Measured

`browser-small`, seed 1, simulated, with this change alone: 96.7% of pairs were served before the crash and 87.1% after. Seats still cost 5 Mbit/s, and the lab's guests had no congestion window yet.

In `page.guest_nats`, real Chromium and Firefox guests behind Linux's cone NATs took hosts behind cones: six of six in the first run. They played 99.8 to 100% of frames in both runs. The four behind symmetric NATs, whose hosts' routers forward a port, played 98.7 to 99.7%.

## What went wrong

- **Ten browsers do not fit in four cores.** Each takes about 0.45 of one, painted or not. Three tries failed before all the guests were in, and the test passed once it had the whole machine.
- We first listed the host before those who pass checks on. Chromium checks candidates in turn, about 48 ms apart, so the first check was always wasted. Now one open member comes first. That change was not timed by itself.

## Not done

A guest on the same LAN as a member behind a NAT dials only its outside address, so it needs a router that loops packets back. Real routers and Safari were not tried.
