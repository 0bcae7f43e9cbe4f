# Leads and siblings about gates, one by one

Testers of 561f9996 left these. *Real* means that it was tried again on separate processes. Those of other kinds are in [leads](leads.md).

## Entrances

| lead or sibling | outcome | shown by |
| --- | --- | --- |
| A long trailer also kills a node by its page's port, its start page, or a door that it dials. | [Mended](bug-long-trailer.md). | `Entrances.NorOne*` |
| The door's buffer has no bound. | The same. | `Entrances.NothingEndless*` |
| Zeros on the guests' TCP port are read for ever. | The same. | `GuestsByTcp.AStreamOfNothing*` |
| TLS key updates may do what pings did. | One budget under TLS bounds both. No test sends a key update. | `Entrances.AStrangerGetsFewPongs`, read |
| The door sends gzip to `gzip;q=0`. | Mended. | `Entrances.ADoorSendsNoGzip*` |
| The door closes on an oversized request with no status. | It still does. That ends only that connection, and costs no upload. | real |
| An action of 15 kB takes 0.12 s, and a guest's request for the overview has no bound on depth. | [Mended](bug-costly-json.md): all four callers use `parse_request`. | `ARequestInJson.*` |
| A `watch` of 4,096 ids stops the node. | [Mended](bug-queued-answers.md). | read |
| Stray packets silence an encrypted call, and libre prints the bridge's secret name. | See [leads](leads.md#the-connectors). | |
| Under ASan a client once got no welcome for 5 s. | Its finder could not repeat it, on crowded cores. Not traced. | |

## Who is in

| lead or sibling | outcome | shown by |
| --- | --- | --- |
| Locked-out guests keep their places. | [Mended](bug-outsiders-keep-things.md). | `GuestsAtTheDoor.Who*` |
| Somebody who is removed gets each new title. | The same. | `TheTitle.*`, real |
| A client's people who find no room are not shown to the chairs. | It still happened. [Mended](bug-callers-without-room-unshown.md). | real, `PeopleOfAClient.WaitForASeat*` |
| A caller who holds for a seat gets the new link's ticket. | [Mended](bug-old-pin-gets-in.md). | `PeopleOfAClient.ComeByTheirOwnLink*` |
| A client's people show an older link's ticket. | [Mended](bug-older-link.md), by the one rule for all guests. | `Gates.AGuestWhoComesBack*` |
| A bridge that restarts after a new link takes no PIN. | See [leads](leads.md#the-connectors). | |
| A node that gave up says that it has caught up, so that two make a newcomer drop a true claim. | [Mended](bug-served-after-giving-up.md): none gives up. | `LostOrders.*` |
| The fourth closing also puts out those in the doubt `dated_after`, guests, and members across restarts. | [Mended](bug-fourth-closing.md). | `ManyClosings.*`, `OnLaterRolls.*`, `DrawnClosings` |
| A second empty node is listed through a locked door. | That is a node which [meets only the ignorant](bug-gates-left-open.md), and is open. | `known.only-the-ignorant` |
| No chair is told of a removal that crossed an appointment. | They are. | `Crossed.RemovalAndAppointment*` |
| At a locked-out node `vote` waits 10 s, and says that no chair has asked. | It says at once that the node is not in the meeting, and exits 3. | real |
| A member can vote from the lobby. | See [leads](leads.md#a-coordinators-use). | |

## Others of the guards

| lead | outcome | shown by |
| --- | --- | --- |
| An error line prints the whole link. | Mended. Eight wrong commands printed none of it. | real, `Operating.*` |
| A name such as ` =2+2` gets no guard in CSV. | It is written as `' =2+2`. | real |
| `join` and `leave` have no limit on their rate. | It still happens: 3,446 rows in 15 s. Each row is a visit that this client made, under its own name, and counts against [its own quota](../docs/history.md#quotas). So it pushes out nobody's. A limit would have to refuse a *Join* or drop a true row, so none was added. | real |
| Not tried: the quotas, a removal during a download, a barred camera. | Those have tests. A tunnel after a removal, and Firefox, were not tried. | `Quotas.*`, `Files.SomebodyWhoIsRemoved*`, `AHostThatIsCutOff.AlsoOfAMuting*` |

## The shared script `queued-answers`

It cannot set up, since it wants `close_vote` to answer exactly `{}` in a meeting of two. That answer now has `"copies": 1`, because only one other disk holds the order.
To leave that out would tell a client that an order is safe against three losses when it is not. To give it only on request would tell every older client so. So the answer stays, and `check/cases/queued_answers_test.py` plays the same story with that one comparison changed.
