# A router that took over 250 ms to answer was taken to open no port

**How it showed.** The router opened the port by NAT-PMP. The host said that nobody could reach it, left that address out of its link, and did not close the port on leaving.

**Cause.** The library repeats a request after 250 ms. The second answer to the first request was taken for a wrong answer to the next.

**Fix.** An answer of another type is skipped.

**Test.** `NatTest.ARouterThatAnswersARepeatedRequestTooHasStillOpenedThePort`.

**Cost.** None.

**Found by** a tester of the operator's tools.
