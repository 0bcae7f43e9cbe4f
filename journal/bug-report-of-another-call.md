# The report was that of another call

**Found by** a tester of the operator's tools.

**How it showed.** Monday's report had Tuesday's title. In a meeting that had had no call, `chair report` wrote another meeting's.

**Cause.** The title was copied every second, call or no call. Saved calls were read without regard to their meeting.

**Fix.** The title is taken only while somebody receives. Only the calls of the folder's latest meeting are read. A report that cannot be written whole is removed.

**Test.** `OutageReports.KeepTheTitleThatTheCallHad` and `SavedCalls.GoOnThroughARestartButNotIntoAnotherDayOrMeeting`.

**Cost and limits.** For another meeting's report, go back to that meeting first.
