# The report hid an outage

**Found by** a tester of the operator's tools.

**How it showed.** All lines dropped for 20 s of 42, and the report said that all heard well all the time. When three of five dropped, it named one.

**Cause.** Seconds in which nobody was known to receive were left out. And a parent stood in only for its silent child, not for those below it.

**Fix.** Members who are in no digest, and are out of touch, count as dropped. Time in which the chair's node has lost everybody counts as unknown, once the call goes on: the report says so, and does not count it as good. To call it bad would be false when only the chair's line dropped.

**Test.** `OutageReports.*` and `Reports.DoNotTakeTheTimeThatTheChairWasCutOffForGood`.

**Cost and limits.** A saved call may have the field `unknown`. Somebody with no link to the chair's node counts only once suspected, after about 10 s.
