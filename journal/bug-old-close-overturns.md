# A guest chair's old close overturned the result

**Found by** a tester of the clients, by reading. It was then shown on real nodes.

**How it showed.** She closed a vote at a host that was cut off and died. Another chair closed it, at 1 to 0. When she came back within 15 minutes, the result turned to 0 to 0, disputed.

**Cause.** Her page [shows its unconfirmed orders to each next host](bug-guest-chair-order-comes-back.md), and of two closes the earlier is the result.

**Fix.** A close is shown only once that host lists its vote as open.

**Not chosen:** never to show it again, or only for a minute. The dead host mostly has it on its disk, and would overturn the result days later. So an open vote is still closed as she closed it, and ballots that came since are listed as late, as after any cut.

**Test.** `page.closed_tab`, for both cases. **Cost.** A kept order in the browser has one more optional field. If the dead host comes back with the close, the vote is disputed as before.
