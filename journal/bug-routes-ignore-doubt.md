# Routes were planned for the whole deadline, though the viewer had less

**How it showed.** Viewers who had the capacity played little or nothing of a camera. Its frames came within the deadline, but after what the viewer takes off that for its clock,
and the viewer stayed on that path. In `limits/charge` one played nothing for 34 s.

**Cause.** A path's cost counted only the usual margin of 8 ms, and the usual scatter of arrivals. With 40 ms of doubt, a path of 110 ms looked as good as it does to anybody.

**Fix.** A viewer adds its unusual doubt and scatter to the arrival of both paths that it compares, if either leaves it that time (`route/path_choice`). It opens no trunk for a stream's first 10 s of doubt.

**Tests.** `AViewerOnASlowCheapPath.*`. The worst pair of `limits/charge` went from 0 to 81% with this, before the charge itself was mended.

**Cost.** Such viewers take dearer paths. In `nasty/phone-cameras` a viewer downloads about 3% more. No format changed.

**Tried.** Counting all doubt, always. `limits/charge` reached 90%, but `nasty/phone-cameras` opened 150 trunks for 42 and kept them, and broke promise 3 in four runs of four.
Taking the doubt off a subscriber's slack as well gained little on 24 broken chaos seeds, and took `quick/gallery` to its limit of download.

**Found by** somebody during the round's mending. Who it was is not recorded.
