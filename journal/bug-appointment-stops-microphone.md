# Appointing a deputy again can turn its microphone off (open)

**How it shows.** `appoint Ben`, `mute --all`, `unmute Ben`, `dismiss Ben`, `appoint Ben`. Ben's page turns his microphone off, though no chair muted him. He can turn it on again.

**Cause.** Whether `mute --all` passed a chair by is judged by the latest appointment, which now comes after it. The fix for the stops of a dismissed deputy brought this about. That fix stays, as it keeps a device off the air.

**Left to try.** Go by the order that unmuted him, whatever the appointment. Nothing has been tried yet.

**Test.** `known.appointment-stops-microphone` is expected to fail.

**Found by** a tester of that fix.
