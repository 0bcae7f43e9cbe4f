# Downloads had the wrong day, and a calendar file could not replace the last

**Found by** a tester who followed the manual.

**How it showed.** The call of the 10th was saved as `transcript-2027-01-09.txt`, and yesterday's report under today's date. After a new link, the calendar file made a second series.

**Cause.** Names took the date in UTC, and each event had a random id.

**Fix.** Names take the local date of the call. An event's id comes from the meeting, its rule and its hour, and a later file has a higher `SEQUENCE`. No calendar program was tried.

**Test.** `page.chairs_page` and `page.calendar`.

**Cost.** A series that is moved to another hour is a new one.
