# A short host sent the picture to nobody

**Found by** `web/bench/pods.ts` on a quiet machine. Fourteen real browsers played 0% of a 720p camera, in three runs of b0bc1c82 and three of f408de69. All 91 links were open, and the host sent 0.4 Mbit/s of its 14.

**The cause.** Guests have equal shares, give or take a thumbnail. Each was 0.8 Mbit/s, and the camera cost 1.3 and had no thumbnail. So it fitted nobody.
A share grows by what the pod saves, but that is measured on what the pod is sent. The tests of pods all have a camera that talks, and its speech was the measure.

**The mend.** Shares that hold no picture are pooled, and buy one for each guest in turn, for as long as the pool lasts. A seat that has a thumbnail to fall back on is as before.

| simulated: a host of 14 Mbit/s, 15 guests, a silent camera of 1.5; seeds 1 and 2 | before | after |
| --- | --- | --- |
| with a pod: frames on time, % | 7, 7 | 98.7, 99.0 |
| with none: pairs served, % | 7, 7 | 47, 33 |

The 7% is the host's own screen. A third seed had 97.5% on time.

**Our first mend** let shares differ by a whole picture, at random. That is right on average, and served as well here. But a host with one guest and room for half a picture would have sent it on every second try.

**The test** is `SimulatedPods.ServeASilentCameraThatHasNoThumbnail`.
