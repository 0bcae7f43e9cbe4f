# A removed member was served for a moment as its remover was dismissed

**How it showed.** A deputy removed somebody while it was being dismissed across a cut. When the cut healed, the deputy's node sent the removed member the attendance. That took 20 ms.

**Cause.** The dismissal makes such a removal void until a witness has signed it. A node that is no witness, as the deputy is not, can hear of the dismissal first.

**Fix.** A node that had accepted the removal keeps that member out for 2 s more, unless a later order admits them.

**Test.** `BeforeTheWitness/Drawn.*`, which is seed 25000194 of the drawn meetings.

**Cost.** Somebody whose removal no witness keeps is let back in 2 s later.

**Limit.** If no witness is within reach in that time, the member is in until one is: see [the unknown witness](bug-unknown-witness.md).

**Found by** the drawn test of the record, on a fresh seed.
