# A guest who was let back in was shown as still sharing

**How it showed.** A guest was removed while sharing a screen, and admitted again. An empty screen then took the large place for good, and the guest's camera was never shown.

**Cause.** The page turns its devices off when it is removed, and says so once. Its host dropped those signals, as their author was not admitted.

**Fix.** A host already kept the last signal of each kind until it could afford it. It now also keeps it until the guest is admitted. That serves older pages too, and one that never saw its removal.

**Test.** `Guests.WhatIsTurnedOffOnBeingRemovedIsOffOnBeingLetBackIn`.

**Cost.** None.

**Found by** a tester of the clients.
