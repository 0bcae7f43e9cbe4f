# A crashed camera keeps its place for a minute and a half (open)

**How it showed.** A camera that should have had a place had a target of zero for 45 s. In virtual time, the first in the line still waits 30 s after the holder of a place has crashed, and has the place by 90 s.

**Cause.** Places go to the members that a node lists. A silent member is suspected after 10 s, and a source is listed for 75 s more, so that it is found at once when a cut heals. By reading, a node that starts meanwhile does not fetch a suspect, so it can show a place as given while the camera's own node still makes it wait.

**Why it is open.** No fix was tried. A suspect could be passed over, but nobody can tell a crash from a cut: each side would give out the other's places after 10 s, and too many cameras would send as the cut heals. That needs a run of all the chaired scenarios, for which the bug came too late.

**Test.** `known.crashed-camera-keeps-place`.

**Found by** a tester.
