# Somebody who was locked out could put out a host's guests by coming 1,100 times

**How it showed.** An admitted guest was unlisted and got no frames, while its connection stayed up.

**Cause.** A host writes an entry for each guest's arrival, and one author's oldest gives way at 1,024.

**Fix.** A host writes the entries of the guests who are still with it again after 256 others, and whenever one is missing.

**Test.** `Flood.SomebodyWhoComesAsAGuestAgainAndAgainPutsOutNoOtherGuest`.

**Cost.** At most 64 more entries for every 256.

**Not taken.** Letting the entries of guests who have gone give way first. An older entry that says *here* could then come back from another node.

**Found by** the review of b8965d0, in its part on security.
