# Handshakes and sealing

**Decision:** a stateless knock and answer, then Noise IXpsk0, then AES-256-GCM with 22 bytes on each datagram.

## The problem
A node seals and opens about 5,000 datagrams a second and opens about a hundred links as it joins. A stranger may replay real handshakes at it 5,000 times a second,
from anywhere. WireGuard stops replays with a wall-clock stamp that must keep rising, and ours may be stepped back an hour, or come back with an old disk.

## Measured
One core of the test host, best of 20 runs:

| | 10 bytes | 1,200 bytes |
| --- | --- | --- |
| seal and open, OpenSSL AES-256-GCM with kept contexts, replay window included | 0.58 µs | **1.16 µs** |
| seal and open, libsodium ChaCha20-Poly1305 | 0.78 µs | 2.98 µs |

| | |
| --- | --- |
| a handshake, both ends together, without the announcements' signatures | 518 µs |
| checking a signature | 52 µs |
| checking a greeting's MAC | 0.36 µs |

So 5,000 replayed hellos a second would take more than a core if each were answered, and take 0.2% of one when refused by MAC and cookie.

## Why the cookie round is always there
WireGuard asks for a cookie only under load. That saves a round trip, but until the load is noticed a replay costs public-key work and state. Here the
round trip was needed anyway: it is what punches the hole in a NAT, times a possible neighbour, and tells a node its own address. One mechanism serves all
four, and no clock has to be trusted but the responder's own.

## Why IX
A newcomer does not know a door's key, which rules out IK and KK. NN with signed identities inside would be a design of our own. IX carries both static keys in two
messages. Its initiator is not proven until its first sealed datagram, so the responder touches no existing link until then.

## What I got wrong
- **Refusing every copy of a greeting** hands a weapon to a stranger who can get its copy in first: the real one is then the copy. I allowed one copy each 50 ms,
  and a racing stranger still kept a newcomer out for the whole 10 s of a test, because the copy of its knock had just used the allowance that its hello needed.
  A hello is now judged by its cookie first, which no other address can pass, and other copies have a small bucket.
- **Moving a link to wherever its newest datagram came from**, as WireGuard does, lets the same stranger take it, so that was never built. The check that replaced it
  deadlocked when an open member moved and its peer was behind a symmetric NAT: both then have new addresses, and each replied to the other's old one. The link took 1.86 s to
  come back. Replies now also go to where the check came from.
