# `appoint NAME` could make an unseen stranger a chair

**How it showed.** Bo was vouched for, and away. A stranger who was locked out called itself Bo, and `appoint Bo` made it a chair.

**Cause.** Anybody's claimed name was matched before the names of those who were away. In the same way, a name could pass for the start of an absent member's id, and somebody who was removed could rename itself and be admitted.

**Fix.** All who are here, outside or away are looked at together, each under the name that a chair has signed if there is one. Somebody who is in goes before an absent namesake only if that one is neither vouched for nor a chair,
and never for `appoint`, which also takes no name from somebody who is not admitted. Otherwise the chair is asked for an id, and told where each of them is.

**Tests.** `Naming.*` in `test_meeting`.

**Cost.** A chair has to give an id more often.

**Found by** the review of b8965d0, in its part on the record.
