# Captions never spread if every order that named a captioner was void

**Found by** a tester of the core, on real processes.

**How it showed.** Beyond a cut a deputy named the meeting's first captioner, and was dismissed meanwhile. The lines stayed on that side, and `leave` exited 0 with the only copies.

**Cause.** Captions were exchanged only once an order that counts had named a captioner.

**Fix.** Any such order will do, also a void one. It costs nothing.

**Test.** `TheFirstCaptions.SpreadThoughADismissalUndoesTheirOrder`.
