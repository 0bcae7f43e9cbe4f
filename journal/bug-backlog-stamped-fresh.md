# A feed's frames that had waited behind a held one were stamped as fresh

**How it showed.** By reading. `tidemesh publish` waits for each frame's answer, and a node that is catching up holds that for up to 2.5 s. What came meanwhile got a whole new deadline.

**Fix.** After an answer that took over 10 ms, frames count as handed in when that wait began, until the feed has run dry.

**Test.** `Publisher.FramesThatCameWhile...` in `test_media`.

**Cost.** The last few of such a backlog are missed though they could have been in time.

**Beside it.** A client that stopped sending got no answers for its held frames (`PausedSpeaker.AFrameThatIsHeld...`). And the loop forgot that a released frame had asked for another turn, so that it could wait for the next timer. That has no test: only its timing shows it.

**Found by** somebody who read the code during the round's mending. Who it was is not recorded.
