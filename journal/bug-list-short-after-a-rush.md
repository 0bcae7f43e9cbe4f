# After a mass join one node lacked three members for 10 s (open)

**How it shows.** Once, among 30 real nodes on overloaded cores. One node listed 27 members after 2.3 s, and the other three only after 10.6 s. The check allows 10. Every other node had all of them by 4.3 s.
The record does not show whether that node said that its list was partial.

**Cause.** Not found. Its partners may have been swamped, or something waited out the 10 s of probation. No fix has been tried yet.

**Test.** `known.list-short-after-a-rush` plays the same seed, with `TIDEMESH_QUIET_CORES=1`. It has not been seen to fail a second time.

**Found by** the outside check of the promises at c352d88.
