# A recording lacked most of a call, and called itself whole

**How it showed.** The recorder's node hung until Ctrl-C. The file had 6 s of 46, with no warning and exit 0. Other losses were told of once for each kind, with no time, and never changed the exit status. Voices that were held back behind the six loudest were not told of at all.

**Cause.** Everything that the recorder noticed came from the node's own notices, so silence was no loss.

**Fix.** It uses `Breaks`, as the bridge does. `LossReport` keeps when each loss was. At the end the command lists them and fails, and the page says so. After Ctrl-C it listens for as long as a cut takes to show. The status has `voices_capped`, which rises while six voices above 60 dB below full scale fill the places: the held voices themselves send nothing, and none is more than 3 dB above the sixth.

**What failed.** At first the recorder and the captioner both failed if their node was the first to come. That wait is now a loss only for a recording that ends before anybody has come. If the only other member crashes, both still report a cut: it cannot be told from one.

**Tests.** `ARecorder.Fails...`, `TheReportOfLosses.*`, `Gaps.Voices...`, `ManyMicrophones.AListenerIsTold...`. Two tests of `Gaps` made up a cut from the count of members alone, which a node's own guests also raise. They now name the lost members as out of touch, as a real node does.

**Cost.** The command ends up to 3 s later. It also fails if somebody who had nothing to say has crashed, or if exactly six sound at once among many microphones.

**Found by** a tester of the connectors.
