# A field line showed an old slide with no note

**Found by** a tester of the clients.

**How it showed.** The sharer was cut off. After 45 s an ordinary guest had a note, and a field-line guest had none.

**Cause.** A bridge sends only changes, so its page cannot tell a still slide from a dead one.

**Fix.** The bridge says when the sharer's frames stop and start. The page also holds the picture while it has no bridge.

**Test.** `page.field_line`.

**Cost.** One message of six bytes at each change.
