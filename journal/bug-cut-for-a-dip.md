# A camera at its ceiling was cut for a moment's dip, and stayed cut

**How it showed.** `nasty/worldwide` ran at 361 to 388 kbit/s, where it had run at 388 to 400.

**Cause.** With few gateways, the viewer in the middle is now behind one and now behind another, and its limit wanders between 345 and 440. At the ceiling a dip of 6% for 0.6 s counted as a change. The camera was cut to
the bottom of the dip, and since [targets rest](bug-restless-target.md) it could stay there: in one traced run at 370, under a limit of about 390.

**Fix.** If the limit has itself ranged over more than 6% in the seconds before, so mild a dip must last 2.5 s. A fall from a still limit, one of over 13%, and one in the camera's own uplink are answered as before.

**Tests.** `Camera.StaysAtItsCeilingThroughTheDipsOfALimitThatComesAndGoes`. The floor of `known.nasty/worldwide` is 380 again.

**Cost.** Under a wandering limit a camera at its ceiling can stay up to 13% of load over it, as one below its ceiling always could.

**Found by** a second reader of the marks in [lucky-runs](bug-lucky-runs.md).
