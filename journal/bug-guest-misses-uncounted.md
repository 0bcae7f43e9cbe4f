# A guest did not count the frames of a long gap as missed

**How it showed.** After a cut of 3 s, *Health* said that none were missed.

**Cause.** Any gap of over 1.5 s was taken for a time in which the stream was not watched.

**Fix.** Only a gap in which it really was unwatched, shed or off is excused.

**Test.** `page.guest_units`.

**Cost.** None.

**Found by** a tester of the clients.
