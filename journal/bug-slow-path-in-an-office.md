# In an office nobody went round one slow path

**Found by** a tester of the core, on real nodes. With 170 ms each way between a colleague and the gateway, or a camera on the site, that colleague played none of those frames for all 28 s that were watched. A cut of the same path healed in 1.5 s.

**Cause.** A link that had once been on the site stayed there for as long as it was up, and colleagues take streams only from each other. The vote on the gateway goes by each member's best link, so it never moved.

**Fix.** A link whose least round trip passes 200 ms leaves the site, as one that is cut does, and comes back when it is quick again. On real nodes both cases then lose 1.6 to 2 s. It costs a second copy on the office's line meanwhile.

**Test.** `APathInsideAnOffice.IsLeftWhileItIsTooSlowForAnyFrame`.

**What is left.** One path of somewhat under 100 ms each way is kept, and can cost far cameras. That was not played.
