# A crashed camera kept its place for a minute and a half

**How it showed.** A camera that should have had a place had a target of zero for 45 s. In virtual time, the first in the line still waits 30 s after the holder of a place has crashed, and has the place by 90 s.

**Cause.** Places go to the members that a node lists. A silent member is suspected after 10 s, and a source is listed for 75 s more, so that it is found at once when a cut heals. By reading, a node that starts meanwhile does not fetch a suspect, so it can show a place as given while the camera's own node still makes it wait.

**Fix.** A member who has been suspected for 5 s goes to the end of the line, and has its old rank back as soon as it refutes that. So the place is free about 20 s after a crash.

**Cost.** Nobody can tell a crash from a cut. Each side of a long one gives out the other's places, and too many cameras send for a moment as it heals.

**Test.** `Guests.GetTheCameraPlaceOfAMemberThatHasCrashed`.

**Found by** a tester.
