# A mapping is a lease, and the node remembers it

**The problem.** Each attempt to map the port began from nothing, and took all errors alike. With stand-ins for home routers:

| the router | what the node did | now |
| --- | --- | --- |
| is busy once (501) | asked for a permanent mapping, which outlives a kill | a lease of 10 minutes; permanent only after error 725 |
| misses one search | dropped a good address from invitations, and closed nothing on leaving | renews where it was granted, with no search; keeps the address until the lease runs out |
| refuses a repeat (718) | moved to another port, and left the first open | asks whose the mapping is, and replaces its own |
| gave another port by NAT-PMP | asked for the inside port again | asks for the one that it has, and within the time that was granted |
| speaks only PCP | gave up | asks by PCP |

**The design.** `PortLease` holds the one mapping: who granted it, and until when. The three protocols are each a `Router`. It is given the time, so its tests take seconds where a renewal takes two minutes.
A lease is given up when the gateway or the inside address changes. If only the router's hardware address has changed, it is forgotten and not closed: many homes have the same addresses, and that port there is somebody else's. For the same reason UPnP is asked whose a mapping is before it is closed.

**PCP** is 60 bytes each way, and Debian has no library for it. RFC 6887 would ask by PCP first. We ask by NAT-PMP first, which a router with only PCP must refuse by name, so a silent router keeps `host` waiting no longer than before.
A killed node's PCP mapping can be renewed by nobody, as its nonce is gone. It still forwards, but the next run may not name it for up to 10 minutes.

**Not built.** Listening for a router's word that it has restarted would save up to two minutes, for newcomers at that one door. A pinhole for IPv6 would open a door that only some can use. Both reasons are beside the code.

**A wrong guess.** Against miniupnpd 2.3.1 every PCP request failed with "network failure", and we looked for a fault in our bytes. The same bytes from a script were granted. The server had failed to find its own outside address, and the test now tells it.

Tests: `APortLease.*`, of which one is against miniupnpd, and `By/PortMappingTest.*`.
