# One forged datagram ended a guest's connection

**How it showed.** After 53 bytes from a stranger, a guest had no more pongs.

**Cause.** OpenSSL 3.0 ends a connection on a record that is too short for its tag, so such records were filtered out. But of a record of another version it skips only the header,
and reads the body as further records. The short one hid in there.

**Fix.** Once the handshake is over, a datagram with a record of any other version is dropped.

**Test.** `AnEndpoint.OutlastsAForgedRecordThatIsHiddenInOneOfAnotherVersion`.

**Cost.** None.

A handshake that is under way is [another matter](bug-forged-handshake.md).

**Found by** the review of b8965d0, in its part on security.
