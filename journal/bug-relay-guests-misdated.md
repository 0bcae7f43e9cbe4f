# A relay's guests were shown as gone since an old cut

**Found by** a tester of the core.

**How it showed.** A relay was cut off for 45 s, and crashed over five minutes later. A guest who had stayed to the end was `last heard` 319 s early.

**Cause.** Only a visit could say that it had outlasted a *last heard*, and a relay has none. So the crash was no news to its watcher.

**Fix.** A host with no visit says so in a batch of its guests' visits.

**Tests.** `AHostApart.ThatOnlyRelays*`.
