# The tests took 29 minutes, much of it with idle cores

**How it showed.** On 32 cores the optimised tests took 937 s, and those under the sanitizers 790 s.

**Cause.** A fresh ctest starts tests in the order of their definition. The four calls at full size asked for 12 or 16 cores each, so they waited until the rest had ended, and ran two at a time.
Under the sanitizers the longest test began after 324 s, and ran alone for the last 240.

**Fix.** tests/order/long.txt lists the long tests in virtual time, which start first. The four calls take six threads each and run side by side. The number of threads changes no result.
The browsers' tests now come together at the end, so each reserves three cores and not two. Those that ran alone still do. Nothing was dropped or shortened.

**Test.** None. Replaying that run's times in the new order gives 21.5 to 23 minutes, without the builds.

**Cost.** A new long test has to be listed, or it starts late.

**The limit for a hung test** under the sanitizers went from 900 to 1,800 s. The longest took 464 s there on quiet cores, but the long ones now run all at once, and eight of them passed 900 s on a machine with two or three jobs for each core. They run in virtual time, so this changes no verdict.

**Tried.** One ctest for both builds would save under a minute more, by the same replay. `daily-call` and `daily-call-waste` have different seeds, so they cannot share a run.

**Found by** timing the tests.
