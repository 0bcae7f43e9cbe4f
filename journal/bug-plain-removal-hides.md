# A removal without `--hide` hid guests, and struck their votes

**Found by** a tester of the core.

**How it showed.** Callers had come through two hosts, one of which was hidden. Removing the other turned a closed 3 to 2 into 0 to 2.

**Cause.** A removed member's badges root nobody, so those callers seemed to have been let in by the hidden host alone.

**Fix.** Those whom a member served who is removed but not hidden are spared, unless only a hidden one had let that member in.

**Tests.** `AHostApart.ThatIsRemovedWithoutHiding*`.
