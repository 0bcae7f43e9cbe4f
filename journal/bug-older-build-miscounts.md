# An older build miscounted a newer folder's votes

**Found by** a tester of the operator's tools.

**How it showed.** A build of 561f9996 was started in a folder in which this version had closed a vote. It gave every choice 0, with exit 0.

**Cause.** It counts by a close's date and skips the outcome. New closes left that date zero. Nothing in that build asks whether a folder is newer.

**Fix.** A close bears the date of the last ballot that its chair held, so the older rule counts the same ballots. And the stored links end in a form feed. That build takes it for damage, and refuses `host` and plain `join`. To this version, and to most scripts, it is white space.

**Not chosen.** Another name for `store` would refuse every start, but backups and scripts are told to name that folder. A mode of 1720 would too, but no other user may have any right there. A century of debt in `cap-debt` makes that build hang with no word.

**Test.** `AVote.HasACloseByWhoseDate*` and `StateFolder.MarksAMeeting*`. The real build was tried by hand: it refuses both, and by `join LINK` it gives the right count.

**Cost.** About 7 bytes in a close. By `join LINK` the older build still counts a ballot that was cast in time beyond a cut, as it always did.
