# A guest never came back after a long cut

**How it showed.** Once, a guest was not back 40 s after a cut had healed. In 18 cuts of 4 to 90 s, one way and both, of the guest and among the nodes, it was always back within 3 s. So what follows is a way to get there, and may not be what was seen.

**Cause.** Chromium allows a page 500 connections, and counts closed ones until it has collected them. A guest with no host dials up to six doors every 5 s, and makes next to no garbage. After 500 dials every further one threw: in a meeting of eight nodes, seven minutes into a cut.

**Fix.** A dial that throws allocates a large buffer and drops it, which sets off a collection. The door is tried again in its turn.

**Test.** `page.guest_faults`. Without the fix the guest was still out a minute after the cut.

**Cost.** Up to 5 s more, once in 500 dials. It rests on how the browser collects, as a page has no way to ask for that.

**Found by** the developer who followed up that lead.
