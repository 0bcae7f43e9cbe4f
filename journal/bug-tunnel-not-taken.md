# A node never turned to the web door

**Found by** a tester of the clients, and one who played a coordinator.

**How it showed.** A node stayed out for as long as it was watched in three cases: a firewall dropped only its outgoing UDP; the door's first address dropped packets; or `$no_proxy` named the door, which the proxy refused.

**Cause.** Any datagram that came in counted as UDP getting out. Addresses were tried in turn, under one time limit for all. `$no_proxy` was not read.

**Fix.** What comes in counts only while some link to the outside is up, which takes both ways. Addresses are raced, 250 ms apart. `$no_proxy` holds for the proxy of the environment.

**Test.** `WebDoors.AreTakenWhenUdpComesInButDoesNotGetOut`, `AreReachedPastAnAddressThatDropsPackets`, `AreReachedWithoutTheProxyIfNoProxyNamesThem`, and `Proxies.*`.

**Cost and limits.** A one-way block takes longer to notice than a whole one, as the links must go down first. Ranges of addresses in `$no_proxy` are not read.
