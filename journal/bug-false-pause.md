# A gateway withheld streams for good by saying that their sources had paused

It still can for about a second (`known.false-pause`).

**How it showed.** The lab's `hush` cheat passes on no media, and repeats the frame number that it had. With the three busiest of 50 members doing so, 68% of frames were on time, and their viewers stayed for all of the 20 s.

**Cause.** A viewer [judged its gateway](failure-detector.md) by the frames that the gateway said it had. Microphones and shared screens do pause, and only the gateway said so.

**Fix.** When a stream has been quiet for a second, the viewer asks three of its links, twice a second, whether they are getting it (`src/route/second_opinions.h`).
If two are, and still nothing comes, it takes the stream elsewhere. In the same call 97% of frames are then on time, and the longest freeze is 4 s.

**Tests.** `Cheats.AGatewayThatSaysItsSourcesHavePausedIsLeft`, `APause`.

**Cost.** Two new records. While any stream that comes by a gateway is quiet, a viewer sends up to six datagrams a second, with four bytes for each such stream. Two members who lie together can move a viewer's paused streams to another gateway.

**Attacked.** Two members who answered that every stream was flowing, through 15 s of silence, cost no speech when it resumed, among 12 members or 50.
But a gateway that let one frame in 20 through (the lab's `drip`) was seldom quiet for a second, and kept its viewers. So did one that said it was not getting the stream (`deny`): a viewer waited for that without end.

**Second fix.** A viewer goes by the frames that pass their signatures, and not by symbols or by what the gateway says.
- It asks 80 ms after a frame was due, and names the frame. Only somebody with four later ones contradicts the gateway, so a real pause costs no route.
- It also asks while the signed numbers show that over one frame in twenty keeps failing to come (`src/route/shortfall.h`). Then only somebody who gets nearly all counts. It does not if its own line or processor is short, if four gateways have let it down already, or across a cut, where witnesses on the source's side drove viewers from honest gateways.
- It asks after 2 s if the gateway says that it lacks the stream. Its own outages do not count: at first a node that woke left all its gateways.
- The source is asked too, if it is linked. Its word is enough when nothing comes, so a gateway that everybody uses can be contradicted.
- It leaves at once, as it does a dead gateway, with all of that one's quiet streams. For 30 s it moves no stream there.

| three cheats among 50, seeds 1 and 2 | on time before | after | longest freeze before | after |
| --- | --- | --- | --- | --- |
| `hush` | 93% | 99.3% | 9 s | 0.8 s |
| `drip` | 86 and 91% | 99.2% | 9 s | 0.7 s |
| `skim`, which keeps back a quarter | | 99.0% | | 0.6 s |
| `deny` | | 95% | | 3.4 s |

**Its tests.** `Cheats.SoIsOne*`, `APause`, `AShortfall`. The test of `hush` now asks for 99%, not 95%.

**Its cost.** `quiet` has a frame number for each stream, which earlier programs refuse. A pause costs each viewer up to eight more rounds of small datagrams, and one a second at length.
A source can get one honest gateway passed over for 30 s, and two liars four. In overloaded meetings honest gateways are left too, which helped about as often as it harmed.
Of 60 fresh chaos seeds, 47 held before and 47 with a first version. Of 40 more with this one, 32 held both before and after. A few harsh ones played up to 3% less or more, and one 16% less, which shaking shows to be its luck.

**Attacked again.** A gateway that said it was overloaded or late was never asked about, since its price would move its viewers. It did not. With a load of 1.05 (the lab's `plead`), or a late age beside a good quote (`dawdle`), three that skimmed kept viewers to the end: 93% of frames were on time, and some pairs played 5%.
Now an excuse lasts for 3 s, and a new one counts only after a second without. Both calls then play 99.9% from 6 s after the lies begin (`Cheats.SoIsOneThatSkims*`). The cost is that a gateway which really is overloaded for longer is asked about too, and left if others do better.
Four sources that sent nothing and said that they did (`starve`) cost the other streams no frame.

**Third fix.** The longest freezes were traced, and had nothing to do with witnesses. The cheat had owned to one frame more than its viewers had. That made it the Watchdog's case, which needs several missing frames, so neither acted until the stream had been quiet for a second.
Now a gateway that owns to under four more counts as claiming a pause. The last two columns bound what signed pauses could gain: there a viewer leaves the moment that a camera is overdue, with no witness, as if it had asked for the source's signature and got none.

| `hush`, 20 s, longest freeze | before | with the fix | leaving at once, without the fix | leaving at once, with it |
| --- | --- | --- | --- | --- |
| seed 1 | 1,339 ms | 826 | 1,367 | 566 |
| seed 2 | 1,046 | 937 | 1,045 | 1,360 |
| seed 3 | 1,130 | 798 | 1,105 | 525 |

So signed pauses would have gained nothing by themselves, and with the fix they would meet the test's 600 ms on two seeds of three. Leaving at once also served fewer pairs on seed 2, 95% against 100%. They were not built: an honest gateway whose own upstream has failed has no signature to show either, and would lose its viewers.
What is left is the search for two witnesses in a region that is nearly all behind the cheat, which took up to 650 ms, and viewers who move from one cheat to the next.

**Tried: more witnesses, and less patience.** That is the commit "route: ask twelve witnesses of a pause, and leave sooner".

| the known bug's call | longest freeze on seeds 1 to 5, ms | seeds that meet all its limits |
| --- | --- | --- |
| as it is | 728, 779, 801, 947, 622 | 0 |
| twelve are asked at once, not three | 722, 618, 586, 604, 600 | 1 |
| and a viewer leaves 100 ms sooner once they have answered | 551, 586, 491, 603, 600 | 3 |

The test's own seed passes with both, but by luck. Every honest pause would cost up to four times the questions, and a voice that has just resumed would have only 50 ms to arrive. Neither cost was measured, so it was taken out.

**Still open.** A gateway that owns to having frames is left in half a second, and these take up to twice that, or longer if the next is a cheat too. Witnesses are few when most viewers share the gateway.
One that keeps back under one frame in twenty is not told from a lossy path. Nor is one that keeps back some from everybody.
Signed keep-alives from the source would need no witness, but would cost every viewer several signature checks a second for each silent microphone.

**Found by** earlier work on the project. The review of b8965d0 listed it as known.
