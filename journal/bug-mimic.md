# A member's frames were played in another's name

**How it showed.** A member made up a guest with the run of somebody in the waiting room, or of its own real guest, and sent speech from it. When the run passed to its true owner,
honest nodes went on playing the member's frames, now under the owner's vouched name, and none of the owner's.

**Cause.** A stream's verifier was made once and found again by run, and a frame was named after whoever had the run when it was played.
Three more things were kept by run alone: the route, the playout's sequence, and the seal with which a host passes frames to its guests. Each of them silenced the new holder.

**Fix.** A delivered frame carries the key that it was checked against, and is played or passed to guests only if that key has the run at that moment.
The verifier, the route, the sequence and the seal all begin afresh when a run changes hands. A guest is not listed under the run of any node that is known, admitted or not.

**Tests.** `ClaimedRuns.TheLastHolderOfARunCannotSpeakForTheNextOrSilenceIt`, `ClaimedRuns.AGuestCannotHoldTheRunOfANodeThatWaits` and
`PlayoutTest.ARunThatChangesHandsBeginsAfreshAndRepeatsNothingIfItChangesBack`.

**Cost.** One comparison of keys for each symbol and each frame.

**Tried.** Comparing the signer alone stopped the forgery, but the test showed that the true owner was still not heard.

**Attacked.** Both reproducers pass. A run that changed hands seven times a second got honest gateways shunned, which is [mended](bug-two-frames-for-one-number.md).

**Found by** the review of b8965d0, in its part on security.
