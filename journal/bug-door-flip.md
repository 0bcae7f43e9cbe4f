# The door that a chair had chosen jumped back for a moment

**How it showed.** `page.chairing` failed in 2 runs of 11, with "Clicking the checkbox did not change its state". The order itself was given.

**Cause.** The chair's panel forgot the chosen door at any `meeting` notice, even one that was already on its way and still had the old door.

**Fix.** It keeps the choice until the node has answered the order. Only a state that comes after the answer replaces it.

**Test.** `page.door` holds the answer back and hands the page an older state. It fails without the fix.

**Cost.** None.

**Attacked.** Its test was run three times on a busy machine, and passed.

**Found by** the review of b8965d0, in its part on the tests and the journal.
