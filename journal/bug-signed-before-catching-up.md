# A node that had just woken signed messages and captions before it had caught up

**Found by** a review of the known issues, by reading. It was then shown in virtual time.

**How it showed.** A member slept through its own removal, or through a change of captioner. Its first message or caption after waking was signed and taken. A host did the same for its guests' captions and hands, and gave a guest chair's order that it had drafted before it slept.

**Cause.** Each writer made its own check. Some asked whether the log admits the node, some whether it has caught up, and some did not look whether it had been away since its last turn.

**Fix.** `meeting/gate` is the one rule. It takes what the node knows of itself and a deed, and has no clock. Whatever signs, serves or bears witness asks it, after looking for an absence.

**Tests.** `ANodeThatHasJustWoken.*`. Two older tests wrote in the very instant of a start, which the local API has never allowed. They now write at the first instant after the node has caught up, and assert the same.
The simulated calls' writers did so too, and two tests then counted too few messages. They now try again every 100 ms while their node is catching up, and no assertion changed.

**Cost.** A message in the first round trip after a pause is refused, or in the first 2 s if nobody is there. Its writer is told to try again, as the local API always did.

**What failed.** With the gate, `HalfADismissal.EndsNoLaterTermByBeingFinishedBeyondACut` turned red. A restarted organiser had 16 pages that four members lacked. Until they had them it could not tell that they had nothing for it, and at 4% of its uplink that took 7 s. A cut in that time held it up for good. A node that is catching up now sends the orders that it owes at 20%.
