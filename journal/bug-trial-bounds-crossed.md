# A colleague's burst ended a downlink's trial, and crossed the bounds of a clamp

**How it showed.** Under the sanitizers, `std::clamp` in `BucketTrial::update` aborted. The first mend only rewrote the clamp.

**Cause.** On a site the trial was given what colleagues leave of the line, and took all its measures from that. Colleagues can take more than the whole estimate, on saved tokens or by their word alone.
That rate was then negative, and so were the measures. The amount that proves room was reached at once, so the viewer took all its cameras back, flooded the line, and shed them again. A rate just above zero did much the same.

**Fix.** The trial takes its measures from the whole line, which is always above zero, and counts what colleagues take as traffic. The clamp is back.

**Test.** `Downlink.AColleaguesBurstDoesNotShowThatABucketHasGrown`.

**Siblings.** Every other `std::clamp` in `src/` and `lab/` was read, and none can cross. Those with a camera's range as bounds rest on the check in `api::decode_request`, which guests' requests pass too.
The range that a peer's feed names bounds no clamp.

**Cost.** A member of a site that is on trial pads by a share of the whole line, as one alone does. No format changed.

**Found by** the run of the tests under the sanitizers.
