# After a gap, frames from mixes got the wrong number and were counted as corrupt

**How it showed.** Honest meetings with a partition counted corrupt frames: 8 in four simulated runs. None was played, and nobody was blamed.

**Cause.** A mix gives the low byte of a frame's number. The ward took the nearest such number to its newest frame, which is out by a multiple of 256 after a gap of over 128.
That newest frame was also not kept up while layers were left out.

**Fix.** The ward keeps the newest frame that passed its seal, with its time. If that is over a second old, it tries two numbers: as if the source had paused, and as if it had gone on.
The signature tells which is right. A frame that passes under neither is dropped and is not counted. The four runs now count none.

**Tests.** `UnmixedFrames.*`.

**Cost.** At most one more check of a signature for such a frame. A false mix for a stream that has been silent for a second is no longer counted.

**Not taken.** Ignoring such a mix. It has parts of many streams, so one silent speaker would make it useless for all.

**Attacked.** By reading. A wrong number cannot be played, since the seal covers it. The `Mixes` fixture sets the same number in the field that replaced the old one, so it is as strict.

**Found by** the audit, and by the outside check of the promises at b8965d0. The review of the core found the cause.
