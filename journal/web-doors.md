# Web doors: one link, and a way in by TLS alone

## The problem

A coordinator's trial found three things. The organiser had to find a web host for the guests' page, and *Invite* offered a terminal command. A guest behind a proxy that insists on TLS stayed out, since ICE over TCP is not TLS.
And a node with UDP blocked never joined.

## Guests

A browser behind such a proxy has two ways out: TURN over TLS, and a WebSocket. The first two rows below were weighed and not built.

| design | for | against |
| --- | --- | --- |
| TURN over TLS | The guest could use any host. | Every frame is uploaded twice, and takes a further hop of the deadline. The browser's SCTP would still run its own congestion control on top of TCP's. |
| The guests' messages, straight on the WebSocket | The least bytes. | A host learns of a thin line from SCTP's acknowledgements, and drops late messages in SCTP's queue. Behind a proxy TCP's own acknowledgements say nothing of the guest. So acknowledgements, expiry and the limits on work would all be written again, at both ends. |
| **The node's SCTP on the WebSocket, compiled for the page** | The endpoint only does without DTLS. All else is as for any guest. | 28 bytes a packet. |

Our SCTP is a value with no socket, and already had a `connect()` for tests, so the page's end is 50 lines of glue.

What DTLS also gave was a name for the connection, which the guest's arrival and the host's proof both sign. A WebSocket has no client certificate, and a page cannot see TLS's keys.
So the name is a hash of two nonces and the door's DNS name. A door that passed a guest's words on to another would need both to have one DNS name.

A page turns to web doors only after 2 s with no answer by WebRTC, so that a crowd on good networks costs the doors no second handshake.

## Nodes

| design | for | against |
| --- | --- | --- |
| A link to the door's own node, and to no other | No second upload. | Routing assumes that any node can link to any open one. It would need a fourth kind of reach, in every rule that chooses an upstream. Not built. |
| **A UDP port at the door for each node,** as in TURN | The mesh does not change by a line: it sees a node behind a cone NAT. | The door uploads all that the node sends and gets. And it is a relay of datagrams for anybody with the link. |

That relay is closed by consent: an address gets only a trickle of the meeting's own greetings until it has answered with one. A list of members' addresses would not do, since a member can announce any.
The same filter keeps the node from passing for open, and so from becoming somebody's anchor at the far end of a TCP connection.

"Use the tunnel when alone" is wrong in two ways. After any outage the tunnel can win the race with UDP, and keep the node on TCP for the whole call. And colleagues behind one firewall are not alone.
So silence from the internet only starts a dial, and the tunnel is used only while probes by UDP to that very door go unanswered.
At first those probes went through the tunnel with everything else, and no node ever came back to UDP.

## Strangers

The server runs on the node's one thread, as DTLS does. A thread of its own would spare the meeting the handshakes, but every frame for a guest would cross threads, and the cap would need a lock.
Instead each cost has a ration: accepting, handshakes, bytes read and bytes written. The page is sent in pieces of 2 ms, and only when the pacer has nothing else.
Asio's usual `async_write` of the whole page would have put 260 kB in front of the speech.

A relay with a cap of 250 Mbit/s and an RSA key served 450 pages to `curl`, 300 at a time, in 26 s, with no failure. That took 4.7 s of its processor, and left it at 60 MB. It was one run, on a busy machine, with no media on.

## Who may serve the page

Whoever serves the page can take a guest's key, and that guest may be a chair. So a member cannot put its name into the others' links by announcing it. A name gets into a link from the organiser's `--door`, or into the links that the door itself makes.

## A link names a door that answers

A browser opens only the address before the `#`, and *Invite* went on giving the first door's while it was down. The node now dials every door when a link is asked for, and puts first the earliest that answers with a good certificate.
Trying them all the time was not built: a thousand members who each tried every 10 s would cost a door 100 handshakes a second. Nor can the page try them, since its policy lets it connect only to its own node.

## UDP that comes in says nothing of the way out

A node dialled only after 2 s without any UDP. Behind a firewall that lets it in and not out, members who still tried its own address kept it from dialling again once its tunnel broke: for 30 to 70 s, and in the test for good.
Now only an answered probe ends the need for a tunnel. With its door stalled, the node is back by the other in 6.2 s.
