# Members behind NATs passed for open, and never tested that again

**How it showed.** When all 190 members stopped and started again 10 s later, nearly all behind cones announced `open`. Phones could not reach them, took them for made up, and played
nothing of their cameras. In an office, members announced `open` too and were named as doors, so some latecomers never got in.

**Cause.** A greeting from a stranger was final proof. But a NAT still lets in those whom the run before had sent to, and only another member could say that there had been such a run.
And a colleague's greeting counted as one from outside unless the LAN had RFC 1918 addresses.

**Fix.**
- The state folder's `nat` says where the last run was behind a cone. At that address a stranger's greeting proves nothing for five minutes, unless a member behind a symmetric NAT links too.
- `OpenCheck` tests `open` again every 20 s, from 35 s after the start. Silence alone refutes nothing: the witnesses must get through once they have been sent to.
- A greeting is not from outside if it comes from 100.64/10, from the /16 of one of the node's own addresses, or from a member that is seen where the node is.
- The last knock at a member on trial also goes by way of an anchor, whatever that member says of its NAT.

**Tests.** `Reaches.*`, `OwnAddress.*`, and `restart-together`, `office-doors` and `offices` in `scenarios/outages`.

**Cost.** One more file in the state folder. An open node sends three knocks every 20 s. Somebody who forwards a port and restarts at the same address is taken for a cone for five minutes, [and then until a newcomer comes](bug-forwarded-port.md).
The protocol is the same.

**Second fix: dial-backs.** That check needs members that the node has kept away from for longer than its NAT remembers. One that was linked to nearly everybody had none, and kept a false verdict.
So did those [behind a long memory](bug-open-behind-long-memory.md). It could also be [feigned](bug-feigned-nat.md), and left [a forwarded port a cone](bug-forwarded-port.md).
Now linked members are asked to knock from a fresh port, which no hole lets in (`mesh/dial_back`). One knock that arrives outweighs all silence.
A member says that it has knocked only once such a knock of its has arrived somewhere, or a firewall that lets out only the usual port would make cones of everybody.

**Tests.** `Reaches.ComeRightEvenForThoseWhoAreLinkedToEverybody`, `.ComeRightWithinSecondsThoughNobodyHasADisk`, `.StandWhereFirewallsLetOutOnlyTheUsualPort` and `.AreNotMisledByANatThatLetsInAnyPortOfAKnownHost`.

**Cost.** A new message, and a datagram from another port than the node's own. An open node causes four small datagrams every 20 s. With no `nat` file a wrong verdict lasts for 7 s or more.

**Limits.** Some NATs let in any port of a host that they know, and so pass a dial-back. `OpenCheck` is kept for those. In a meeting where such a node is linked to most members, nothing tells it from a forwarded port:
after a quick restart it can come to pass for open. Members can still link to it, by way of its anchors, but it is no good as a door. Only a host that it has never sent to could tell, and there is none.
So a node whose address is translated announces `open` as *unconfirmed*, until a stranger greets it five minutes or more after its start, and invitations name it after the confirmed (`Reaches.AreUnconfirmedBehindANatThatFiltersOnlyByHost`, which replaces a test that asked for the impossible verdict). `tidemesh-lab run` carries no dial-backs; `sim` does.

**Found by** the review of b8965d0, in its parts on the core and on outages.
