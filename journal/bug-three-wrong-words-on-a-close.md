# Three wrong words on a close

| found by | how it showed, and why | fix | test |
| --- | --- | --- | --- |
| a tester of the operator's tools | In the middle of an upgrade, a later close by 561f9996 turned a final 2 to 0 into 2 to 3. Any close by a date went before one that names its ballots. | The earlier stands. | `AVote.IsNotOverturnedByALaterCloseByADate` |
| a tester of the clients | A guest who had repeated a ballot at a second host read that it came too late, though it counted. The batch that the close names had not come. | No ballot is called late while a named batch is missing. | `AVote.CallsNoBallotLateThatAMissingBatchMayRepeat` |
| a tester of the core | Every close said that somebody was out of reach who had crashed weeks ago. It copied the note of a whole verdict. | A close on a whole verdict names nobody. | `AnEarlierCall.LeavesNobodyOutOfReachAtTodaysClose` |

The first drops the later close without showing it as disputed, since it has no counts.
