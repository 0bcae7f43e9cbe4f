# A stop was not told if its deputy was dismissed or new, or if it had first passed a chair by

**How it showed.** Somebody was cut off together with others, was muted, and was back on the air with no click. There were three ways.
The deputy who muted them was dismissed after the organiser had relented. Or they were a chair when everybody was muted, and were dismissed before that was lifted. Or the deputy was appointed during the cut, and the order that lifted its stop came before the appointment.

**Cause.** [The stop travels with the order that lifts it](bug-stop-never-shown.md), but only while it counts. A dismissal named only the orders in force, so a lifted stop turned void, and it then hid any earlier one.
The page knew a stop by its id, though it had stopped nothing yet. And a stop by an unknown author was dropped.

**Fix.** A dismissal also names that chair's lifted stops, last in its roll. The log keeps each author's latest stop. The page takes a stop that passes it by for seen only once it has been lifted.
A node keeps up to 64 stops that do not count yet, and tells its own user and guests of them once they do.

**Tests.** `Stops.*`, `StopsOfANewDeputy.*` and `page.on_air`.

**Cost.** 16 bytes in a dismissal for each such stop, in the same format. A chair who is dismissed just after everybody was unmuted, both within one cut, has the microphone turned off needlessly.

**Since then.** A stop that came early was neither saved nor passed on, and with real processes it was still missed in 9 of 60 trials. [That has been mended](bug-stop-outruns-appointment.md), and so has the needless turning off.

**Found by** a tester of the fix, with real cuts.
