# A cut-off chair's lock stranded somebody who had looked in earlier that day

**How it showed.** Somebody came and left. The chair was cut off, and that person came again by way of two members, who then left. The chair locked the door. When the cut healed, that person stayed out.

**Cause.** A visit was [not taken from an outsider](bug-lock-on-strangers.md) who had a recent one, lest it be made up. Nothing could tell the two apart: a member was sighted only once in three hours.

**Fix.** A member who comes back after a goodbye is sighted again. One who is shut out shows that sighting. Its visit is taken if all its recent ones are over, and it was sighted after the last goodbye.

**Test.** `UnseenMembers.AlsoIfOneHadLookedInEarlier`.

**Cost.** Each reporter writes a sighting when somebody comes back. Somebody who had left can make up a visit with a changed node, if a clock dated its sighting after its goodbye and the chair has not heard that witness out. It could as well have said no goodbye.

**Found by** a tester of the fixes to the meeting's record.
