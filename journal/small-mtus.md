# Small MTUs

Datagrams were up to 1,392 bytes. On a path of 1,280 with no ICMP, which is what many VPNs and mobile networks are, frames of certain sizes never arrived, and neither did their
repair: the worst pair played 88% of its frames, and the whole meeting uploaded 1.9 bytes for each useful one.

There were two ways out.

1. **Never send more than fits.** 1,232 bytes fill a packet of 1,280 over IPv6. QUIC and WebRTC start from about the same figure.
2. **Find each link's MTU** by probing (RFC 8899). A symbol is cut once, at its source, and crosses many links, so a narrow link would have to split it in two. That keeps large datagrams
   for most, but needs probes, a black-hole detector and reassembly, and doubles the loss on the very links that are worst.

All that the second can gain is what the first costs on ordinary paths, so we measured that before building it. On call-200, 30 s, seeds 1 and 2:

| largest datagram | upload per useful byte | datagrams a peer and second | worst receiver's p99, ms | on time |
| --- | --- | --- | --- | --- |
| 1,392 | 1.194, 1.194 | 2,796 | 125.4, 127.4 | 99.983%, 99.984% |
| 1,232 | 1.195, 1.194 | 3,004 | 128.8, 129.6 | 99.982%, 99.985% |

A typical frame is two symbols either way. The larger ones take more headers, and need less parity since their symbols are smaller, which cancels. The price is 7% more datagrams and
2 to 3 ms for the worst receiver, probably because fewer frames are small enough for mixes. We chose the first, and did not build the second.

`scenarios/lines/mtu.toml` went from 70% of pairs served to 100%, and from 1.91 to 1.18 in upload. A path under 1,280 bytes still does not work for a member; [a guest turns to TCP](guest-dialling.md).

The second way [was built later](datagrams.md), when datagrams had turned out to be what a real host runs short of.
