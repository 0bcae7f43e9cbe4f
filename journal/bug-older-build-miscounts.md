# An older build miscounted a newer folder's votes

**Found by** a tester of the operator's tools.

**How it showed.** A build of 561f9996 was started in a folder in which this version had closed a vote. It gave every choice 0, with exit 0.

**Cause.** It counts by a close's date and skips the outcome. New closes left that date zero. Nothing in that build asks whether a folder is newer.

**Fix.** A close bears the date of the last ballot that its chair held, so the older rule counts the same ballots. And the stored links end in a form feed. That build takes it for damage, and refuses `host` and plain `join`. To this version, and to most scripts, it is white space.

**Not chosen.** Another name for `store` would refuse every start, but backups and scripts are told to name that folder. A mode of 1720 would too, but no other user may have any right there. A century of debt in `cap-debt` makes that build hang with no word.

**Test.** `AVote.HasACloseByWhoseDate*` and `StateFolder.MarksAMeeting*`. The real build was tried by hand: it refuses both, and by `join LINK` it gives the right count.

**Cost.** About 7 bytes in a close. By `join LINK` the older build still counts a ballot that was cast in time beyond a cut, as it always did.

## Its `host` went to an earlier meeting

**Found by** a tester of that fix. Only the meeting in use was marked, so the older build passed over it, and went back to one that the folder had hosted before. Plain `join` did the same.

**Fix.** The first save marks every link in the folder, the others first. They keep their order and their times.

**Test.** `StateFolder.MarksAllItsOtherMeetingsToo*`. The real build went to the earlier meeting before, and now exits 1 for both commands.

## By the link

This stays open: `known.older-build-by-link` shows 1 to 1 for a vote that was closed at 1 to 0. That build's path from `join LINK` to its first answer was read whole. It takes every missing, unreadable or damaged file for none, and needs no stored link. Only these stop it:

| what the folder would have | why not |
| --- | --- |
| a `store` that is no folder, or has another name | Backups and scripts name that folder, and it is a change of the stored format. |
| mode 1720, on either folder | The folder is promised to be private, and the check of that promise reads those bits. Copies and Windows lose the mode. |
| something else in the place of `api.sock` | Clients need that place while the node runs, so a crash leaves no bar. It unlinks a link to a socket too, and `--socket` goes round it. |
| a folder among the reports in `calls`, on which it should throw | That is a crash with no reason given, after it has stored the link without its mark. Programs that read those reports would trip over it. |
| a century in `cap-debt` | It hangs with no word. |

Nor can a close's date be chosen so that the older rule counts right: a late ballot may have been taken before one that counts. So no mend keeps both the format and the folder's privacy.
That build reaches no newer node, and it marks such a count with "1 of these were still on their way at the close".
