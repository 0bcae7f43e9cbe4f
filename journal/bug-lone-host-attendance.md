# A lone node's attendance stood still, or lacked its user

**Found by** a tester of the core.

**How it showed.** After the only other node had crashed, a host that crashed too ended all its visits at the first crash. A member who was first in, and no chair, voted and hosted a caller but had no row.

**Cause.** A node that had lost all others stopped noting that it was in. One that found nobody began no visit.

**Fix.** The notes go on while it has guests. A visit begins once its user writes, votes or has a guest, so starting a node to read the record still adds none.

**Tests.** `AHostApart.GoesOn*`, `AHostApart.ThatIsFirstIn*`.
