# Closing the door a second time let in somebody whom the first order had shut out

**How it showed.** A stranger came in after a lock, through a member who was cut off, and was shut out when the cut healed. A second lock, or a second new link, let them in.

**Cause.** A roll left off only those who had been removed. The stranger had a visit and a sighting, like any member who has crashed.

**Fix.** A door's roll leaves off all whom the door shuts out at that moment, and a link's all whom the link does. Each goes by its own kind alone, so that yesterday's visitor stays on the link's roll while the door is locked.

**Tests.** `Doors.ASecondLockDoesNotLetInWhomTheFirstShutOut`, `.NorDoesASecondNewLink`. The drawn meetings check that closing lets nobody in.

**Cost.** A second lock no longer lets in those whom the first had stranded by mistake.

**Found by** a tester of the core.
