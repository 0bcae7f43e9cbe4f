# A gateway can withhold a stream by saying that its source has paused

This is open: `known.false-pause`.

**How it shows.** The lab's `hush` cheat passes on no media, and repeats the frame number that it had. As the busiest relay of a small call, it left 68% of frames on time, and its viewers stayed for all of the 20 s.

**Cause.** A viewer [judges its gateway](failure-detector.md) by the frames that the gateway says it has. Microphones and shared screens do pause, and only the gateway says so.

**Considered.** Trying another gateway at every pause would move every viewer of every silent microphone. The source would have to sign that it has paused, every second or two,
and each viewer be sent that and check it for each quiet stream. That has not been tried.
