# Viewers shed cameras before the sources had come down, and never took them back

**This is mended in part.**

**How it showed.** In some shaken runs of `limits/rationed`, up to dozens of viewers lost one or two of four cameras for the rest of the call. In the others everybody saw every camera.

**Cause.** A viewer sheds once its relays have been short by 18% for 5 s, which was meant to outlast the sources' way down to their floors. Here they take 5 to 6 s.
So some viewers began to shed a moment before the shortage ended. From then on they wanted the relays back at their goal, while all others put up with 18% more.
The others' parity took up the room that was freed, so the relays stayed 1 to 14% short, and those who had begun shed more and more.

**Fix.** A viewer also waits while the room still grows, by 5% in 2 s, for 7 s in all at most.

**Tests.** `Ration.WaitsLongerWhileTheRoomStillGrows` and the floors of `known.limits/rationed`. Of 12 shaken runs, 3 had a viewer who lost a camera for good before, and 1 has now.
Before the mends of [shallow buffers](bug-shallow-buffer-unmeasured.md) it was 2, so those did not cause it.

**Cost.** When there is really no room, shedding can begin up to 2 s later, and frames are late meanwhile. No format changed.

**Tried.** Waiting for up to 10 s took `limits/spread-crossing`, where some are short for good, from 97.1% on time to 95.0%, under its floor of 97%. Waiting that long only in a mild shortage gave 96.9%, and 7 s gives 97.4%.
Those are single runs, and its own run is an unlucky one: four shaken runs played over 99.9%, with no wait and with 10 s.

**Still open.** A viewer who has begun to shed still goes on while the relays are only a little short. In `known.shaken/left-shedding` one did, whose room had stopped growing just under the bar. Any change to the nodes decides afresh which shakes show it, so that test also allows a run in which nobody does.
Its own shake no longer does. Of 20 others one did, which is `known.shaken/left-without-a-camera`.
Two mends were thought through, and not tried. To take everything back at the bar at which shedding begins would flap in a meeting of few cameras. To shed only down to that bar would leave a meeting with no room overloaded.

**Found by** the first run of several mends together. [An earlier entry](bug-drowned-in-parity.md) had seen the same freeze.
