# A recording under `nohup` ended when its terminal closed

**How it showed.** `nohup tidemesh record call.mp4 &` stopped with exit 0 when ssh dropped. The rest of the call was not recorded.

**Cause.** The recorder took SIGHUP as a request to stop, even where it had inherited it as ignored.

**Fix.** It leaves an ignored SIGHUP ignored, as the node does.

**Test.** `Saving.ARecordingUnderNohupGoesOnWhenItsTerminalCloses`.

**Cost.** None.

**Found by** a tester of the clients.
