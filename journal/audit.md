# The audit's runs

[The audit](../check/audit.md) was written from the documents alone. This is every run of it, bad ones included.
All were on a 32-core machine, which other work kept busy (load 20 to 80) until run 7. Lag is the audit's own 99.9th percentile; above 10 ms timing does not count.

| run | nodes built from | lag | frames played | on time | promises 1-4 | other checks that failed |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | aa55538 | 5 ms | 1,539,626 | 99.944% | held | `strangers`, `bad-requests`; `stalled-client`, through the audit's own fault |
| 2 | f89cf69 | 6 ms | 1,585,101 | 99.956% | held | `strangers`, `bad-requests` |
| 3 | 43a57e1 | 7 ms | 1,762,915 | 99.961% | held | `strangers`, `bad-requests` |
| 4 | f9adc87 | 4 ms | 1,761,935 | 99.955% | held | none: all 29 passed |
| 5 | 7f07ffd | 2 ms | 1,761,568 | 99.966% | held | none: all 29 passed |
| 6 | 82c1e86 | 3 ms | 3,266,644 | 99.915% | **3 broken**: 5 of 2,111 `recovery` windows | `caps`, through the audit's own fault |
| 7 | b78a635 | 1 ms | 3,262,727 | 99.926% | **3 and 4 broken**: 1 of 2,109 `recovery` windows, 1 of 40 `steady` stretches | none: 32 of 34 passed |
| 8 | e2082f5 | 1 ms | 3,268,439 | 99.944% | held | **`full-rate`**, in one stretch of four: 33 of 34 passed |
| 9 | "rate: news ends a rest only if the price moves with it" | 1 ms | 3,263,526 | 99.925% | **3 broken**: 2 of 2,109 `recovery` windows, at 158 s | none: 33 of 34 passed |
| 10 | 460a8af | 1 ms | 3,261,109 | 99.926% | **3 broken**: 1 of 2,111 `recovery` windows, at 78 s | none: 33 of 34 passed |
| 11 | e9fe172 | 1 ms | 3,259,213 | 99.917% | **3 broken**: 1 of 2,109 `recovery` windows, at 207 s | none: 34 of 35 passed |
| 12 | 9f29b8e | 1 ms | 3,254,917 | 99.902% | **3 broken**: 7 of 2,055 `recovery` windows, at 38, 158, 166 and 223 s | none: 34 of 35 passed |
| 13 | 7983df4 | 1 ms | 3,259,163 | 99.926% | held | none: all 35 passed |
| 14 | 1819b1d | 1 ms | 3,256,807 | 99.892% | **3 broken**: 12 of 2,057 `recovery` windows, at 142, 158, 166 and 223 s | none: 34 of 35 passed |
| 15 | bfd328f | 1 ms | 3,256,266 | 99.926% | **3 broken**: 7 of 2,053 `recovery` windows, at 38 and 142 s | **`full-rate`**, in one stretch of four: 33 of 35 passed |
| 16 | e91b462 | 5 ms | 3,256,117 | 99.946% | **3 broken**: 1 of 2,109 `recovery` windows, at 207 s | **`full-rate`**, in the same stretch: 33 of 35 passed |
| 17 | c7d8af0 | 2 ms | 3,252,350 | 99.944% | **3 broken**: 1 of 2,105 `recovery` windows, at 223 s | **`full-rate`**, likewise: 33 of 35 passed |
| 18 | 83c42f0 | 2 ms | 3,257,566 | 99.952% | **3 broken**: 1 of 2,078 `recovery` windows, at 64 s | **`full-rate`**, likewise: 33 of 35 passed |
| 19 | 2c18ec6 | 6 ms | 3,255,439 | 99.952% | held | **`full-rate`**, likewise: 34 of 35 passed |
| 20 | 43b6577 | 6 ms | 3,255,679 | 99.956% | held | **`full-rate`**, likewise: 34 of 35 passed |
| 21 | 58a699c | 2 ms | 3,262,095 | 99.953% | held | **`full-rate`**, likewise: 36 of 37 passed |

Runs 9 and 10 were a developer's, and both exited 1. In run 9 a camera played 1,694 of 1,740 frames and a viewer 470 of 480; in run 10 a camera played 1,762 of 1,800.
Their records were judged again independently, with the same result. Run 11 added the check `status`, and left the story as it was.
Run 12 followed a change to the source's clock, which was not aimed at what run 11 found. Run 13 followed another, and one to guardians, which was.
**Its pass does not show that findings 6 and 7 are cured.** The phone still misses 17, 13 and 3 frames in those seconds, so the cause that was guessed is at most a part.
Nothing was changed for thin relays: this time their cut happened to last. Four of the last five runs broke promise 3, each in different windows but for 158 s.
Run 14 followed a change that was aimed at thin relays (0e043c9), and one more to the source's clock. It exited 1, with more failed windows than any run before: see finding 8.
Run 15 followed a change that cuts rates on thin relays again (39c6247), and one to a gateway's bursts. It exited 1: see finding 9.
Runs 16 to 18 were a developer's, and their failed windows were found again independently from the records. Run 17 followed a fix to the processor's gauge, for finding 6,
and [changes to requests and gateways](wasted-rounds.md). Run 18 followed one for finding 10, and run 19 one for finding 11 and two others. **All four exited 1.**
Run 19's worst window played 99.2%, but it was the first since run 13 to keep promise 3.
Run 20 followed the last two changes of behaviour, to requests (cbede1c) and to targets (43b6577). **It exited 1** on `full-rate` alone, with means of 330 to 337 for all eight cameras, lower than in runs 15 to 19.
It kept promise 3 with one frame to spare: at 158 s the phone 35 played 295 of 300 frames of speech (98.3%). The worst window of video played 99.4%.
Run 21 followed changes to targets, gauges, clocks and routes. **It exited 1** on `full-rate` alone, with means of 341 to 346 for all eight cameras from 147 to 153 s.
Its worst window played 99.4%, and its worst pair 99.5%. Two checks were added before it, for new sentences in docs/rates.md, and both held: `still` and `longer-path`.
For the second, the slow relay is asked for its status four times a second; the story is otherwise the same. The audit had eight cores to itself, while simulations filled twenty others.

Run 3 added two things, and took nothing away: a clock of its own for each node, and a last chapter in which a relay turns slow.

Run 6 kept those 169 s as they were, and added four phones and 95 s more: their guardians are killed and frozen, a relay is starved of its processor, and upload runs short.
The phones also make the old chapters harder, by an eighth more watching with next to no more upload.

## Findings

1. **A replayed answer draws a hello.** A stranger who resends a 60-byte answer from its own address, *after* the original was delivered,
   is sometimes sent a hello of 272 to 291 bytes, which took public-key work. Six times in run 2 (1,708 bytes; 1,198 in run 1, 2,581 in run 3),
   each within 2 s of some node's restart. docs/security.md allows that only to a copy that gets in ahead, and docs/protocol.md says that each greeting is taken once.
   It is no amplifier overall: those six cost the stranger 3,466 replayed answers.
2. **`set_name` accepts bytes that are not UTF-8**, and changes the name. docs/api.md says that text is UTF-8, and that a bad request is refused.
3. **`publish` accepts a `handed_at` a minute in the future**, which cannot be the client's clock reading. The documents do not say what becomes of such a frame.
4. **Thin relays at about 1.6 times their region's demand keep full rate, and lose frames** (run 6). Once the four strongest members had left or been capped, two regions' gateways
   ran at 80 to 90% of their caps for half a minute. Targets stayed at 400, and viewers played as little as 96.0% in the 2 s after a grace. When one more relay turned slow,
   targets swung between 290 and 400 every second and a half.
5. **A starved node goes on sending parity,** by its own counter: about 5% of its upload, as before it was starved. It may all be parity that it relays for others.
6. **A phone that was frozen for 8.5 s loses frames for 3.5 s after it wakes** (run 11). It played 470 of 480 in the 2 s after the grace, one too few. Nine of the ten were single frames
   that nobody else missed, from six cameras; the tenth was a key frame that eight others in its region missed too. It missed 20, 12 and 6 frames in successive seconds, and 11, 9, 3 and 13, 11, 1 in runs 9 and 10, which passed there.
   So it is no accident. The likely cause, read from the code afterwards and not proved: the phone takes its own pause for its guardians' silence and dismisses them for 20 s,
   while its three earlier ones are still dismissed for a freeze of 0.13 s. Those three are its guardians again once their 20 s are over.
   Run 12 passes there, with the same tail (13, 11, 3) although it kept its guardians through the short freeze, so that part is not needed. Run 16 failed there again, with 470 of 480.
   **Fixed:** it was then traced to the processor's gauge, and the tail is gone in runs 17 to 19 (see below).
7. **Finding 4 is not cured** (run 12). When a thin region's busiest relay turned slow, targets were cut 2.4 s later and were back at 400 a second after that, with the region's relays at 76 to 90% of their caps.
   Three viewers played 96.5 to 97.1% after the grace, and two of them 97.6 and 97.7% after the undoing's. Two other windows failed too: a viewer played 411 of 420 after three relays were killed under a flood
   (all nine sent within 0.4 s, 3.5 s after the kill), and another 469 of 480 while its region's busiest relay was starved (the whole region missed five of them). Not fixed.
8. **Nor is it cured by asking for more room before a cut ends** (run 14). Eleven of the twelve failed windows are viewers in one region, after its strong members had left or been capped.
   At 142 s, after relays 19 and 23 were capped at 600 kbit/s, viewers 5, 20 and 23 played 96.2, 97.1 and 96.9%. At 158 s, with relay 26 slower by 120 ms, viewers 8, 20 and 23 played 96.2, 96.0 and **95.0%**.
   At 166 s, after that was undone, viewers 8, 20, 23, 26 and the phone 35 played 97.5 to 97.9%. The three cameras that were looked at were cut to between 320 and 340 at 155.6 to 155.8 s,
   and were back at 400 within 0.7 to 2 s. The twelfth window is at 223 s, while relay 15 was starved: camera 7 had 1,822 of 1,860 frames played, one too few.
   One run cannot say whether either change made this worse, or run 13 was lucky. Not fixed.
9. **Cutting rates on thin relays again costs full rate, and promise 3 is still broken** (run 15). At 142 s, after relays 15 and 23 had left and 11 and 19 were capped at 600 kbit/s,
   four viewers in one region fell short: 20 played 468 of 480, camera 2 played 410 of 420, and 11 and the phone 35 each 470 of 480 (97.5 to 97.9%). Every camera had been cut within a second of the caps.
   At 38 s, after relays 11, 15 and 19 were killed under a flood, three in another region did: camera 3 played 410 of 420, viewer 12 469 of 480, and the phone 33 470 of 480 (97.6 to 97.9%). Run 12 failed there too.
   `full-rate` failed for all eight cameras from 147 to 153 s, with mean targets of 357 to 364 against 400, in the stretch where run 8 failed it.
   The cut now lasts: targets fell to between 313 and 328 after relay 14 turned slow, and were back at 400 only at 170 s, when the upload returned.
   The windows at 158, 166 and 223 s held, which one run cannot show to be a cure. Not fixed.
   In runs 16 to 19 the windows at 38, 142, 158 and 166 s all held, at 98.8% or more. `full-rate` failed in each, for all eight cameras, with means of 340 to 359. That cut is [kept on purpose](wasted-rounds.md#what-did-not-help).
10. **A starved relay's whole region misses frames for as long as it is starved** (run 17). At 223 s the phone 33 played 470 of 480, and nine viewers missed three of those ten. Run 16 passed there with no frame to spare.
    **Gone after the first second** in runs 18 and 19, but only after the fifth in run 20, whose windows there held.
11. **Whole regions miss single frames of one camera while two relays are frozen** (run 18). At 64 s camera 3 had 1,703 of 1,740 played: three frames, missed by 17, 10 and 10 viewers.
    Run 19 froze the same two after a change that was aimed at this, and held. Three frames are too few for one run to show a cure.

Video frames missed, from the records, grace or not. The phone is sent 240 a second, and the starved relay's own misses are left out.

| run | the woken phone: first second | the next three | the starved relay's region: first second | the next four | the last five | both other regions, last five |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 98 | 15, 6, 4 | 212 | 120 | 119 | 3 |
| 17 | 92 | 0, 0, 0 | 220 | 66 | 100 | 2 |
| 18 | 90 | 2, 0, 0 | 59 | 1 | 7 | 1 |
| 19 | 113 | 0, 0, 1 | 137 | 16 | 3 | 12 |
| 20 | 111 | 0, 0, 1 | 107 | 69 | 0 | 11 |

Both still lose frames in the first second, which promise 3 does not cover.

## What went wrong in the audit itself

- The first forwarder was to rewrite ports with nftables. The kernel refused that in a user namespace, so it was dropped, and nodes use `--advertise`.
- In run 1 the stalled client was stopped by a signal, and its process ended without writing the rest of its record; the cause was not found.
  It now simply stops reading, for the same 14 s, and the audit fails loudly if any of its own processes dies. The check is the same.
- Run 1 did not record which kind of replay drew a reply. Each kind now has a socket of its own.
- Run 6 was the first to raise a cap, and `caps` held nodes to the old, lower one for a second more. The promise gives a node that second, and does not impose it;
  the lab's judge has always read it so. A lowered cap is checked as before, and somebody else checked the change. Judged again, that record has no breach in 9,266 node-seconds.

## What became of the findings

1. Copies of a greeting were let through on purpose, ten a second, so that a stranger who wins a race cannot keep a link shut. A copy of an answer must now
   come from a door or from a host that its sender has announced. `Stranger.DrawsNoHelloWithCopiesOfAnswersThatHaveArrived` drew 4,616 bytes before, and none after.
2. A name that is not UTF-8 is refused.
3. A `handed_at` more than 10 s ahead is refused. A nearer one counts as now, because a browser only estimates the clock.
4. Thin relays were given a lower goal, and run 7 fails in the same stretch, by less. Targets fall to 290 at once, are back at 400 after 4 s, and then dip every few seconds.
   One viewer played 97.5% in the 2 s after the grace, and one camera's target ranged from 375 to 400. The short region ran at 83 to 92% of its caps, and one 30 ms away at about 65%.
   A cut on thin relays was then made to last, and run 8 keeps promises 3 and 4 there, **at the price of full rate**: the cameras stay at about 340, in a meeting that has twice the upload that it needs.
   **So the audit still exits 1.** After those two failed runs docs/rates.md was narrowed, from 1.5 times the demand to 2 or 3 times in a region of thin relays, and by its new words run 8 is within what is promised.
   The check was not narrowed with it, since that would be easing a test because it failed. Runs 1 to 5 had full rate in that stretch, with four viewers fewer. We thought that the cure might be to borrow more from next door.
   It was [to use thin relays less](thin-relays.md). Run 9 has full rate, but was not cut when one more relay turned slow. Run 10 is right in both.
   It fails elsewhere: while one relay was mute and one deaf, a whole region missed four single frames of one far camera, which left it at 97.9%. Seven simulations of that fault never lost a region more than one frame of a camera, and the cause is not known.
5. docs/rates.md now says that a late node stops adding parity of its own. That cannot be seen from outside.

## Tests that were changed after they were written

Somebody who wrote none of them read every commit that changes a line of an existing test, and asked whether it is as strict as before.

| change | verdict |
| --- | --- |
| `UntoldShrink`: "drained" went from 30 ms to 30 ms and two datagrams | **Eased, and it hid a regression** (3,064 ms against 3,000). Restored, and the gauge was fixed. |
| One viewer's key frames: at most 18 a minute became under 30, when the limit moved to the viewer | **Eased.** The new design makes 22, and the bound is now 22. The old 18 is not met. |
| `Stranger.*`: a count within a tolerance became an exact count, without loss | Stricter on delivery, but a link that was down for part of the 5 s race would have passed. It must now send throughout, and a new test races under loss. |
| `ChaosSeed`: seeds 1-8 became twelve small ones | Not a way round a failure: seeds 1-8 still meet the assertion (at 69d5090; 1, 3 and 5 break promise 3 or 4, which it never checked). |
| The chaos draw: 300 seeds became 150 | Restored. |
| `Ration`: 12 s became 14 s | Follows a deliberate 2 s more of grace; the share asserted is the same. |
| `Meeting::first_behind` adds a host if the draw has none behind that NAT | No bound changes, and the test gets the host that it is about. |
| The page's patience: 20 s became 120 s | It bounds waiting only; no assertion is about time. |
| The page's large meeting waits for the viewer's own tile before it scrolls | As strict: one more thing must come true, and no assertion changed. |
| The audit's stalled client stops reading instead of being signalled | As strict: the node sees the same unread socket for the same 14 s, and the check fails unless frames were dropped. |
| tests/calls/unmet.txt | No floor was ever lowered. But it turns a failure into a skip: **every scenario listed there breaks a promise or an expectation.** |

The full run also found a fault: a downlink that was measured again while its queue drained was underrated, took its next burst for growth, and was flooded a second time.

Two fault tests sit close to their limits. `nasty/all-cable` failed at 69d5090 (one pair at 97.75%), and `ARelayThatCorruptsSymbols` with seed 4 at 3f88241 (98.99% on time against 99%).
Both pass at f9adc87, unchanged, after tuning that was not aimed at them. Their margin is thin, and the next change to routing may tip them again.

### From 1de9a27 on

The same reading again, commit by commit, so that a test that was written and then eased shows too. The agreed scenarios, the judge and the chaos draw did not change.

| change | verdict |
| --- | --- |
| `WithNoCaps`: a capacity under 80% of the link became 85% | **Eased, and it hid a fault** (80.9% at 82c1e86). Restored, and the prober was fixed. |
| `quick/cameras-together` was deleted in favour of the full-size one | **Eased, and it hid a fault** (two pairs at 97.5 and 97.9%). Restored beside it, and slow viewers now keep their guards while rates are cut. It passes on its own seed, but not on every other. |
| Short downlinks of 3,600 and 2,000 kbit/s became one of 3,000 | **Eased:** nothing said any longer that a small shortage sheds no camera. Both are back beside it. |
| `Goal`: the queue that must cut rates went from 8 ms to 14 | Follows a deliberately larger budget, so **the old 8 is not met.** It left the threshold anywhere from 1 to 14 ms; it is now held between 7 and 14, as narrowly as before. |
| tests/calls/unmet.txt | No floor was lowered. `moves` and `no-clusters` came off; `lopsided` came off, and went back with its old floor. **`quick/many-bottlenecks` was added as a test and put on the list five minutes later:** it breaks a promise. |
| `Mixes.*`, rewritten for guardians | Every old story is still told, the recovered header is now compared too, and three are new. A useless mix costs a 4-byte label more, as the format says. |
| `Protection.*`, for the parity budget | The same ages, losses and assertions, through the new interface. Where a mix used to count as a spare, only a spare now does. |
| `Memory.*` frees the simulator's spare packets before it measures | As strict: they are no node's memory, and the same 10% is now of a smaller heap. |
| `Batch`: stays doubled at 0.4 ms of oversleep, not 0.8 | Follows the lower threshold; it must still come back at 0.1 ms. |
| `ARelayThatCorruptsSymbols`, two of `Rates.*` | Stricter: they now also ask that no promise is broken, but for the liar's own pairs. |

### From a6c6be9 on

The agreed scenarios, the judge and the chaos draw did not change, and no fault test was eased. Three unit tests were, each along with a deliberate change of design.
Their old cases were restored, and **at e9fe172 all four fail.** They were dropped again in 9f29b8e, with the code unchanged, so **the old bounds are not met, and no longer tested.**
[docs/rates.md](../docs/rates.md) states the new ones for prices and targets.

| change | verdict |
| --- | --- |
| `OneUplink`: the fall that must be followed went from 300-170 to 300-130 | **Eased:** a fall to 170 is no longer followed at all without news. Restored beside the new one. |
| `Camera.*`: the fixture always reports news | **Eased:** without news a large fall takes 2.5 s, not 0.3, and a return to the ceiling 5 s, not 2. Restored as `...WithoutNews`. The first contradicts `AtRestIgnoresAPrice...`, so one of them must go. |
| `Batch`: 3 ms and then 0.4 ms of lateness became 0.9 ms | **Eased:** nothing said any longer that it stays doubled at 0.4 ms, and after the old sequence it stays so for 10 s, not 500 turns. Restored beside the new ones. |
| `PriceLoop.*` pass news | As strict: the real detector makes it from the model's own supply, and it is delayed like the price. Limits, timing and seed are the same. |
| `ChaosSeed` | Stricter: the same seeds and one more, and no negative margin. |
| `chaos` counts `no-way` seeds apart | Sound: it errs towards contact, leaves no other breach excused, and such a seed still exits 1. It counts the impossible frames as played rather than leaving them out, which flatters the rest of a pair's share a little. |
| `fuzz/node`: a second kind of call, and 5 ms on the wire | Wider, but a call that never started would have passed untried. That now fails; it does start. |
| `Pacer.*`, `Protection.*`, the API's session, the other fuzz targets | Moved or renamed only. |
| The mesh's tests | One is new, and none changed. |
| tests/calls/unmet.txt | No floor was lowered, and three scenarios came off. |
| `SourceClock.ANewLinksDoubt...` was added in 7983df4 and deleted in 1819b1d | It went with the rule that it tested, which broke promise 2 ([time.md](time.md)). No older test changed. What replaced the rule came with no test of its own. |

### From e91b462 on

Up to 43b6577, **no test was eased or deleted.** The scenarios, tests/calls/unmet.txt, the judge, the fuzz targets and the audit's code did not change.

| change | verdict |
| --- | --- |
| `Gcm.*`: its body moved to a header, to serve the simulator's cipher too | As strict: the same seed, sizes, forgeries and assertions. |
| `ChaosSeed` | Stricter: the same seeds and two more. |
| `Clocks.StayHonestWhenTheLastMileShortensWhileAQueueHidesOneWay`, itself new: 20 s to recover became 10 | Stricter: the same 3 ms must be met sooner. The clock's honesty is watched for 10 s less. |
| `chaos --clocks` | A second draw beside the old one, which is untouched. Its meetings are judged in the same way. |
| All else, in the tests of clocks, gauges, targets and routes | New cases only. |

Unchanged is not the same as safe: `nasty/lopsided` failed once meanwhile, and [passes again only because its seed was shaken](wasted-rounds.md#what-is-left).
The clock's unit tests [miss a limit on other seeds more often than before](time.md). The two seeds that were known to have a negative margin were then in no test; they are now.

### From 7a046de on

Up to 58a699c, no older scenario, seed or floor changed, nor did the judge. **Two unit tests were eased with a change of design, and one new scenario's failure became a skip.**

| change | verdict |
| --- | --- |
| `Camera.FollowsALastingChangeThatMadeNoNews` became `...ThatWasTooSmallForNews` | **Not as strict.** The figures are the same, but the camera is now told of a change before each step, as only a newcomer makes a node do. The old test fails: the target does not move. A fall within 3 s and a return to the ceiling within 6 s, with no sign at all, are **no longer met or tested.** |
| `Camera.FollowsAnUndoingThatMadeNoNews` became `...WhosePriceComesOnlyAfterItsNews` | **Not as strict.** The undoing now comes with news. The old test fails in the same way, so a return within 6 s without news is **no longer met or tested.** |
| That replacement, in a7d1738: within 1 kbit/s of 315 became within 3 | **Eased,** in a commit about something else. Its first form fails, at 313.4. The miss is harmless, and it gained a bound of 15 kbit/s after 1 s, but the old 1 is not met. |
| `Camera.WithNoSignOfAChange...`, new | Stricter the other way: no price may move a still target for 28 s, and a lasting fall must within 32 s. It states the new design, and does not stand in for the two above. By [docs/rates.md](../docs/rates.md), that wait has cost 8 to 14% of frames. No test that was changed here bounds that cost. |
| `nasty/mostly-walled`, new, was put in tests/calls/unmet.txt after it failed | **Eased: a failure became a skip, and the system was not fixed.** Its file and seed are untouched. It keeps every promise and plays 99.996%, at 189 kbit/s against 200. A broken promise, or under 99.5% on time, still fails it. **Its rate now has no bound at all:** 100 kbit/s would be the same skip. (After this review it was given a floor of 185. It is still a skip.) |
| The column `kept` in tests/calls/unmet.txt | Stricter than the list was, for that one row. The four older rows have the same floors and the same treatment. |
| `ChaosSeed`, `ClockSeed` | Stricter: the same seeds and three more. Two of them are those that had a negative margin, 70109 and 3313. |
| tests/mesh/clock_test.cpp | As strict: braces only. |
| `Findings.NobodyWaitsForAWalledCamerasDeadAnchor`, itself new | Stricter: the same 450 ms for each of five casts, not for their median. |
| `chaos` counts `no-way` seeds by a finer rule | **It excuses more,** since it now knows who gave each invitation and what an empty disk forgets. One played frame that it calls impossible refutes it, and such a seed still exits 1. Counts of `no-way` from before and after are not comparable. |
| All else | New cases and scenarios only. |

## After signed frames, the new clock bound, the line estimator and sites
Two runs of the unchanged harness at `5e8913c`, both valid. Other tests shared the machine for the first two minutes of the first. Both exit 1.

| check | first | second |
| --- | --- | --- |
| wrong frames, of 3.2 million; late or misordered ones | 0; 0 | 0; 0 |
| on time | 99.944% | 99.923% |
| recovery, caps, steady rates | held | held |
| `rejoins` | **1 of 50 failed** | **1 of 49 failed** |
| `full-rate` | **8 of 32 failed** | **8 of 32 failed** |
| `fair` | held | **150 against 169 kbit/s** |

- **`rejoins` is probably a new fault.** The distant node 27 played no frames in either run, and passed in run 21. Promise 3 does not cover it. We suspect what the
  [new clock bound](standing-queues.md) takes off a far node's deadline, but have not traced it.
- **`full-rate` got worse:** targets were 293 to 313 kbit/s, where run 21 had 341 to 346.
- **Chat that is shown as sent survives.** In 16 rounds of 8 nodes under video load, all were killed, and the sender and two holders lost their disks. None of 429 messages was lost.

## `rejoins`, traced
Node 27's nearest peer is 190 ms away, round trip, and the clock bound never believed a line idle beyond 1.2 deadlines. So it kept 95 ms off its deadline for good. A [load probe](standing-queues.md#a-queue-that-keeps-still)
now tells such a path from a still queue, and that limit is gone. In one run with it node 27 played 84,645 frames, `rejoins` held, and none of 3.2 million frames was wrong, late or misordered.
That run's host was crowded (18 ms of lag), so its timing checks do not count. `honest` failed in it: one node counted 231 bad messages, and one phone 2 corrupt frames. Neither was traced.

## After one price, the failure detector, thumbnails, guests and the load probe
Two runs of the first story, with its limits, timing and seeds unchanged but for `wire`, which is stricter. Both are valid, and **both exit 1 and break promises 3 and 4.**

| check | b2521b4 | 2d11017 |
| --- | --- | --- |
| lag | 5 ms | 3 ms |
| wrong frames, of 3.2 million; late or misordered ones | 0; 0 | 0; 0 |
| on time; the same without the first 14 s | 97.454%; 99.936% | 98.227%; 99.946% |
| `on-time` | **222 of 363 pairs failed** | **193 of 363** |
| `steady` | **7 of 40 failed** | **2 of 40** |
| `still`, which [rates](../docs/rates.md) no longer promises | **9 of 40 failed** | **2 of 40** |
| `full-rate` | **8 of 32 failed** | **7 of 32** |
| `honest` | held | **4 of 414 failed** |
| the other 32, with `recovery`, `caps`, `fair` and `rejoins` | held | held |

- **Joining together has become slow, and that is new.** When 34 join at once through a host that is capped at 1.5 Mbit/s, 16 and 12 of 33 members got no frame until 7 to 13 s,
  and 7 to 9 s. Meanwhile some knew only the host. Without the first 14 s, no pair fails. It does not always happen: in the second story, below, all had frames within 2.5 s. The cause is not traced, but it seems to have come with the [load probe](standing-queues.md)'s commits.
  This is the slowest first frame when only the story's opening is played, on crowded cores, and leaving out the distant node:

  | 423633c, before the probe | 04972aa, with it | 2d11017 |
  | --- | --- | --- |
  | 3.5, 4.3, 4.3 and 4.3 s | 3.3, 3.1, 11.5 and 14.0 s | none within 14 s, for somebody in each of four runs |

- **Targets are not steady.** In both runs a camera or two was still low at 10 s, after the slow start. At b2521b4 six also swung between about 295 and 385 kbit/s on thin relays, from 147 s.
  At 2d11017 they stood still there, most of them near 370.
- **A phone counted six corrupt frames,** some time between 76 and 132 s, though every member was honest. It played none of them. That is not traced either.
- The distant node plays again after it joins.

**The second story** ([thumbnails, orders and chat](../check/audit.md)) is new, and has run twice.
At 2d11017 all 17 checks held: 592,619 frames played, 99.962% of thumbnails on time, and no confirmed message lost or order disobeyed. Its first run, at 09b21b8, was invalid for timing (15 ms).
It also failed `stalled-client`, through the audit's own fault: this story kills that client's node, so the check is left to the first. All else held.
A node that restarts from an old folder accepts its own client's frames for a tenth of a second, before it learns of the order against it. Nobody received one.

### Tests changed from b17c86d to 2d11017
The agreed scenarios did not change, and no floor was lowered. The old tests of `Camera` were run against the new target, without their news: **6 of 14 fail.**

| change | verdict |
| --- | --- |
| `Camera.AtRestIgnores...`: a price of 215 to 310 about 250 became 235 to 285, and its leaps of 2 and 4 s went | **Eased.** The old one fails. |
| `Camera.IsStillWithinTenSeconds...` and `WithNoSignOfAChange...` were deleted | **Not met, and no longer tested.** They were what held promise 4 against a sliding or wandering price. The new tests ask for quicker answers instead. |
| `Camera.FollowsAnUndoing...`: within 15 kbit/s after 1 s became within 5 after 2 s | **Eased.** The old one fails, at 282 of 315. |
| `Camera.NewsThat...` and `MakesUpForARise...` were deleted | They went with news. Both fail. |
| `Camera.ReturnsToItsCeiling...` was eased, and `StopsFollowingAPrice...` deleted | Both are back word for word, and pass. |
| `OneUplink.*`, `Goal.*` and `HeededPrice.*` were deleted | **Not as strict.** No unit test now gives a target its own uplink's limit, or says that a rush of repairs or the peak at the start cuts little, or that a hopeless minority is left out. `Shortage.*` tests a bridge and one liar. |
| `StartingRate`: full rate with 1.5 times the upload became 1.55 | **Eased,** a little. |
| `Protection.*`, `Spares.*` and `AWard.*` became `Redundancy.*`, `RepairSymbols.*` and `APair.*` | As strict, with three exceptions. **`DoesNotAskALateProcessorForMany` has no successor,** nor have an outage's stragglers. Mixes must replace parity with 9 ms more to spare. |
| `Patience.*` became `Failures.*` | As strict: the same four bounds. |
| `PriceLoop.*` | As strict: the same limits, timing and seed, through the new rule. |
| `Forgery.NobodyIsShunned...`: nobody became nobody but the cheat | Sound. The promise is about honest members, a shunning outlasts the run, and the test beside it shows that the new probe sees one. |
| `lines/cold` started 0.75 s later | **Eased, and it hid a fault:** on its own seed nobody ever joined. Restored, and not mended. It is in no test run. |
| `gallery-thin`, itself new, lost its `switch_s` of 0.5 | **Eased.** It measures [up to 3.38 s](thumbnails.md). |
| `quick/gallery-guests`, itself new, was put in tests/calls/unmet.txt | **A failure became a skip.** It breaks promise 3 for far guests. |
| The page's `call.test.ts` looks for the delay in Health (2fe4b6d) | Sound, but weak. Only Health has that sentence, and only while speech plays. Any number passes, 0 too. |
| All else | Moved, renamed, stricter or new. |

The commits from 58a699c to b17c86d were not part of this reading.
