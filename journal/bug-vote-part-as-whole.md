# A part of the ballots, or of the chat, passed for the whole after a cut

**Found by** a tester of the record.

**How it showed.** After a cut `tidemesh vote` exited 0 with about 20 of 1,001 ballots. Among 100 nodes, up to 24 gave the chat without a small side. Nobody waited for members who had restarted beyond the cut, and a relay that crashed there was never named.

**Cause.** Whole meant that no timer was running. Each wait had a limit, and covered only a sample of those who were back.

**Fix.** Every known run must be accounted for: [whole-by-evidence](whole-by-evidence.md). A wait that ends never gives whole.

**Tests.** `AnAnswer.StaysPartialHoweverLongABacklogTakes`, `.NamesThoseBeyondACutFromItsFirstMoment`, `.NamesARelayThatFellSilentWithNobodyAtIt`, `.IsWholeAgainOnceACrashedNodeIsBackWithItsFolder`; `DrawnAnswers.*`; the probe `vote-part-as-whole`.

**Cost.** Two kinds of entry, two messages and an exit code. An answer takes a few round trips, and some seconds just after a crash.
