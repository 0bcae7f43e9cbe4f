# The upgrade from 0.1.0 lengthened a removed member's visit

**Found by** a tester of the operator's tools.

**How it showed.** A member was removed after 12 s, and his node ran on for 29. After the upgrade his row had all 41, and was marked `admitted = no`.

**Cause.** That release wrote no end to the visit until the node stopped, and a visit that outlasts a removal is taken for one that was served against it.

**Fix.** A removal in the old form ends a visit that spans it, unless a later message shows that its person was still served.

**Test.** `APastCall.OfTheFirstRelease*`.

**Cost.** Somebody whom an old release served beyond a cut, and who wrote nothing, is shown as gone at the removal.
