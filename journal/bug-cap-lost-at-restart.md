# A cap that was set on the page was lost at a restart

**How it showed.** Somebody on a metered line set a cap in *Health*. After a crash or a restart the node had none, and uploaded all that the line would bear.

**Cause.** The cap was only in the node's memory.

**Fix.** A cap that a client sets is written to `cap` in the state folder at once. A node that is given none by a flag or the config file starts with that, and says so in its log. One that is given a cap uses it, as with `--name`.

**Test.** `StandingMeeting.ACapThatAClientHasSetOutlastsACrashUnlessAFlagGivesAnother`.

**Cost.** One more small file, which older programs ignore. The cap now lasts until it is lifted on the page.

**Found by** a tester.
