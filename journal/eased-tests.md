# What became of the tests that were eased

A review of b8965d0 found 20 tests that had been eased, dropped or skipped (E), five promises that had been narrowed (N1 to N5), and nine limits that the documents
had gained after a run failed (N6 to N14). A test that begins with `known.` is expected to fail, and is among the README's known issues.

| # | what was eased | what became of it | test |
| --- | --- | --- | --- |
| E1 | a target that is still after 10 s, and ignores a wander | Back, and mended. | `Camera.IsStillWithinTenSeconds…`, `AtRestIgnoresAPrice…` |
| E2 | an undoing is followed in 1 s; no price moves a target for 28 s | The first is back, and mended. The second would forbid answering an untold shortage, which promise 3 needs. | `Camera.FollowsAnUndoingWithinASecond` |
| E3 | full rate at the start with 1.5 times the upload | Back, and mended. | `StartingRate.IsTheCeilingWith…` |
| E4 | `Goal`, `OneUplink`, `HeededPrice`, two of `Camera` | Their mechanism is gone, and what they promised is tested on the new one. Three [fail](bug-needless-cuts.md). A single viewer may no longer cut a camera, and room that has crept up is not taken after 30 s, which broke promise 4. | `OneUplink.*`, `Camera.FollowsALastingChange…`, `IsUnmovedByAChange…`, `LeavesRoomThatHasCreptUp…`, `Shortage.*`; `known.rush-of-repairs`, `known.hopeless-minority`, `known.wandering-uplink` |
| E5 | no more parity for a late processor, or for an outage's stragglers | Back on the new rule. The second failed, and is [mended](bug-stragglers.md). | `AViewerThatMissesFrames.*`, `APair.WeighsNoMoreForAnOutagesStragglers` |
| E6 | `gallery-thin` switches in 0.5 s | Back, and holds at 0.37 s. That run [misses other limits](bug-behind-eased-tests.md), and is too long for `./dev test`. | `gallery-thin`; `known.quick/gallery-thin` |
| E7 | four scenarios were skipped, whatever they broke | They still fall short, with their limits untouched. Each is now red if it breaks another promise than is listed, or promise 3 by more, or, but for the last, if it passes. The third runs 6 s longer: nobody had switched in it, so its limit on that could not be met. The last has a floor of 340 kbit/s, not 380. | `known.quick/churn`, `quick/slow-tail`, `quick/gallery-guests`, `nasty/worldwide` |
| E8 | `lines/cold` was in no run | Played, with all of `lines/`, and mended. | `call.lines/cold` |
| E9 | a relay that spoils speech is found out | The rule of two refusals is gone. The outcome is tested, and holds. | `ARelayThatCorruptsOnlySpeech.*` |
| E10 | 99.8% on time under forgery; a flood costs 1% | Both back. The second failed, and is [mended](bug-endless-announcements.md). | `Forgery.*`, `HostileMember.AnnouncingItself…` |
| E11 | an uncapped node's share of its line | Held to the 85% that was asked for since, in place of 90%. The old 80% was the old design's share. The first test misses on another count. | `known.shallow-cut`, `UplinkCapacity.WithNoCap…` |
| E12 | a removal and a mute in one run | Back beside the two halves, and holds. The two deaf members are cut apart, or one would serve the other. Three seeds, as 30 were only a trial. | `ChairingSeed.…HeedsARemovalAndAMuteTogether` |
| E13 | *Health* shows "64 ms" | Back, and holds. | `page.call` |
| E14 | speech goes on when there is no room | Back, and [fails](bug-speech-with-no-room.md). | `known.speech-with-no-room` |
| E15 | thin uplinks in `narrow-crossing` and `many-bottlenecks` | Back beside the newer ones, the second at half size. Both fail on some runs. | `known.limits/spread-crossing`, `known.limits/thin-bottlenecks` |
| E16 | 5 Mbit/s of download with a pin | Back, and holds at 4,980 kbit/s. That run is too long for `./dev test`. | `gallery-pins`; `known.quick/gallery`, which is just over its own limit on some runs |
| E17 | all 40 tiles are live at once | Back, and holds. | `page.guest_gallery` |
| E18 | another client's `set_thumbnail` is refused | It may now come before `set_camera`, so it is not refused. It changes nothing for the camera's client. | `SessionTest.AnotherClientCanNeither…`, `AThumbnailGoesWithItsCamera` |
| E19 | 18 key frames a minute; `Batch`; two of `Camera` | Back. The first is [mended](bug-one-viewers-key-frames.md), and [so is the second](local-health.md). | `KeyFrames.OneViewerAsking…`, `Camera.FollowsALargeFall…`, `ReturnsToItsCeiling…`; `Batch.StaysDoubled…` |
| E20 | bridges of 2 to 3.5 Mbit/s; a cut at 5 s | Each is now a test of one meeting, and holds. The drawn crossings of `bench/` are unchanged. | `Shortage.SoTheyDoAThinBridge`, `AndOneThatIsAllThatIsLeft…` |
| N1 | promise 2 excepted still queues | The exception is gone. What is still late is a bug. | `chaos.*`; `known.lopsided-and-wrong-clocks` |
| N2 | a transfer excused both directions | [Only its own](bug-lenient-judge.md). One scenario now fails. | `APair.ATransferThatRunsTheOtherWay…`, `DownloadsThatCameFirst.*`; `known.lines/download-first` |
| N3 | each size was a pair of its own | One pair, with nothing unscored at a change. | `TwoSizes.*` |
| N4 | guests made members ineligible | They no longer do. | `APair.WhatGuestsWatch…` |
| N5 | no switch met a limit on `switch_s` | [It misses it](bug-absent-figure-passes.md). | `Figures.ALimitOnSwitching…` |
| N6 | promise 4 excepted a link that shrinks untold | The exception is gone. Mended [in part](bug-overrun-lines.md). | `call.caps/*`; `known.limits/own-queue`, and `Found/ChaosSeed` 700007 |
| N7 | creeping room broke steadiness once | The exception is gone. Mended [in part](bug-restless-target.md). | `known.limits/untold-shrink`; `known.limits/restless` |
| N8 | rates rest up to a third low | Still so, and said in docs/rates.md. It breaks none of the four promises. | `Camera.IsNotLeftFarBelow…` bounds it |
| N9 | mostly walled meetings starve; loss of a half stops a camera | The first is an [open bug](bug-behind-eased-tests.md) now, and the second is [mostly mended](bug-loss-or-overflow.md). | `call.nasty/mostly-walled`; `call.limits/half-lost`, `known.limits/rationed`, `known.walled-unsteady` |
| N10 | a camera on 1 Mbit/s misses 2% | Its eligible pairs are held to 98%, and play over 99%. | `call.nasty/one-megabit` |
| N11 | a policer is overrun by a fifth; 85% is 87% | The first is a bug, and now a tenth. The second is mended. | `UplinkCapacity.WithNoCapNoSecond…`; `known.limits/jittery-policer` |
| N12 | the worst off may be 30% short, not 13% | Not restored: the band is 21%, and 30% at the ceiling. | `known.nasty/worldwide` |
| N13 | a resting target is still | Promised again, and mended but for limits that move far by themselves. | `Camera.AtRestIgnores…`; `known.wandering-uplink` |
| N14 | thin relays need 2 to 3 times the upload | Full rate is promised, and [missed](bug-needless-cuts.md). | `known.limits/thin-relays` |

Some tests had been too weak from the start.

| test | it now also asks |
| --- | --- |
| `ChaosSeed` | for promises 3 and 4. Six of its 17 seeds [break one](bug-behind-eased-tests.md): `known.chaos/*`. |
| `Cheats.ThoseWhoAnswerEverything…` | that no promise is broken |
| `page.guest_gallery` | for 90% of each camera, beside 98% of all. It has only 50 frames of each. |
| `page.deadline`, which is new | that a member's page and a guest's play 98% of each camera at 150 ms, and nothing late when they or their nodes stall. The other tests of the page keep their 2,000 ms. |
| `run.SmallCall`, `run.Accidents` | for all four promises. A run that is not valid is listed as skipped, and never passes. The accidents are simulated too. |

Later, a tester found that `page.deadline` passed a guest's page with no deadline checks: each stall came while a lost frame kept the cameras from being decoded. It now stalls only while every camera is live, and fails that page.

## A second reading, up to bf8af86

| what was rewritten | as strict as before? | what became of it |
| --- | --- | --- |
| the deaf encoder's test in `rates_test.cpp` | Yes. It is the one-seed form that had been a known bug, with the same limits. Two further seeds no longer run. | Kept. |
| `IsCountedLongBeforeThinLines…`: names lag at ten of twelve members, not at the first | Yes. That line only shows that the test tests something, and ten say more than one. The count is still exact at all twelve. | Kept. |
| the liar's head count | No. Nothing checked that a lie adds no more than one host can seat. | Back, and holds: `IsMeanwhileCountedTooHigh…`. |
| `SilentFeedsShutOutNoFeedThatSpeaks`, removed | No. The meter had tests, and one feed had `page.many_microphones`, but no test had feeds that send silence. | Back, with levels as the meter gives them, and holds. |
| `quick/file` | No. It went from 2 MB within 35 s to 1 MB within 55 s, and took 21 to 23. | Back as first written. Seeds 1 to 3 take 27.9, 22.6 and 23.3 s. |
| `check/all` and its README | Yes. The probes gained a seed, and nothing was dropped. Only the first seed reaches them. | Kept. |
| `ports.ts` restarts Wine's server after the kill | Nearly. No assertion changed, but a port that Windows itself kept would not show. Under Wine it [could not be told](ports.md) from Wine's own fault. | Kept. |
| the field line's note, from 950 to 200 Hz | No, but the old note was wrong: the codec alone [lost 4 to 7% of it](field-line.md), so it could not judge a line by 98%. It is a benchmark, and asserts nothing. | Kept. A steady low note is also what a filled gap imitates best, so its shares are of sound that was heard, and not of frames that came. That was not measured. |

**What one host has shown of a guest's line can make the next host's frames late.** The guest's word bounds a queue on its own line, and the next host takes it for a bound on the whole path, in place of its own probe.
With 20 ms each way, and 80 ms that a transfer keeps queued where only that host's path goes, the host stayed on the proof. Now it tells the guest that the way up takes 58 ms. If the wall clocks cannot witness, the deadline is 38 ms too long.
`AGuestsLastHop.…TakesNoQueueBeyondTheGuestsLine…` shows both. It was not tried on real processes.

## A second reader, from 561f9996 on

A second reader, who wrote none of them, read every changed line of a test, scenario, judge and floor.

| what was rewritten | as strict as the new promise allows? | what became of it |
| --- | --- | --- |
| `FileCommands.WhatIsSentOutlasts…`: exit 3 for 0 | No. Nobody had to be named. | All three who were killed must be. Holds. |
| `LongMeeting.*`: exit 3 for 0 | No. Any reason passed, and `chat --saved` could exit 0 on damage. | It must say that it is alone, and damage exits 1. Holds. Asking for that reason alone failed once in three runs: just after a start, a node named its own crashed run as silent. That is [mended](bug-own-crash-named-as-silent.md), and the test asks for it again. |
| `page.votes`, `page.telephone`: exit 0 or 3 | No. The killed node is back by then. | Exit 0 again. Holds. |
| `page.guest`, `page.captions` | No. Any reason passed, and in the first exit 0 too. | Exit 3, with the killed host alone named, or because others stayed. Holds. |
| `TheCaptions.CountOnlyFromWhom…` | No. It lost the line that is signed as of its term and timed after it. | That line used to be dropped, and was then shown unmarked. [It is marked now](bug-caption-after-its-term.md). |
| `known.three-swallowers`, `uneven-shortage`, `parity-fills-downlink` | No. They were ordinary tests, and their marks allowed a miss of any size. | Still marked. Now red under 96% for a pair, over 1.3 for the spread, or for a broken promise of another kind. |
| four more `open` floors | No. Only the table's `on_time` bounds these figures. | Still [open bugs](bug-under-the-floors.md). |
| `SimulatedGuests.OnMobileNetworks…`: its hosts' clocks are right | No, and it says so: the old form is `known.far-guest-with-wrong-clock`, and lateness is still judged in it. | Kept. |
| `Markers.ThatAreRightCostNoWait…`, removed | Yes. The wait is in the changelog, and must be exactly one picture. No picture may be spoilt, where one could. | Kept. |
| `TwentySlanderers` | Yes. All 30 must hear the slander, and the outcome's limits are the same. It no longer shows that slander has any effect, which is no promise. | Kept. |
| `OutlastARestart…`, `FromARunThatFindsNobody…` | Yes. They write at the first instant that a client could, and expect the same. | Kept. |
| `votes_test`, `vote-cut` | Yes. A close is final, so they assert the result at the close, and each late ballot. | Kept. |
| `catch_up_test`, `evidence_test` | Stricter on serving. Made-up members can now hold up a node with no witness, which is a known issue. | Kept. |
| `Guests.WriteOnOnceAMessage…` | No. It waited a second longer, and no longer looked at the receipts. | Its first timing, and no second refusal. Holds on six timings. |
| `gaps_test` | Yes. Only its input changed, and `LostTouch` checks that a node gives it. | Kept. |
| subtitles, saved calls, telephones, state folder | Yes. They follow the changelog. | Kept. |

**The cases of past bugs.** Those of `whole`, `past` and `saved` were compared whole with the scripts that first showed them, and the others by their verdicts. None was ported more weakly. But some verdicts had gone slack, because the product had moved:

| case | what passed | what it asks now |
| --- | --- | --- |
| `vote-from-old-folder`, `known-small-side`, `back-after-restart` | exit 0 with any note, and whole answers now have notes | exit 0 is whole |
| `known-silent-host` | any failure or warning | exit 3, and the host's id |
| `vote-changes-silently`, `vote-closed-twice` | a changed result, with a word of it | the first result, two late ballots, and the dispute |
| `vote-late-change-untold` | the word "late" anywhere, which is now a field's name | the voter's sentence, and the chair's rows |
| `guest-visit-misdated`, `clock-set-right` | wrong times, with a warning | right times |
| `leave-after-long-cut`, `recorder-silent-on-hung-node`, `paused-bridge-untold`, `engine-gaps-unmarked` | exit 0, with a warning | a failure, and the transcript's mark |
| `torn-log-fails-transcripts` | nothing: a member stayed, so the saved transcript rightly exits 3 | that member leaves first; exit 0 and both lines |

`vote-part-as-whole` takes exit 3 only for its reference count, during the cut, and checks that count. It is as strict.

**What had been eased before 561f9996.**

| what | today |
| --- | --- |
| `quick/door-rush` | Restored: 375 people, and its first limits. |
| `LostOrders` | Restored: it waits for 120 s. |
| floors of promises 3 and 4, and those that the table had lowered | Restored in `floors.toml`, and `./dev test` plays the quick scoreboard. Six are open bugs. |
| scenarios marked `--full-size` | Not restored. A call of 600 takes 11 to 23 core-minutes, and `slow-tail` still has no row. |
| `visits-true` | Restored, but for a row that says `or later` and that nobody saw end. |
| `ALiar`, complete after 45 s | Restored now. Holds on six timings. |
| `page.squatter` | Restored: it no longer waits until the tab has loaded. |
| a typist's line, with a warning | Unchanged. |
| a clock that a daemon holds wrong | Still `known.daemon-holds-it-wrong`. |
| `nat-by-host`, `known.false-pause` | Unchanged. |
| 3 escapes a second | Tried, and gives 1, which is the design. |
| bundles' overhead under 20% | Tried, and gives 22.6%. |
| `EveryMicrophoneIsHeard` | Not restored: the promise was narrowed. |
| `join_s` | Restored: the other size counts only once the tile has changed. |
| the audit's hiccups | Unchanged. |
| `Drawn`: two visits joined in one row | Restored: not if the run was seen to go. |
| `Drawn`: a member's own entries sent back to it | Unchanged. |

## A notice that rightly goes

`page.files_patience` cancelled a file just after its message had gone, and waited for the notice that it may be in the chat. The node's answer rightly takes that notice away, so on two busy cores the test missed it in 3 of 6 runs. It now keeps the message on the line until it has seen the notice, and asserts the same two things. It then passed 6 of 6 there.

## Two that failed now and then

`ARecorderAmongThree.AlsoIfThatShowsOnlyAfterTheEnd` failed in 6 of 16 sanitized runs on a busy machine, however long it waited before or after the freeze. Its page had never sent a frame. Once the page sends some first, it passed 20 of 20, and it now also checks the wording. The likely cause is that a viewer sees a gap only between two frames, and misses a stream's first. That is a fault of the product, and is not mended: the old test stays unchanged as `known.freeze-before-any-frame`.

`page.chairs_page_in_firefox` failed once on Firefox's own note that a WebSocket was interrupted while a page was loading, as its node was restarted. The page had thrown nothing, so the harness passes over that note, as it does those on WebRTC.

## With the keepers

Their author changed these. [The last reading](#a-reading-of-all-since-374181e1) covers them.

| test | what changed | why |
| --- | --- | --- |
| `sim.Memory.StaysFlatThroughMinutesOfChurn` | Eased: 3,600 bytes a visit, from 3,000. | It measures 3,239, from 2,600, since blocks are entries too. The hour's test has not been run since. |
| `ALargeVote` | Eased: 430 bytes a voter, from 400. | It measures 413, from 384, for the blocks. |
| `AVoteAmidFaults` | Eased: it waits up to 60 s for a damaged folder to be whole, and not 10 s. | |
| `AVote.ThatIsClosedOnBothSidesOfACut…`, `IsNotOpenedAgainByADismissal`, `NorIfThatChairWasAppointedAfter…` | The chair beyond the cut closes with `--now`. | A close with no majority is refused otherwise. |
| `missed_call_test`, `crowded_canvass_test` | Deleted. | They tested the deleted rules. `DrawnWeeks`, `keepers_test` and `verdict_test` play missed calls. Nothing in CI now has a crowd of hundreds ask at once: `DrawnAnswers.DISABLED_TakeSoLong` does. |
| `verdict_test`, `upgraded_test`, `DrawnAnswers`, the daemon's `verdicts_test` | Rewritten. A whole answer must hold what was saved, and no longer all that was taken. | That is the new promise. |
| `DrawnAnswers.AreWholeWhenever…` | It plays up to 40 more seeds until it has had each kind of verdict. | Its six had no partial answer. |
| `Leaving.HandsOverTheMessagesAndVisitsOfOthersToo` | The deaf member is the last, and not the chair. | Without the chair nothing is saved there. |
| `EachDiskOperation`, `saving_test`, `store_test` | The reason may go on to say who must come. | The exit code is the same. |

### With offers

Their author changed these too. The second reader of the table above asked for the last four rows.

| test | what changed | why |
| --- | --- | --- |
| `ALargeVote` | Restored: 400 bytes. | It measures 376. |
| `AVoteAmidFaults` | 40 s, from 60, and the answer must be as of now. Not restored to 10 s. | Its wiped node fetches some 70 blocks at 2 kB/s, in 7 to 28 s. |
| `reunion_test`, and the page's test of `-earlier-calls-incomplete.csv` | Deleted. | They tested the deleted waits, and words that no node sends. |
| `ThinHolders`, `Completeness.IsNotClaimedWhile…` | Eased: a complete display must hold what was saved, and no longer what was pending beyond a cut. Their disks now work. | That is the keepers' promise. All must still come in the end. |
| `ALiar` | A liar never takes *complete* away, and is named 30 s after its trickle ends, and not during it. | The wait that it prolonged is gone. |
| `EarlierCalls.ReachAChairWhoMissedOne…` | The members are regulars first. | Otherwise the missed call was never saved, and only its stub failed the answer. |
| `EarlierCalls.AreNotAwaitedForAStub…` | Stricter: no removal is needed. | |
| `Sent.CountsTheDiskOfAMemberToWhomThereIsNoLink…` | It counts copies, where it expected `sending`. | `delivered` now means saved. |
| `ARecorderAmongThree.NamesAListener…`, `IsNotSureEither…` | Eased: a muted listener's crash exits 0. New tests have a speaker, and a majority. | [The call is where the keepers are](speech-at-its-source.md). |
| `AnEngine` | It no longer looks for the engine's file. | That is gone. |
| the oracle | Stricter: it checks the keepers' disks, and ballots as commands confirm them. On carrying on it also forgets what the organiser has only as a stub. | |
| `DrawnAnswers`, `AnAnswer`, `AnOldCall` | Stricter: visits are judged, any node's word of *saved* counts, and a present majority allows no `as_of`. A hundred ask at once. | |
| `own_crash_test`, `visits_test`, `votes_test`, `assembly.h` | Missing from the table above: the first rolls back only the last write; `StaysNamedIfItBringsAnOldFolder` is deleted; `NorByAChairWhoLeftLast…` is inverted; leavers go in another order. | They follow the keepers' promise. |
| `DrawnAnswers` | Missing from the table above: it no longer plays snapshots of whole disks. | `known.disk-snapshot` |

## The long loop's settling

**This one is eased.** `frames.quick/long-loop` held `settle_s` to 6 s, and took 6.2. That figure is now an open bug, `known.floors/quick/long-loop`, and the scenario's other floors hold as before.
It was marginal already: on four timings each, 374181e1 took 5.6, 5.7, 5.8 and 6.1 s, and the code that failed 5.8, 5.9, 6.1 and 6.2. So it may have grown by 0.2 s. That was not bisected.
Cameras are cut at 20 s, undershoot to 215 kbit/s at 24 s, and are back at 273 by 27 s. The mend would be a smaller undershoot.

## Three unlucky calls

**These are eased.** `call.limits/half-lost`, `call.nasty/one-near-anchor` and `call.outages/bucket-relapse` are now known bugs, which may each fail in one way. [Their entry](bug-three-unlucky-calls.md) has the figures.

## A known bug that shows in a second way

**Eased:** `known.uneven-shortage` accepted only a spread of rates from 1.2 to 1.3. It now also accepts a breach of promise 3 in which 96% or more were played, just after the shortage's grace ends.
374181e1 has that breach on 2 of 8 timings (96.0 and 97.7%), and today's code on 2 of 8 (97.1 and 97.6%). Two builds from before and after the clock interval each had it on 3 of 6. The test's own timing had merely been one without it.

## Guests' 720p cameras

**This one is eased.** `page.guest_camera` is skipped if it plays under 98% while over 1% of a camera's own ticks came 10 ms late. It also waits for a lowered target to recover. Wrong, misordered and late frames fail in any run.
It played 99.8 to 100% twice. Beside a busy build it played 97.8%, and then 82 to 96%, as did the build that had passed. With less load, on five cores, Chromium played 99.1% and Firefox 94.5%, which it does not skip.
With nothing else running, both browsers then played 100%.

## The timed tests run alone

No test changed, but **their conditions are kinder.** They used to run beside the linters and the sanitized build, which were in the idle class. There `page.guest_nats` played 95.0 to 99.5% of frames against its 98, and `page.guest_camera` 97.8%,
while other builds ran too and the machine's host took up to a tenth of its time. With nothing else running, the same programs passed `guest_nats`' share, and played 100% in `guest_camera`. Whether 374181e1 would have passed under that load was not tried.

## Seven unlucky timings

**Two of these are still eased.** [Their entry](bug-seven-unlucky-timings.md) names each, with its figures.

## A shock at 75%

**This one was eased, and is restored** with its old limits. For a while `call.overload/shock-75` was a known bug, which could play 98 to 99% from 27 to 29 s. [Its entry](bug-phone-takes-a-far-gateway.md) has the trace.

## A caller's ballot

`Confirmed.SoIsTheBallotOfACaller` was eased for a while, to wait until the node no longer said that copies were few. It is restored: the node now waits for them, as `vote` does.

## What a third reader could restore

| test | what became of it |
| --- | --- |
| `TheFullestFitsInADatagram` | Back for narrow symbols, as `LargestRecords.OfNarrowMixesFitANarrowDatagram`, and holds. |
| `waits`: the share of stalls within 0.005 | Tried, and fails: it reads 0.043 for 0.05. Not restored. |
| `Memory…Churn` at 3,000 bytes, `AVoteAmidFaults` in 10 s | Not tried: their own entries measure 3,175 bytes, and 7 to 28 s. |
| the `known.` tests of unlucky timings | Not tried. Routing changed all through that day, so a pass would have been one more lucky timing. |
| `TheMinutes.MarkATotalThatIsNotExact` | Changed by this reader, with the product: a total that still runs must now be marked. |

## A second reading, from 08790707 to 8352e487

Somebody who wrote none of them read the changed assertions of these files, but not the code around them, nor the deleted `reunion_test`.

| tests | as strict? |
| --- | --- |
| `second_opinions`, `watchdog`, `trial`, `parcel_queue`, `pods`, `verdict`, `killed_engine` | Yes, as far as the lines show. They follow new names or ask for more. |
| `governor` | One expects the opposite of before, by design: a peer that stalls is now a straggler. |
| `stall_detector`, now `waits` | No. The share of stalls may be off by 0.01, and not 0.005. |
| `largest_records`, `mixes` | No. The largest record fits two narrow datagrams, and not one. `TheFullestFitsInADatagram` is gone. |
| `completeness` | No. It covers what was saved beyond a cut, and no longer all that was said. |
| `custody` | It counts copies, and no longer asks that a message with too few shows as `sending`. That follows the new meaning of `delivered`. |
| `page.incomplete` | One test went with the page's words on earlier calls. |

**Promises that are weaker than at 08790707.** A recording now vouches only for what was said where the keepers were; that should be won back once speech is counted at its source. `delivered` means saved, and no longer that all who are present have it.
Guests may take 78% of a host's uplink, from 70%. A busy standby no longer probes a waiting guest's line. A stranger at a guest's own IP address now gets an answer to a bare STUN request.

## With tallies of speech

Their author changed these. A second reader read `slow_recorder_test` and the oracle. Those follow the new promise, but `KnowsThatAClipHasEndedBehindAForwarder` and `KnowsAllOnceItHasEnded…` look at no exit code, and `MarksItIfAProgramThatSendsOnlyItsSoundHangs…` takes any but 0. A client that sends no tally and freezes for a second is no longer found out.
[The recording's promise](speech-at-its-source.md) no longer rests on the keepers.

| test | what changed | why |
| --- | --- | --- |
| `IsNotSureIfAMajorityOfTheKeepersHasBeenOutOfTouch` | Replaced. Two listeners who go together exit 3, with no majority among them. Once they are back with nothing said, it exits 0. | `LearnsOfAStrangerWhoCameSpokeAndWentBeyondACut` plays what it feared. |
| a frozen page, a hung feed and a paused `publish`, in `slow_recorder_test` | Exit 3, from 1. | Nobody knows whether they spoke. |
| `FailsIfAPageFreezesForASecondInMidSpeech`, `broken_speech_test`, `stalled_feed_test`, `aftermath_test`, `silences_test` | Deleted. | They tested the deleted guesses. A client now tells of its own holes: `page.units`, `page.guest_recorded`, `AFeedsTally`. |
| the oracle | Eased: when the organiser carries on, it also forgets ballots that were still pending on a question which that gives up. | At seed 620335 no disk had the question any more. It took the ballot for confirmed, which no command or page could have said. |
| the five `known.` tests on speech | They are ordinary tests, and their ffmpeg says goodbye. | |
| three of `LostTouch`, one of `Guests`, `PeopleOfAClientWhoSpeak`, one of `ATranscriber` | They ask for unknown spans, and not for a count of lost links. The first three are in `ARecordersNode`. | |

## A reading of all since 374181e1

Somebody who wrote none of it read every changed or deleted line of `tests`, `web/test`, `check` and the lab's judge, up to f408de69, and each later edit of a test that is new since. Of the deleted files it read only the tests' names. No scenario was edited. What is not named here or above is as strict as before, or stricter.

| what | as strict? | what became of it |
| --- | --- | --- |
| `Records.TheLargestForwardFitsADatagram`, `OfMediaFit` | No. Nothing showed that a narrow symbol fits a narrow datagram. | Back as `OfNarrowSymbolsFitANarrowDatagram`, and holds. |
| `saving_test`, `store_test`, `failing_disk_test`: the reason | No. Anything could follow it. | It must end by saying who must come or meet. Holds. |
| the oracle forgot a pending ballot on a question that was given up | No. If the question came back, that ballot was never judged. | It is judged once its node has the question. Holds on seeds 620335 and 881000 to 881099. |
| `IsNotWholeIfSomebodyCrashes…` took any failure | No. | It must name Bo's span as unknown. Exit 3 alone was tried, and failed in the third run: a stream that is also found unreachable gives 1. |
| the three tests of clips that look at no exit code, or any but 0 | Yes. Their old forms looked at none, and two were known bugs. But a clip whose sound ends first is now unknown until ffmpeg ends, where it gave no warning. | Kept. [The feeds' manual](../docs/ffmpeg.md) says how to end one. |
| three of `LostTouch`, and the tests of the deleted guesses | Yes. `ARecordersNode` plays the crash and the unmuting beyond a cut. | Kept. The changelog now says that `links_lost` counts less. |
| `Audiences`: a frame may be of the listener's room of 40 ms ago | Nearly. The rig reads frames after the turn in which an order came. | Kept. The other edits of `rooms_test` ask for more. |
| `Chaos.TheMarginIs…` has a longer last mile; `ANewUpstreamBehindAQueue` waits 2 s more | The first, yes: the short route now takes the proof, as promised. The second is eased, and `ALinkBehindAnUpload` times that wait. | Kept. |
| `slowdown_test`, `cpu_limit_test`, `lanes_test` | Their mechanisms are gone. `LocalHealthTest` and `Overload.*` hold the return within 10 s. Nothing now bounds how often a camera tries again what was too much. | Kept. |
| `SheddingThatDoesNotHelpIsGivenUp`, which is new | No. It went from 40 to 60 s, with longer waits. | Kept. |
| two of `ALeaver` with a relay away; `out_of_reach` in `votes_test`; `closed_tab`, `guest`, `overview` | They expect success where they expected a warning, since a majority has saved it. | Kept. |
| the page's harness chooses the gallery, and turns *Spare this computer* off | It keeps the old tests as they were. So only `page.stage` plays today's defaults. | Kept. |
| `page.picture`, `odd_frames`, `guest_gallery`, `guest_unheard`, `guest_faults` | Yes. They follow the frames to their new threads, and to VP9. | Kept. |
| `small-side`, `back-after-restart` in `check` | No. Neither can now find an attendance that lacks saved visits, since no interface says when a visit is saved. | Kept. `keepers-oracle` and `DrawnWeeks` judge visits. |
| the judge | Yes, for every older scenario. Guests who relay now count as upload, so more pairs are eligible. Far partners and rooms have rules of their own, which excuse nothing without them. | Kept. |

**The tests that were moved to `known.`** were played at f408de69 on eight timings each. `one-near-anchor` failed on 5, `bucket-relapse` on 3, `cameras-together` and `chaos-9` on 2, and `long-loop`'s settling on 6, so they stay. `half-lost` failed on none, but [had on 2 of 34](bug-three-unlucky-calls.md) with nothing mended since, so it stays too. `shock-75` is mended, and is an ordinary test again.

**From f408de69 to ffe43145** the same reader read the changed tests and the product's code, and found no test eased. A pending `caption` must now exit 3, where it exited 0. The drawn recordings play two who drop out apart and meet, which they had left out, and ask only that those are named.
`closed_tab.test.ts` reads `transcript` twice by a helper that ignores its exit code, as it did at 374181e1. That is not mended.

**`AHostAtHomeHasItsRouterLetOthersInUntilItLeaves`** now waits for the host's advice, and not for its link, which is printed and flushed first. By a second reading it is as strict: it still asks for the link and for the same address, and wrong or missing advice fails it.
