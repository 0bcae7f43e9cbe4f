# A node that started before its network never asked the router for a port

**How it showed.** A relay started 3 s before it had an address, as after a power cut. It joined, but was no door for as long as it ran.

**Cause.** Whether to ask the router was decided once, at the start.

**Fix.** The router is asked whenever the machine gets another address on a private network. A failed attempt is repeated after 5 s, and then ever more rarely, up to every 2 minutes.

**Test.** `PortMappingTest.ANodeThatStartsBeforeItsNetworkIsUpAsksTheRouterLater`.

**Cost.** Behind a router that opens no port, a node asks five more times in its first three minutes.

**Found by** a tester of the operator's tools.
