# After a shock, a phone takes a nearby camera from another region

**Fixed.** `overload/shock-75` played 98.95% of frames from 27 to 29 s, where it must play 99. One phone in Los Angeles left a gateway that is 57 ms away, there and back, for one at 115 ms, and played 27 and 62% of two cameras to the end.

**The cause.** It had marked the near gateway as a *withholder*, which lasts 30 s, and no other open member was near.
A viewer counts the frames that an upstream skips, and holds a grave shortfall against it only while it has room itself. But the count ran on while it had none, and fades by one frame in twenty.
So as soon as its strain was gone, it asked two others whether they got the stream. They did by then, and that convicted the gateway of the frames that the shock had cost.
The 36 members brought 59 such charges, about 8 s after a shock of 2 s had ended. Each was also a change of route, on hosts that were still nearly full.

**The fix.** A node that would miss frames whoever sent them keeps no count, and is no witness that others get all of theirs. That is while it is strained, its downlink is crowded, its line loses a tenth, or all are late.
Excuses that the upstream itself can make, such as a full uplink or a cut, still only put the charge off.

| frames missed in those 2 s | its own timing | 10 µs later | 10 sooner | 20 later | 20 sooner | 30 later | such charges |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b0bc1c82 | 230 | 162 | 166 | 277 | 180 | | |
| f408de69 | **366** | 192 | 192 | 191 | 204 | | 59 |
| with the fix | 216 | 145 | 110 | 132 | 149 | 209 | 0 in all six |

The limit is about 350. The rule was the same at b0bc1c82, where the test passed.

**What it costs.** A gateway that keeps back some frames gets a fresh count after each of its viewer's bad spells. One that keeps back a tenth is found out after 6 s without one.

## Wrong guesses
- **That the near gateway was too dear,** and that a path's cost should forbid a move to one on which frames are late. The phone never compared the two.
- **That a false verdict of failure had put it on trial.** It had no such mark.
