# A field-line guest who was sending a file was not heard

**Found by** a tester of the clients.

**How it showed.** For 20 and 50 s, while the page said "Speaking".

**Cause.** Speech was dropped until the post had once been empty, and the file kept it full.

**Fix.** Speech waits only for what is not a file. It does so after each unmuting, since speech would hold up the word that the microphone is on.

**Test.** `page.field_units`.

**Cost.** None.
