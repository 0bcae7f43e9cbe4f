# A line of a typist with a fast clock could jump to the front of the transcript

**Found by** a tester of the clients, by reading. It was then shown in virtual time.

**Cause.** Older programs numbered an engine's line by its end. The book knows such a line by a number within 20 of its stamp, and moves it back by its length. A page numbers its lines on from its own date. If that was ahead, and a line was finished in the 20 ms in which the members' date passed its number, the line went before all others of that sitting.

**Fix.** A node and a guest stamp such a line just above its number.

**Not chosen:** to tell the two apart by the number of the line before. That would reorder stored lines that an engine finished in one millisecond.

**Tests.** `TheCaptions.OfAFastClockKeepTheirOrderAsTheDatePassesTheirNumbers`, `page.guest_units`. **Cost.** Such a stamp is up to 20 ms late. A line that is stored already stays where it is.
