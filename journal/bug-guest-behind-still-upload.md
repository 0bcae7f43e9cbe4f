# A still queue on a guest's uplink makes its frames late (open)

All figures are simulated.

**How it showed.** Two guests start behind uploads on lines of 600 Mbit/s, with wall clocks 1.5 s off. Members played 79 of their frames late, by up to 16 ms. At 800 Mbit/s it was 13 frames.
None was late at 150 to 500 Mbit/s, where the queue is too long to be trusted, nor with right wall clocks.

**Cause.** No probe loads a guest's uplink, so a level round trip of up to 75 ms is taken to be even.

**Why it is open.** The proof on every hop without a witness ends it, but a trial of that served 11% of the pairs of `quick/far-guests`. The proof for sending alone was not tried. The right mend is a load that the page sends.

**Test.** `known.guest-behind-still-upload`.

**Found by** reading.
