# A machine's own addresses

The code took a machine for one address on one network. Real ones have several, or no IPv4 at all.

## Answering from the address that was asked

**The problem.** A socket that is bound to every address lets the system choose each datagram's source by its routes. A member behind a router that lets in only answers
never got in by a host's second IPv4 address, nor by its stable IPv6 address while privacy addresses were on. Those are what `--door` and `--advertise` name.

| option | why not |
| --- | --- |
| A socket for each address | Addresses come and go, and a batch would be several system calls. |
| The own address in every `Datagram`, link and path | It touches all of the protocol and the simulator, for something that only a socket knows. |
| The socket always answers from where it was last asked | The first design, given up on paper. When a VPN takes the default route, peers go on sending to the old address, so the node would keep a source that the tunnel drops. Today it just moves. It also costs every datagram a control message. |
| **The socket names the source only where the system would choose another** | Chosen. |

It asks the system's routes once for each peer that it answers, and again after 2 s of silence or when the peer asks at another address. On a machine with one address nothing is ever named, and sending is as before.
A named source that the machine has lost is dropped at the first refusal. One that may have lost only its way out is used for every second datagram while the peer is silent.
The table has 16,384 places under a secret hash, and a flood that is not answered pushes out nobody who is.

On loopback, with 200 peers, one datagram in and one out took 4.10 to 4.32 µs on a socket with one address, which keeps no table; 4.04 to 4.40 on one with every address; and 4.43 to 4.66 with every source named (three runs each).
On Windows only the receiving half has been seen to work, since Wine's `WSASendMsg` drops the source.

Tests: `NatTest.AHostAnswersFromTheAddressThatWasAsked`, `UdpSocket.GoesOnAnswering*`.

## Which addresses a link names

**The problem.** A link has three doors, and ties were left in the order of the interfaces. With a VPN as the default route, and three containers' bridges or three IPv6 addresses, the LAN's address fell out.

"The one that leads to the internet" had stood for "the LAN". Now a LAN is known by having a router on a shared medium, or else by being a network card. And the best of each kind comes before the second of any:
the internet's IPv4, its IPv6, the LAN, the VPN. A sibling: once somebody had joined through the VPN, links named only the address at which they saw the host. The LAN's is now added where a link has room.
Tests: `NatTest.TheAddressOnTheLanIsNamedBesideAVpn*`, `.AndStillIs*`.

## NAT64

**The problem.** A member on a network with only IPv6 could use a link's names, which its DNS translates, but not its IPv4 addresses, nor those of any other member.

Translating the doors alone would have got it in, and left it linked to those few. So the socket translates, both ways, and the node sees IPv4 addresses as everybody else does.
The prefix comes from `ipv4only.arpa` (RFC 7050), which is looked up only while the machine has a default route for IPv6 and none for IPv4. What the DNS has translated is turned back, so that a door's answer comes from the address that was dialled.

**Limits.** Such a member counts 28 bytes of headers where the wire has 48, so it can pass its cap by 20 bytes a datagram. A NAT64 that announces itself only in router advertisements is not found.
Only a stand-in was tried. Tests: `Nat64.*`, `NatTest.SomeoneBehindANat64*`.
