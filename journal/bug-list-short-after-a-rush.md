# After a mass join one node lacked three members for 10 s (partly open)

**How it shows.** Once, among 30 real nodes on overloaded cores. One node listed 27 members after 2.3 s, and the other three only after 10.6 s. The check allows 10. Every other node had all of them by 4.3 s.
The record does not show whether that node said that its list was partial.

**Cause.** The same rush on five shared cores showed it in most runs, and was traced there. A node asks for an announcement by a letter, and the mesh's letters leave in order.
At the nodes that lagged, 400 to 1,024 of them waited, for seconds. At some the overload had made the pace fall to 100 or 200 kbit/s, and others were cameras. Each request was repeated before it had left, which added to the queue.
The first record was not traced, so it is only likely that it had this cause.

**Fix.** While there is a backlog, one request in 200 ms goes ahead of it, if it is for somebody who is not listed.

**Test.** `BehindABacklog.ANodeStillLearnsOfANewcomerSoon`.

**Cost.** Up to five small letters a second go before the rest of a backlog.

**Still open.** The backlog itself. Other letters still wait in it, digests among them, and an answer can wait at a holder that is as overloaded.
In nine real rushes after the fix every list was whole within 6.4 s. But the machine was quieter by then, and without the fix only one rush in five lagged, so that proves little.
`known.list-short-after-a-rush` plays the first seed, with `TIDEMESH_QUIET_CORES=1`. In 25 simulated rushes with pauses of up to half a second, every list was whole within 4.5 s.

**Found by** the outside check of the promises at c352d88.
