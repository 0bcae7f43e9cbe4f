# `watch` that was paused for 10 s ended the ffmpeg behind it

**Found by** an earlier round of testing, which listed it as a known issue and did not record whose find it was.

**Cause.** ffmpeg gives up after 10 s with no packet, and a paused process sends no reports.

**Fix.** `watch` forks a process that sends an empty report after each 3 s with no sign of life from it, and ends with it.

**Not taken.** A longer timeout on ffmpeg's command line, which would not mend the commands that people already use.

**Test.** `AReceiverOfRtp.AlsoWhileTheSenderDoesNotRun`.

**Cost.** One idle process. Windows has none.
