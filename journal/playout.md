# Keeping order across restarts

**Decision:** a frame is played only if the *earliest* moment at which it can have been sent proves that it comes after
all that may have been played. That moment is compared with readings of the receiver's own clock, never with another
frame's estimated time.

## The problem
Within one run, frame numbers give the order. Promise 2 also holds across restarts, where they do not:

- A restarted **source** has a new stream with a random tag, and numbers from 0. It may be back milliseconds after it
  crashed, with its old run's frames still on their way. Which of the two streams is the later?
- A restarted **receiver** does not know what it played, and frames that it did play may arrive again. Writing each
  frame's number to disk would not help, since the disk may be old or empty.

Each frame says when it was sent, but on another machine's clock, known only to a few milliseconds.

## What was tried
The property test in `tests/playout/promise_test.cpp` was run for 5,000 lives under each rule. It is far rougher than any
meeting: the source restarts after 3% of frames and the receiver after 1%, clocks are up to 8 ms out, and frames are lost,
repeated and delayed by up to 200 ms.

| rule for a source's other run | rule after the receiver's start | played | out of order or twice |
| --- | --- | --- | --- |
| any unknown stream takes over | earliest sending time is after the start | 947,617 | 42,818 |
| the later estimated sending time wins | the same | 897,297 | 594 |
| **earliest sending time is after the other run's first frame arrived** | play whatever is in time | 938,064 | 3,280 |
| the same | estimated sending time is after the start | 897,520 | 1 |
| **the same** | **earliest sending time is after the start** | **893,771** | **0** |

Comparing estimates is the obvious rule, and it is wrong whenever the restart is quicker than the error in the clocks.
The chosen rule needs no new assumption: the earliest sending time is `play_by` less the deadline, the very bound on which
"never late" already rests, and a frame is certainly sent before it arrives. It needs no list of dead runs either.
It costs 0.4% of the frames in this test, and in a meeting only those in flight as a receiver starts.

## Smaller choices
- **How long to wait for a missing frame.** Each frame carries the time since the one before it, so a held frame knows when
  its predecessor falls due, and is let go then: 33 ms before its own deadline for video, and always at least 3 ms.
- **A broken watch keeps its place.** A node stops a stream when its user looks away, but also when it sheds it or loses its
  source, and the user's watch is then unbroken. So the gap is reported in every case.
- **Word that a frame was shed is only a hint.** It is not sealed by the source. If it moved the expected number, a relay could
  silence a stream by running ahead of it. Only a frame that has passed its seal does that.
