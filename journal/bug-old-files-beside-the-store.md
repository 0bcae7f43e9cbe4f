# An older version's files beside `store` were passed over

**Found by** a tester of the operator's tools, with the real 0.1.0 and 0.2.0.

**How it showed.** A backup of 0.2.0 was unpacked into a folder in which one start had failed. `host` founded another meeting.
And after going back to 0.2.0 by copying its files in, and upgrading again, that call's messages were gone and a removed member was in.

**Cause.** That a folder `store` existed was taken to mean that the move was done. A failed start leaves an empty one.

**Fix.** An empty store counts as none. If a meeting's files lie beside one that is in use, `check_one_store` refuses the start, and the commands that read the folder, and says how to choose.
A rename that fails now gives its reason, and so does a log that cannot be opened, which used to be a "Bad file descriptor".

**What we turned down.** Merging the two sets. They may be of two identities, and orders that 0.2.0 gave without the newer ones rank by other rules.

**Cost.** Somebody who runs an older program in the folder by mistake, and joins a meeting with it, must move its files away before the next start.
`IsNotMixedWithWhatAnOlderProgramWritesAfterwards` asked that such a start succeeds. It now asks that it fails, that both sets are unchanged, and that it succeeds once they are moved.

**Tests.** `OldFolder.OpensWholeIfItIsPutBackAfterAStartThatFailed`, `OldFolder.IsNotPassedOverIfItIsPutBackBesideALaterOne`.
