# The transcript of a restored backup passed for whole

**Found by** a tester of the operator's tools.

**How it showed.** A backup was made while the organiser's node ran and nobody had come. After the call it was restored to a fresh folder. With no node running, `transcript` printed the day before, and exited 0.

**Cause.** The saved transcript took each run of that folder for accounted for, and never asked whether the folder was a copy.

**Fix.** `StateFolder::read_home` finds what a start would, and writes nothing. A copy's transcript exits 3 until its node has caught up, and a run that was elsewhere is awaited like any other.

**Test.** `ABackup.HasNoWholeTranscriptWhereverItIsPutBack`, on a real node, failed without the fix.

**Cost.** `transcript` exits 3 on a copy that is kept as an archive. It prints the lines all the same.

## Two more in the same place

The same tester found both, each with exit 0.

- **At a node that is kept out** the command fell back on the folder, and forgot that a call was going on. It now exits 3 whenever a node runs that is not in, or does not answer. `TheRecord.OfCaptionsIsNotWholeAtOneWhoStayedLast*`
- **In a folder of 561f9996**, whose runs wrote no seals, nobody seemed to have stayed later. Open visits now count too, as they do for a running node, and removed members do not. `AFolderWithVotesFilesAndCaptions.HasNoWholeTranscript*`
