# After a stall of under a second, a feed's frames were dated that much too early

**How it showed.** A node was paused for 0.7 s under `tidemesh publish`. Frames were dated 0.7 s early for the next half hour. So they were after a feed that stood still for a moment and did not catch up.

**Cause.** The feed's clock is set by its promptest frame, which was forgotten very slowly. And a backlog was labelled with the time at which it began, so its last frames seemed very prompt.

**Fix.** Frames are labelled by the true time, and only those of the last 2 to 4 s count.

**Test.** `Publisher.FramesAreDatedRightly...`, `References.AFeedThatGoesOn...`.

**Cost.** None.

**Found by** a tester of the clients.
