# A meeting that began on the start page ignored its settings

**How it showed.** `config.toml` had `prove-deadline`, `deadline-ms` and `door`. A meeting that was started by `tidemesh start`, or by a double click on Windows, had none of them, and nothing said so.

**Cause.** `start` lacked those flags, and a setting that a command has no flag for is skipped.

**Fix.** `start` has them. A meeting that is chosen from the page's list keeps its own deadline.

**Test.** `CommandLine.AMeetingFromTheStartPageHasTheSettingsOfTheConfigFile`.

**Cost.** None.

**Found by** a tester of the operator's tools.
