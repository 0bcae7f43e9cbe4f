# One peer that faked a load probe made frames late

**How it showed.** The lab's `flatter` sends all of a probe's timings before its load. Viewers behind a download then played frames late in 2 of 12 runs, with margins down to -80 ms.

**Cause.** A conclusive probe [had come to end the charge without the links' vote](bug-needless-charge.md), and one peer could supply all of it.

**Fix** (`mesh/load_probe`). Only the word of two peers spares the vote.
- The next probe avoids the peer whose pass was the latest. The two passes that a fast line always needed thus come from two peers, and take no longer.
- On a slow line, the peer who overruns it the second time tries a lighter load too.
- A tally of repeats must pass without any one peer's part in it.
- A colleague's word leaves the vote to decide.

A node with only one peer believes it, since the vote would be that peer's too.

**Test.** `StandingQueues.NorIsTheWordOfOnePeer`. None of the 12 runs had a negative margin afterwards.

**Cost.** A slow downlink is charged for one more probe, about 0.7 s. Where only one peer can put up a load, and for those who take a colleague's word, the charge lasts until the vote again.

**What is left.** Two accomplices can still do it, and so can one liar with an honest probe that passes by luck. A queue that keeps perfectly still passes the vote, so there one liar is enough, as it always was.

**Found by** somebody during the round's mending. Who it was is not recorded.
