# A caption that was timed after its captioner's term had no mark

**Found by** a review of changed tests.

**How it showed.** A changed node signed a line with a stamp from its term, and a time from after that. The transcript printed it at the later time, as sure.

**Cause.** The mark went by the stamp, and the transcript by the time.

**Fix.** `CaptionBook::written` never dates a line before it began to be said. The marks, and the dates by which an order names the lines that it knew, both come from there.

**Test.** `TheCaptions.AreMarkedIfSignedAsOfTheirTermButTimedAfterIt`.

**Cost.** None: an unchanged node or page never times a line after its stamp. To date both back is [still open](bug-gates-left-open.md).
