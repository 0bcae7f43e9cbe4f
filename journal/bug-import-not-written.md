# `import-key` exited 0 without writing a key that the node still had in memory

**How it showed.** The key's file was moved or damaged while the node ran, and the organiser imported the backup. After the next start the node had no key.

**Cause.** The key was written only if it differed from the one in memory.

**Fix.** An import always compares it with the file.

**Test.** `DamagedFiles.AKeyThatIsImportedIsWrittenThoughTheNodeStillHasItInMemory`.

**What failed.** At first an import that was refused did so too. At a node without the key in memory that overwrote the file with "forgotten". A tester of the fix found it before any release. `DamagedFiles.AnImportThatIsRefusedLeavesTheKeysFileAlone`.

**Cost.** None.

**Found by** a tester of the operator's tools, with real processes.
