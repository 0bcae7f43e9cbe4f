# Members who swallowed their work got all of it back when their verdicts lapsed

**How it showed.** `swallowers` broke promise 3 on seed 3. A call of 50 with three cheats broke it in 6 runs of 12.

**Cause.** A verdict lapses so that the peer can be tested again. It was then trusted in full: as a gateway, between a source and its gateways, and with all the work that it claimed room for.

**Fix.** It is [on trial](failure-detector.md#on-trial) until it has carried some work. The same call now breaks promise 3 in 2 runs of 12, and freezes for 650 ms in a third.

**Test.** `APeerThatSwallowedItsWork.IsGivenNoStreamsUntilItHasRelayedAgain`.

**Cost.** A sound member that was given up by mistake is no gateway until it has relayed again, or for 48 s.

**Still open.** Those runs: `known.shaken/swallowers`.

**Found by** earlier work on the project. The review of b8965d0 listed it as known.
