# The captioner's desk made wrong captions

**Found by** a tester of the pages.

**How it showed.** Choosing the right speaker saved the open line under the wrong one. "We need 15", a pause of 8 s, Backspace and "00 litres." became two lines, with the 5 still there.

**Cause.** A choice of speaker ended the line, and a line that had ended by itself could not be corrected.

**Fix.** The choice names the open line. Backspace opens a line that a pause has ended, and its corrections are saved at once.

**Test.** `page.typist` and `page.reload`.

**Cost.** A captioner must press Enter before she chooses the next speaker.
