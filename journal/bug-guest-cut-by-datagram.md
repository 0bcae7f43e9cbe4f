# One forged datagram ended a guest's connection

**How it showed.** After 53 bytes from a stranger, a guest had no more pongs.

**Cause.** OpenSSL 3.0 ends a connection on a record that is too short for its tag, so such records were filtered out. But of a record of another version it skips only the header,
and reads the body as further records. The short one hid in there.

**Fix.** Once the handshake is over, a datagram with a record of any other version is dropped.

**Test.** `AnEndpoint.OutlastsAForgedRecordThatIsHiddenInOneOfAnotherVersion`.

**Cost.** None.

**Still open.** A handshake that is under way can be spoilt by a forgery: `known.forged-handshake`. It has no keys yet, and a browser signs nothing in it before its last flight,
so a node cannot tell the guest's records from those of somebody who sees them and forges its address.

**Attacked.** A fix for the handshake was looked for, and none was found. Dropping alerts and messages out of turn would pass the test and mend nothing, since a well-formed hello or key exchange spoils it as well.
Following several handshakes at once would not do either: the same forger can write to the browser in the node's name, and no page can change how a browser takes that.
