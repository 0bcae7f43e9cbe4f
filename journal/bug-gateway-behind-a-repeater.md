# An office kept a slow gateway that shared its slow hop with a colleague

**Found by** a tester of the core, on real processes.

**How it showed.** The gateway and one colleague sat behind a repeater that turned slow, 70 ms each way. The other two played nothing for as long as that lasted.

**Cause.** A gateway is [left for a slow LAN link](bug-slow-office-gateway.md), but it reported its best one, which was to its neighbour.

**Fix.** If some colleagues are clearly nearer to the outside, a member reports its best link to one of those.

**Test.** `AnOffice.LeavesAGatewayThatSharesASlowRepeaterWithAColleague`. The tester's script now plays every frame.

**Cost.** None that was measured. No format changed.
