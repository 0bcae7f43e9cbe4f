# On Windows a log was replaced though it could not be kept, and a key that another program held was read as empty

**How it showed.** Under Wine, `Folder::replace` succeeded although the old file could be neither linked nor copied, as on a full memory stick. And a file that another program held for 200 ms was read as empty, which the state folder takes for a damaged key.

**Cause.** The copy's result was ignored, and the copy was never flushed. A read did not wait for a sharing violation to end, as a rename does.

**Fix.** The write fails unless the old file is kept, and a copy is flushed. A read of a small file tries 500 times, 10 ms apart.

**Tests.** `Platform.AFileIsNotReplacedIfItCannotBeKept`, `Platform.AFileThatAnotherProgramHoldsForAMomentIsReadAllTheSame`. Both fail without the fix only in `./dev ports windows`. Neither has run on real Windows.

**Cost.** A start waits for a file that is held. One that is held for longer than those 5 s is still taken for damaged.

**Found by** somebody during the round's mending. Who it was is not recorded.
