# Firefox asked for a touch just after Join

**Found by** `page.keyboard_in_firefox`, which once met a second notice that its log did not name.

**How it showed.** For about a second after *Join*, 3 times of 3, the page said "The browser is holding back the sound. Tap, click or press a key".

**Cause.** Any sound context that was not running passed for one that waits for a touch. Firefox takes that long to open the device.

**Fix.** For 5 s after a touch the page does not ask for one.

**Test.** `page.keyboard_in_firefox`.

**Cost.** A browser that refuses in spite of a touch is named 5 s later.
