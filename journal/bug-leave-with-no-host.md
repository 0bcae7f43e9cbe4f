# A guest's Leave with no host in reach ended no visit

**Found by** a tester of the pages.

**How it showed.** With *Join* within a minute, the attendance had one unbroken visit, 4 times of 4.

**Cause.** Only the host of a seat ends it. The goodbye that the page shows to its next host counted for the door alone.

**Fix.** That host writes a seat of no length which ends in a goodbye, dated by the difference of the guest's two stamps. The format is unchanged.

**What failed.** That host looked the goodbye up by the key's plain fingerprint, where the log has it veiled, and so never found one. The browser's test passed all the same. A tester of the clients showed it with 15 s between *Leave* and *Join*.

**Test.** `QuietGuestsTest.WhoPressedLeave*`, and `page.guest_orders`.

**Cost.** One look through all seats when a guest comes back within two minutes of *Leave*.
