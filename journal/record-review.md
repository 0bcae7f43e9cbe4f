# A review of the new record

A second reader, who had written none of it, tried to break [the orders](orders-by-name.md), [badges](badges.md) and [history](history-that-only-grows.md) on real nodes, and checked each test that their change had loosened. The machine was overloaded throughout, so nothing here is a timing. The media keys were read, and not attacked on real nodes.

## On real nodes

| trial | result |
| --- | --- |
| 24 drawn calls of 10 nodes: kills, pauses, cuts, old and empty folders, a wrong clock in half, one closing and one removal, and strangers after the closing | No stranger, leaver or removed member was in at the end. No message that was called sent was lost, and all had one chat and one attendance. In eight of the first ten the judge took an outsider's ended row for a fault; the judge was wrong. |
| 12 scripted calls, and one with six pages in Chromium | the faults below |
| 300 visitors who write ten messages each and leave, 2 to 4 a second | The host had all 3,000. |
| folders of 0.1.0 and 0.2.0, killed at 44 and 47 calls that make, rename or sync a file | Each opened whole. Seven members, in and out, stood as before. |
| four calls of eight nodes, upgraded | no difference but the new column |
| 30 nodes, with old folders and power cuts | fault 6; no other judge failed, but for those of timing |

What broke:

1. **A slow clock let a stranger past a lock.** A member ten minutes slow had missed the lock, and served a newcomer. All who knew the lock's age had restarted, so the badge's date decided, although its issuer ran on and learnt the right date. It now dates such badges again, and the newcomer waits and is told why (`UnseenMembers.NorOneWhoseIssuerLearnsThatItsClockIsSlow`). If the issuer has restarted too, the newcomer stays in and is shown to the chairs.
2. **A lock let in people who were not in the call:** a node whose person had pressed *Leave*, a node at which nobody had ever joined, and a guest who had closed the tab. They were passed to the record's author.
3. **A chair's wrong clock dates its only companion's visit.** With the chair three hours slow, a member whose clock was right was listed three hours early. That stays if the member leaves before a third comes. It is a known issue.
4. **The start page lost when each meeting was last used**, since it looked for the files where they had been (`OldFolder.StillSaysWhenItsMeetingWasLastUsed`).
5. **The check of the promises had gone blind.** Its backups copied only the top of a state folder, so every old folder was empty and its node refused to start. Its power cuts knew nothing of `store`, three probes looked for the chat in the log, and the audit checked the permissions of no file.
6. **An old folder dates a crash too early.** All 30 nodes were killed, and one came back with a backup and published the note in it. Its visit ended 38 s early. It is a known issue.

## The reproducers of 0.1.0's bugs

All 64 cases on the record and on security passed on e4306796, in several batches and with these ports. No limit or verdict was changed. Five more first runs could not start, for want of the recorder or because they compiled their cheat at the same time.

| port | why |
| --- | --- |
| the paths of the identity and the log, and the backups | The files have moved into `store`. Unported, `ignorant-admitted` passed with no old node running. |
| the search for a message in a folder | The chat has its own file. It now searches all of a meeting's files. |
| `receipt` sends a post | A host no longer takes the old kind of message. |
| `evict` finds its victim in the attendance, and a cheat tells all nodes of each guest that it makes up | A quiet guest is no longer on the mesh. |
| `plant` plants a badge as well as a visit | Rolls are drawn from badges. |
| two pages wait for a header that begins with *Connected* | It now adds *no sound*. |

They were run again with [the longer handover](bug-long-handover.md), just before f4aaff35, and all 64 passed. Two more ports were needed: a cheat's call of `set_reach` has one more argument, and `advert` and `backdated` import 0.2.0's `audit/api.py`, which is gone.
`Drawn` then held on seeds 36,100,001 to 36,101,000, once [its judge](drawn-meetings.md) had been corrected for the sixth.

## Tests that had been loosened

| test | change | verdict |
| --- | --- | --- |
| promises, `members` | excused any list that was called partial, for ever | Restored. |
| promises, `visits-true` | a crash might be dated 13 s early, not 3 | 3 s again, unless nobody stayed to see it. Four nodes killed at once were dated 9 s early by their own notes, where they used to get no time. Three killed in company were exact. |
| `Drawn`: which order holds | Dates were ignored if any clock was wrong, and either of two crossed orders passed. | Each chair's clock counts by itself again, and the stricter of two crossed orders must hold. |
| `Drawn`: visits | not followed if any clock was wrong | Followed again, by run and number. |
| `Drawn`: late additions to a roll, floods of chat, orders of a chair who is appointed again | dropped or narrowed | The rules changed. `Model` judges latecomers, and `TheChat` floods. One more rule was eased here: an order that knew an appointment is not under the dismissals which that followed. |
| `ALiar` | 45 s to 110; a flood of backdated messages now holds the chat up | Now 103 s. The rule changed: no message is dropped, so a backlog by unknown keys is part of the answer. A liar could always take 100 s by backdating its own. |
| `LostOrders.DoNotKeepAChairFromClosingTheDoor`, removing somebody while held up, `AHalfToldReturn`, the warning of a torn file | deleted | Restored, on the new entries. |
| `AGhost.OfSomebodyWhoOnlyEverWaitedIsOnNoRoll` | asked the log, not the node | Also asks the node, after the 1.5 s that a badge is waited for. |
| the other `LostOrders`, and two of `CatchUp` | wait 30 s for a claim, not for ever | The rule changed: there are no tallies, and the claimant is named. |
| `Stops.NoneIsDroppedAmongMoreOrdersThanANodeTakesAtOnce` | looks after a comparison, not at once | Fails as it was. Kept: a lifted stop is now an entry that lasts, so a node that had no time for it fetches it. |
| `UnseenMembers.AlsoIfTheirOnlyWitnessIsAhead` | no longer asks the one who is locked out | Fails as it was. Kept: an outsider is not sent others' badges. |
| `LoneOrders`, `MutingAcrossACut`, `AppointedUnawares`, `GoneUnseen`, `ACorrectedRoll`, `Flood`, and the bar to old programs | other outcomes, or deleted | The rules changed, as the changelog says. |

With the stricter judges `Drawn` held on its usual seeds, and on 39 of seeds 1150 to 1189. In 1160 an appointment was called safe with no copies, which was not traced. An unfinished run from seed 1 failed on 155, where a chair stayed dismissed.

## What covers each case

This is the state of e4306796; later work on a guest's first words, the age as a range and the unconfirmed NAT was not reviewed. That a test failed before is known only where it was a `known.` test. **Bold** marks what has no passing test.

| wrong answer, or hole | test |
| --- | --- |
| flood-by-a-crowd | `TheChat.ReachesALatecomerWholeThoughACrowdHasFloodedIt` |
| flood-stays-in-sight | `AHostsGuests.AreOutOfSightWithItOnceAChairHidesItAndNoneIsDeleted` |
| sightings-stall | `Badges.MadeUpOnesHoldUpNoFrameAndHideNoneOfAChairs`. A roll is still drawn on the media's thread. |
| leaver-between-locks | `GoneUnseen.AlsoIfItIsBackBeforeASecondLock` |
| lock-on-fast-clocks, lock-on-an-unread-clock | `UnseenMembers.AlsoIfItHadOnlyOneWitness`, `.AlsoIfOneWhoHasCrashedWasAMinuteAhead` |
| lock-outlives-chair, crash-behind-anothers-lock | `TwoChairs.OneWhomNoChairSawStaysInThoughTheChairWhoLockedHasLeft`, `.OneWhoHasCrashedStaysInThoughTheChairWhoLockedHasLeft` |
| ghost-outlasts-chair | `AFreshGhost.IsStruckOffThoughTheChairStaysAway` |
| unbacked-claim | `LostOrders.AreObeyedThoughOnlyOnePlainMemberHasThemAndNoLongLetterComes`, `.ThatNeverComeAreGivenUpAndTheirClaimantIsNamed` |
| passed-wrong-date | `LoneOrders.AreToldAsCrossedThoughTheWrongDateHasPassedWhenTheyMeet` |
| last-stamp | `WrongClock.NorIfNoChairIsThere` |
| list-short-after-a-rush | `Completeness.OfTheListOfPeopleIsNotClaimedJustBecauseNobodyNewHasBeenHeardOf` |
| silent-crash-in-a-cut | `ALongCut.DoesNotEndTheVisitsOfThoseWhoCrashWithoutAWord` |
| first-words-in-a-blink | `LostTouch.SoDoFirstWordsInACutOfUnderASecond`. **A guest's first words** are still a known issue. |
| old-link-forgets | `AnOldLink.AlsoAfterAThousandSeparateArrivalsInOneDay` |
| waiting-guest-elsewhere, waiting-guest-held | `AGuestWithALaterPass.AlsoIfItStillWaitsAtTheDoor`, and the page's "numbers each pass above its last" |
| appointed-unawares | `AppointedUnawares.ItsOtherOrdersStandEvenWhileItIsAway` |
| stop-behind-another | `Stops.AMutingOfAllIsToldThoughAnotherHasPassedTheNewChairBy` |
| **guests-run-claimed-first** | [Only eased](bug-run-claimed-first.md). `EqualClaims.AGuestIsListedThoughAnEqualClaimToItsRunCameFirst` also passes if the guest is sent on. |
| **false-pause**, **late-spoiler** | Given up after trials ([one](bug-false-pause.md), [the other](bug-late-spoiler.md)). The second was mended later. |
| **squatter-reload** | [Given up after a trial](bug-squatter.md). |
| going-back-in-a-copy | `OldFolder.IsNotMixedWithWhatAnOlderProgramWritesAfterwards` |
| **sudden-runaway** | [Given up after a trial](bug-runaway-clock.md). |
| outvoted-clocks | `Lopsided.NorDoThreeWhoseClocksWereSetOverTheSamePath`. **A clock that no daemon holds** is still outvoted. |
| forwarded-and-far | `OpenMembers.NorAreThoseWithForwardedPorts` |
| the secret never changes | `MediaKeysSeed.SomebodyWhoIsRemovedOpensNothingThatRelaysWhoMissedItStillSend` |
| **backdated messages prolong `chat`** | Bounded at 100 s in 10 minutes, and the liar is named (`ALiar`), but not ended. |
| the first long batch of sound | `Rtp.LongBatchesBesideAPictureAreAllKeptInOrderAndSoIsTheFirstAfterLiveSpeech` |
| `admit --all` undoes a removal | `Doors.ADeputyWhoAdmitsAllUndoesNoRemovalThatItHadMissed` |
| `dismiss` undoes a lock in silence | `Doors.TheOrganiserIsToldWhenItsDismissalHasUndoneALockAndANewLink` |
| a wrong clock in the attendance | `WrongClock.DoesNotMakeItsOwnersAttendanceFalse`. **A chair's, in a meeting of two,** is fault 3. |
| a full log refuses a removal | `Log.NoNumberOfAdmissionsKeepsARemovalOut` |
| doubt lets nobody in | `Model`, `UnseenMembers.DoNotIncludeAStrangerWhoseIssuerHasRestarted`, `Doors.AdmittingThoseInDoubtLeavesOtherNewcomersWaiting`. **A slow issuer that restarts** is what is left of fault 1. |
| 5,000 people, and unknown kinds | `ACrowd`, with **only 1,000 guests** unless asked; `QuietGuestsTest`; `Log.KeepsAndPassesOnAKindThatItDoesNotKnow` |
| a visit runs from Join to Leave | `AVisit`, `page.visits` |
| leaving hands over | `Leaving.HandsOverTheMessagesAndVisitsOfOthersToo` |
| an old version is refused | `AnotherVersion.IsCountedAndToldThisOneButGetsNoCookie`. A real 0.1.0 was refused, and the new node said so. |
| the wrong decode | `Mixes.OneThatNamesASeatsLastHolderYieldsNothing` |

| what cannot be avoided | its honest answer |
| --- | --- |
| slow-clock-and-liar, outvoted-date | "No chair has confirmed the date", on the command line and **not on the page**. It had no test: `ExpiredCertificate.IsSaidToRestOnAnUnconfirmedDateUntilAChairComes`, `GoodCertificate.IsSaidToRestOnAnUnconfirmedDateIfMostRegularsAreAhead` |
| unknown-witness | The chairs are shown the lost removal: `lost_removals` in `Doors`, and `page.incomplete` |
| false-witness | `FalseWitness.IsNamedToTheChairsUntilOneGivesThatOrderItself` |
| who came first at a lock | `UnseenMembers.AreShownToTheChairsWithWhoLetThemInAndGoWithThatMember` |
| lopsided-and-wrong-clocks | The status says that the deadline rests on `an even path`. **No age is given as a range.** |
| **nat-by-host** | None: the node does not say "unconfirmed". |

At fdcbe96c a run of 1,000 from 36,200,001 was stopped after nine minutes, before its end. Seed 36,200,022 failed, and [the nodes were wrong](drawn-meetings.md#eight-thousand-more).
