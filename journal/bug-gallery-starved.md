# The test of a guest's forty cameras blamed the page for a starved machine

**How it showed.** On two shared cores `page.guest_gallery` saw 54% and 14% of frames played, where it asks for 98% of one window.

**Cause.** It runs 43 nodes and a browser. On one shared core a host had no core for 90% of the window, and 68% were played. At up to three quarters, every frame still was.

**Fix.** The test reads from the kernel how long the hosts waited. A window that fails while one of them had no core for over three quarters of the time is not counted, and the next is judged.
Any other window must pass the first time, as before, and no window may hold a wrong, late or repeated frame. The limit and the workload are unchanged.

**Cost.** None on a machine that keeps up. One that stays starved for two minutes still fails the test, which then says so.

**Checked by somebody else.** It passed three times of three on four cores of a busy machine. It is as strict as before wherever the hosts get a quarter of the time. A starved browser or camera is not excused, and would still fail it.
With two other browser tests on the same four cores it failed once in two runs: Firefox played 97.65%, while no host waited for over 37% of the time. Why was not found.
The test is unchanged, and CTest now sets eight cores aside for it.

**Found by** the review of b8965d0, in its part on the tests and the journal.
