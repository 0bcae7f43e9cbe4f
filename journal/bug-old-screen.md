# A new screen share began with the last picture of the one before

**How it showed.** Somebody whose camera was on stopped sharing one window and later shared another. Viewers saw the old window again, until a frame of the new one came.

**Cause.** A screen's player was dropped only when its source was no longer watched.

**Fix.** It is dropped when the person stops sharing, and again when they start if late frames of the old sharing have come meanwhile.

**Test.** `page.odd_frames`.

**Cost.** If the flag lapses while a sharing goes on, viewers ask for that screen again.

**Attacked.** By reading, and by running its test three times on a busy machine. Nothing was found.

**Found by** the review of b8965d0, in its part on the clients.
