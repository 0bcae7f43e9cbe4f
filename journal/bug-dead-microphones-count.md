# Crashed members' microphones kept living speakers off the air

**How it showed.** Five of 17 nodes with open microphones crashed. Of ten who then spoke, six were heard, for over a minute.

**Cause.** A microphone counted towards the 16 for as long as its member was listed, and a suspected source is listed for 75 s.

**Fix.** That of a member who is suspected, and has no link here, does not count. It is still listened for, and counts again once its member refutes the suspicion.

**Test.** `LostTouch.TheMicrophonesOfThoseWhoHaveCrashedKeepNobodyOffTheAir`.

**Found by** a tester of the media path.
