# Appointing a deputy again could turn its microphone off

**How it showed.** `appoint Ben`, `mute --all`, `unmute Ben`, `dismiss Ben`, `appoint Ben`. Ben's page turned his microphone off, though no chair muted him.

**Cause.** Whether `mute --all` passed a chair by was judged by the latest appointment, which now came after it. The log keeps no earlier one.

**Fix.** The organiser's node knows when it signs, and says so in the *term* of the appointment or dismissal, whose value nothing read. That is the muting's stamp if it passed that chair by and has been overtaken. A dismissal has its own stamp there if it puts that member under a muting. The guess from the dates of the unmuting and the dismissal is gone.

**Tests.** `Stops.NorOneWhoWasUnmutedByNameAndIsAppointedAgain`, `Stops.ButOneWhoWasNoChairThen...`, `DrawnStops`.

**Cost.** Up to 7 bytes in a dismissal, in a format that older programs read. If the organiser runs an older program, or had not heard of the unmuting, a dismissal turns the microphone off once needlessly.

**Not taken.** Going by the order that unmuted him. If he was muted with all, unmuted, and only then appointed, dismissed and appointed, the log ends the same, and his microphone must go off.

**Found by** a tester of the fix for the stops of a dismissed deputy.
