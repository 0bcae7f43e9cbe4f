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

**Still open.** With no `nat` file the wrong verdict lasts about 40 s. One that is linked to nearly everybody has no witnesses, and keeps it (`known.open-without-witnesses`). Members behind symmetric NATs
could be its witnesses, but their silence cannot be checked, so a single cheat could make every open member of a small meeting call itself a cone.

**Tried against the fix.** Its tests fail without it. With the `nat` file, all 60 verdicts were right behind NATs that remember for 2 and for 5 minutes. Three things broke:
[a witness can feign a NAT](bug-feigned-nat.md), [a forwarded port stays a cone](bug-forwarded-port.md), and without the file [a long memory defeats the check](bug-open-behind-long-memory.md).
