# A copied folder and its original displaced each other

**Found by** a tester of the operator's tools.

**How it showed.** Rita copied her folder to a new laptop while the old one ran `join --relay`. She was missing from the list in 7 to 20 looks of 30, and played 44 to 89% of the speech. Neither log warned.

**Cause.** Each run outbids any other run of its identity, and a handshake always displaces the one that is listed.

**Fix.** `TwinWatch`: a run that names this one, and outbids it again after being named, is alive. One of the two then leaves, says why, and exits with 4, which no service restarts. A relay gives way to a person, and else the newcomer does. Each holds out for longer the better its claim, so they need not agree.

The first try failed in all 40 seeds: the two heard of each other only about every 12 s, since nobody lists both. Now a member that displaces one tells the other as its link comes up.

**Test.** `Twins.*`, which passed 40 seeds and keeps four, and `Operating.OfTwoNodesFromOneFolderTheRelayStopsAndSaysWhy`.

**Cost and limits.** Both are disturbed for the seconds that it takes. Two that never meet are not noticed.

It was thought that `chat` could lack a message meanwhile. In ten runs on real processes, with both writing and everybody reading, none of some 3,100 answers that exited 0 lacked a confirmed message. The case `twins-chat` plays that.
