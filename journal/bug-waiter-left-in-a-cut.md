# A chair's waiting room shows somebody who left it during a cut (open)

**How it shows.** A chair was cut off for 12 s, and somebody who waited said goodbye meanwhile. After the heal `tidemesh chair` listed them for 14 s more. A member who leaves in a cut is dropped at once.

**Cause.** Not traced. The digests that mend the list of members seem not to cover those who are shut out, so only a timer ends it. No fix has been tried yet.

**Test.** `known.waiter-left-in-a-cut` is expected to fail.

**Found by** a tester of the fix for catching up.
