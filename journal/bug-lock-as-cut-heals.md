# A lock just as a cut healed put out those who had come beyond it

**How it showed.** Four joined beside a deputy, beyond a cut. The chair locked the door, or replaced the link, as soon as its link to the deputy was back. They stayed out for good.

**Cause.** A chair ignores the later sightings of members whom it has heard out. It took all who were linked for such, also one whose link was a tenth of a second old.

**Fix.** Only those with whom it has had the same visits since the link came up.

**Test.** `Attendance.ALockJustAsACutHealsPutsOutNobodyWhoCameBeyondIt`.

**Cost.** A changed node that is linked to the chair, and never shows the same visits, can date a sighting back for three minutes. One that was not linked always could.

**Found by** a tester of the door.
