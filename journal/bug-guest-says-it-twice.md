# A guest could be led to send a message twice

**How it showed.** By reading. A host took a message and was lost before its receipt came. If the next host refused the repeat, as one that is catching up does, the page reported a failure, and the user sent the words again.

**Fix.** Such a refusal is no longer final: the same signed entry is repeated until a host takes it.

**Test.** "a message that a lost host may have taken..." in `page.guest_chat`.

**Cost.** The box stays busy until then.

**Found by** a reviewer who attacked the fix of [a guest's lost words](bug-guest-words-lost.md).
