# A guest whose slow clock was set right wrote messages from the future

**Found by** a tester of the clients.

**How it showed.** Her clock was an hour slow, and was corrected during the call. Her next messages were dated an hour ahead, for good.

**Cause.** The page kept the members' lead over its wall clock, and took the highest of the last minute's readings. So the old lead was added to the corrected clock, and each later message was dated after that one.

**Fix.** The readings go by the page's stopwatch. That alone would misdate a message after a sleep, which stops the stopwatch, if the host tells no date meanwhile. So a message still has the wall clock and the last lead, unless the wall clock now agrees with the stopwatch.

**Test.** `page.guest_units`. **Cost.** None.
