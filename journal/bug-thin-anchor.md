# One member's low cap held a walled camera at its floor

**How it showed.** The open member nearest to a camera behind a symmetric NAT set a cap of 300 kbit/s. The camera fell to 100 kbit/s for good, though eight strong members were 10 ms further away.

**Cause.** In the choice of anchors, upload was worth 2.5 ms a doubling, and a change needs 30. Viewers also stayed with an old anchor unless its frames were late or missing.

**Fix.** For a walled source, each halving below ten copies of a usual stream costs 50 ms, up to 80. A viewer leaves an anchor that is clearly thinner than the source's first.

**Limit.** A strong member whose round trip is over 50 ms longer does not replace a thin anchor, since its frames might be late.

**Test.** `Blackouts.AWalledCameraLeavesAnAnchorThatHasLoweredItsCap`.

**Found by** a tester of the media path.
