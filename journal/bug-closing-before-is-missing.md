# A closing that had not come put people out

**Found by** the drawn closings, in virtual time: 9 of the first 40 seeds failed.

**How it showed.** A chair gave two closings and crashed. A node had the second, without its pages or the first. It would not let back those who had been in.

**Cause.** The roll before a missing page was sought only in the closing that was continued. By reading, a row whose chair had not judged it also passed a closing that was not held.

**Fix.** A closing that is not held changes nothing until a later roll has a word on that key. The closings before it are found by the names that the later one replaces.

**Test.** `DrawnClosings`, seeds 6, 8 and 9.

**Cost.** None.
