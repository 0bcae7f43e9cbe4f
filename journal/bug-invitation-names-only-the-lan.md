# Once a colleague had joined, invitations named only private addresses

**How it showed.** A host's router forwarded its port. The first to join was on the same LAN. From then on `invite` and `new-link` named only addresses on that LAN, and nobody outside could join by them. It did not mend when others came by the first link.

**Causes.** A door was the address at which a member was seen, and colleagues see the private one. They also outvoted those who saw the public one, or made the host call itself symmetric.

**Fix.** If no door is a public IPv4 address, and the node or a member who may be open has one, that is put first. And where a public and a private address are both the host's own, one report of the public one is enough, and reports of the private one do not count against it.

**The other way round.** A tester of this fix found that a host which was seen from outside named no address on its LAN, so colleagues could not join behind a router that does not forward their datagrams. That address is now added where there is room. A tester of that found that it could be the address of a bridge for containers, so the one by which traffic leaves now comes first.

**Tests.** `NatTest.InvitationsName*`, `NatTest.TheAddressOnTheLan...`, and `OwnAddress.OneMemberFarAway...`.

**Cost.** None was found.

**Limit.** Colleagues who have no member outside with an open port never learn their public addresses. They link to those outside only through the host.

**Found by** a tester of the operator's tools.
