# A leaver gives up on a long history, and exits 0

**Not mended.** Nine hosts on 8 Mbit/s each took 60 guests every 2 s, and then left together. `leave` stopped handing over after 10 s and exited 0, and the attendance elsewhere had 7,894 of 8,640 rows with no warning. The rest stayed on the leavers' disks. `check/probes.py long-history` shows it.

2da7d741 made `leave` fail in that case, and was to wait while entries were being sent. It still gave up at 10 s, and was reverted. It watched the outbox's `history` lane, but entries go in the `archive` lane; that correction was never run.
