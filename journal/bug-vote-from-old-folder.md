# An old result passed for the whole one

**Found by** a tester of the record.

**How it showed.** A node came back with an old folder and reached nobody. `tidemesh vote` showed an open vote at 1 to 0 and exited 0. It had closed at 1 to 3.

**Cause.** With nobody to ask, a node called its own disk complete. Three commands added a warning, and `vote` did not.

**Fix.** One verdict for all commands, by seals and waves: [whole-by-evidence](whole-by-evidence.md). That node now names those who stayed, and exits 3.

**Tests.** `AnAnswer.IsNotWholeAtOneWhoLeftEarlyAndIsBackAlone`, `TheRecord.NamesWhoStayedAtOneWhoLeftEarlyAndIsBackAlone`.

**Cost.** A script that reads the record at a lone node must accept exit 3.
