# The test of a held picture could begin before there was a picture

**How it showed.** Once, on an overloaded machine, `page.picture` waited two minutes for the note "Picture held: a frame was lost".

**Cause.** By reading: the case before it reloads the page. If no frame has been in time since, the tile still says "Connecting…", and this case then withholds every key frame.

**Fix.** The case first waits until the picture moves. Its limits and assertions are unchanged. A second reader found it stricter: the picture must move after the reload, and a key frame that was asked for before then no longer counts.

**Test.** `page.picture`. The failure was not reproduced, so the cause is not proved. What makes every frame late on a busy machine [was found since](bug-tap-falls-behind.md).

**Cost.** None.

**Found by** a run of the tests beside other work.
