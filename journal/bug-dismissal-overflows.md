# A dismissal voided admissions that did not fit its pages

**Found by** a tester of the core, on real processes.

**How it showed.** A deputy had admitted 20,000 keys. After its dismissal, 10 and 18 of 50 sampled holders no longer got in, and `dismiss` exited 0.

**Cause.** A dismissal had at most 512 pages of 60 names, and dropped the rest in silence. Up to 12,000 witnesses came first.

**Fix.** It may have 8,192 pages. All that the limits allow fill under half of those. Each further page is checked only against the orders that fall on it.

**Test.** `ADismissal.HasRoomForTensOfThousandsOfAdmissions`. It fails without the fix.

**Cost.** Such a dismissal takes about 1 MB, which every newcomer fetches.

**What failed.** To look over all orders for each page took 21 s in that test.
