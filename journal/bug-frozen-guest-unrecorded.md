# A guest's page froze in mid-speech, and `record` exited 0

**Found by** a tester of the connectors.

**How it showed.** A guest's browser was stopped for 2.2 to 4 s. The file had a hole of that length and no warning, 5 times of 5.

**Cause.** Only a member's node watched its page for freezes. A guest numbers its own frames and captured none, so no number was missing, and its host gives it up only after 5 s.

**Fix.** A guest whose microphone has given no sound for 2 s, not even silence, skips that many numbers, between two frames of silence. The host could not do it, since the guest signs its frames.

It does the same for a hole of 0.5 s in mid-speech.

**Tests.** The last two in `web/test/guest_recorded.test.ts`.

**Cost.** As for a member, a freeze with the microphone on fails a recording though its user may have said nothing.
