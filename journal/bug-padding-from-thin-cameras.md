# A viewer's padding cost cameras on thin uplinks a third of their rate

**How it showed.** Six cameras on uplinks of 800 kbit/s, and four viewers whose token buckets stayed short. The cameras fell from about 270 kbit/s to 185, and were unsteady on five seeds of five. Viewers starved on four.

**Cause.** A bucket's trial asks for padding for as long as the line is short, from all neighbours in turn. Padding goes ahead of frames.

**Fix.** A trial leaves out cameras with under 4 Mbit/s of upload, if two others are there to ask. The five seeds keep every promise, at 281 to 287 kbit/s.

**Test.** `call.outages/padding-beside-thin-cameras`.

**Cost.** The other neighbours send more of the padding. No format changed.

**Not covered.** A node obliges whoever asks, with up to 1 Mbit/s and within its cap. So a thin camera still pays where there is nobody else to ask, or if a member means it harm.

**Found by** somebody during the round's mending. Who it was is not recorded.
