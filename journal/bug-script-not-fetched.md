# A microphone or a screen that was turned on while the node was down showed as on, and sent nothing

**How it showed.** In Firefox the button said *Mute*, and no speech came after the node was back. A shared screen had the same fault in any browser, and blamed the browser.

**Cause.** Both need a script that the node serves, and fetched it once.

**Fix.** Both try again every half second for as long as they are on. The screen keeps its newest picture meanwhile, since one that stands still gives no other.

**Test.** `page.odd_frames`.

**Cost.** None.

**Attacked.** By reading the microphone's retry, which ends when the device is turned off. Nothing was found.

**Found by** the review of b8965d0, in its part on the clients.
