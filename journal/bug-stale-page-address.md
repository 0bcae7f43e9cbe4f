# `tidemesh start` opened the page of an earlier run

**How it showed.** A node was started from the start page, stopped, and started again with `host --no-page` or another port. `tidemesh start` then opened the old address, token and all, whoever had that port by now.

**Cause.** `page-address` outlived the run that wrote it.

**Fix.** A node deletes it as it takes the folder.

**Test.** `StateFolder.GivesOutNoAddressOfAnEarlierRunsPage`.

**Cost.** None.

**Found by** a tester of the operator's tools, while reading the code.
