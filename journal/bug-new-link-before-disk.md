# On a slow disk `new-link` was confirmed before its key was saved

**How it showed.** With syncs of 0.5 s, `new-link` exited 0 and the node was killed. The order was there, and its key was not.

**Cause.** A refresh of the stored doors took the new key along, and a write that somebody waits for leaves such refreshes out.

**Fix.** A refresh never changes the key, so the order's own write stores it.

**Tests.** `SlowDisk.ANewLinkIsNotConfirmedBeforeItsKeyIsSaved`.

**Cost.** None.

**Found by** a tester of the operator's tools, with real processes.
