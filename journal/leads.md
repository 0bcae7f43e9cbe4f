# The testers' leads, one by one

Testers of 561f9996 left leads that they had no time to show. *Read* means that only the code was looked at.

## The clients

| lead | outcome | shown by |
| --- | --- | --- |
| A late notice misdates a guest's captions. | Mended: the quickest of the last 16 readings counts. It was never seen in a browser. | `page.guest_units` |
| A refused message that comes by another host blocks the later ones. | Mended: the host looks whether it has it. | `Guests.WriteOnOnce*` |
| A guest's file is not tried again at a new host. | [Mended](bug-passing-refusals.md). | `page.files_patience` |
| *Cancel* does not take back a file that waits for its receipt. | It cannot, and the page now says that the file may be in the chat. | `page.files_patience` |
| Old captions are dropped at a reload with no word. | [Mended](bug-typist-not-told.md). | `page.typist` |
| Firefox sends no sound after a reload. | The sound's context is resumed at the next click or key. | `page.firefox` |

## The connectors

| lead | outcome | shown by |
| --- | --- | --- |
| A long key counts twice. | [Mended](bug-keys-doubled.md). | `Keys.CountOnceIfHeld*` |
| `application/dtmf`, and tones under Opus or beside events, are dropped. | The same. | `KeyInInfo.*`, `Keys.*` |
| A multipart INVITE is refused. | Its SDP is read. | `tests/feeds/bridge_test.py` |
| Stray packets silence an encrypted call. | Mended for [new sources](bug-srtp-ninth-source.md) and for [wraps](bug-forged-srtp-wrap.md). | `AnEncryptedCall.*` |
| A paused bridge loses a `*6`. | [Mended](bug-paused-bridge-untold.md). | `Calls.AndTheMeetingAreTold*` |
| libre prints the bridge's secret name for UPDATE and NOTIFY. | The bridge answers those itself. UPDATE gets 501, since it is optional. | `tests/feeds/bridge_test.py`; by hand with NOTIFY, MESSAGE, REFER and SUBSCRIBE too |
| A bridge that restarts after a new link takes no PIN. | It asks its node for that node's own link. | by hand: the old PIN led to the waiting room |
| `caption --engine` drops or cuts lines in silence. | [Mended](bug-engine-gaps-unmarked.md). | `ATranscriber.*` |
| Corrected and struck lines stay in the subtitles. | [Mended](bug-subtitles-misplaced.md). | `TheSubtitles.*` |
| `record` tells of each kind of loss only once. | It lists each, with its time. | `TheReportOfLosses.*` |
| `publish --ivf` exits 0 with nothing published. | Mended. | `Publisher.FailsIfEveryFrame*` |

## The operator's tools

| lead | outcome | shown by |
| --- | --- | --- |
| `import-key` in an empty folder gives an empty record, with exit 0. | Mended: `chat`, `vote` and `attendance` exit 3. | by hand |
| A failed move into `store` does not name its cause. | It does. | by hand: the second rename was made to fail, and it said "No space left on device" |
| Answers go on failing after a gap has been refilled. | Mended. | `TheRecord.IsPartialFromADamagedFolder*` |
| An older node is not named as such. | Mended. | `CommandLine.ANodeOfAnOlderVersion*` |
| `chair report` gives another meeting's call, or a cut file. | [Mended](bug-report-of-another-call.md). | `SavedCalls.*` |
| No `--door` name can be taken out. | `--door none` drops them. To let the flags replace the names would break the manual, by which they add up. | `WebDoors.AMistypedName*` |
| A chain in the wrong order, or none, is not named. | Both are. A certificate needs a chain if it says where to fetch its issuer. | `WebDoors.SayThatAChain*`, `.WarnOfACertificate*` |
| Too few descriptors abort the node. `--config FOLDER` passes. | Both fail in words. With only eight, one try hung until it was stopped, which was not traced. | `CommandLine.ANodeWithTooFew*`, `Operating.*` |
| A removal under 0.1.0 marks the whole visit. | [Mended](bug-old-removal-marks-visit.md). | `APastCall.OfTheFirstRelease*` |
| An old meeting's visits pass the strangers' quota. | A folder is loaded with no quota, and a key that a member has noted has one of its own. | read |

## A coordinator's use

| lead | outcome | shown by |
| --- | --- | --- |
| Tones are ignored once key events are agreed. | [Mended](bug-keys-doubled.md). | `Keys.CountThoughTheirFormChanges` |
| Yesterday's subtitles stay beside a new film. | `record` refuses that name. | `ARecorder.DoesNotLeaveOld*` |
| Captions in Latin-1 lose their accents. | Mended. | `ATypedLine.MayBeIn*` |
| `admit --all` renames old records. | [Mended](bug-names-of-today.md). | `APastCall.*` |
| A vote from the lobby has no name. | It does not happen: a vote by command begins a visit, and the ballot has that name. | by hand |
| A lone node's download lacks the warning. | Its name and text say that it is not whole. | `page.incomplete` |
| After *Leave*, `tidemesh chair` lists its user as present. | Mended. | `page.counted` |
| A message that was delivered is printed as "not sent yet" the next day. | Receipts of fewer than three are not kept, so it now says "not confirmed". | by hand |

## The record

| lead | outcome | shown by |
| --- | --- | --- |
| No chair is told of a removal that crossed an appointment. | They are. | `Crossed.RemovalAndAppointment*` |
| Votes are called complete beside a thin, busy host. | [Mended](whole-by-evidence.md). | `AnAnswer.*` |
| A message that is lost for good fails `chat` for ever. | Its gap goes once its run is left out of the verdicts. | by hand, for its author's last message: exit 3 on the next day, then exit 0 with a note. A gap in the middle is only read. |
| A fast clock spoils the order of hands. | [Mended](bug-hands-after-a-fast-clock.md). | `Crossed.LoweringSpares*` |
| A keeper vouches for a file that was deleted. | [Mended](bug-files-by-an-old-listing.md). | `Files.ACopyThatItsKeeper*` |
| One run seemed to have two rows. | With wrong clocks its checker gave a run all rows that began up to 4 s before it, and the extra row was of 2 s and just before. That fits the run before. The record of that trial is gone, so it is not proved. | read |

Three drawn seeds had each failed once. They were replayed on the code of their time:

| seed | fails at | holds with | so |
| --- | --- | --- | --- |
| 1160 | 5ac06b0d | only the judge's change of 803183fa | The judge was wrong. A repeated appointment was the same entry, which the others had saved already. |
| 155 | 5ac06b0d without e89c37d0 | e89c37d0 | That commit, which merged crossed appointments, mended it. |
| 3711 | f5e8c4c4 | only `freshness.cpp` of b9221095 | A gone member's claim to have more orders was kept, as in 3464. |

The real newcomer that once did not list four members, on a machine with four times its load, is still not traced.

Seed 7700361 of `DrawnVisits` holds, but nodes have changed, so it may play another story. Fresh seeds held in 2,002 of 2,002 `DrawnPast`, 120 of 120 `DrawnVisits`, 60 of 60 `DrawnClosings` and 119 of 120 `Drawn`.
In the last, 51100066, [a new rule](bug-clock-set-forward.md) had split a lone node's visit for nothing. That is mended, and the seed is kept.

## The pages

Checking the pages' 26 faults showed three that were not gone: [typing after a reload](bug-typing-after-reload.md), [*Leave* with no host](bug-leave-with-no-host.md), and results with no date. "Nobody has seen or heard you" was also still said to a guest who had been in before. All four are mended. `page.small_faults` plays the corners that had no test.

`BROWSER=firefox` plays a page's test there. `keyboard`, `chairs_page`, `counted`, `reload`, `guest_orders`, `one_browser`, `record_button`, `files_patience`, `visits` and `small_faults` were, which found [one more bug](bug-firefox-second-meeting.md).

`page.field_line_switch` plays the field line's two notices on a line of 600 ms, and passed with a guest in Firefox too. A member's page that was frozen in Firefox was named by *Reception* after 7.5 s.

Not mended: the report is in English only.

`page.distance` has *Reception* name a member whose line is too long, and stop when it is short again. `page.screen` shares a tab through Chromium's own picker, and closes that tab. Neither showed a fault.

The stale mix that passed its hash [is dropped](bug-reused-seats.md).

## Votes that 561f9996 stored

Five real nodes of that build held six votes, with changes of mind, leavers, crashes, and a removal before or after a close. The last vote stayed open. Today's build then opened their folders. In six drawn runs all 36 results and their dates were the same at every node that was still in, and so were the 138 rows of `chair ballots`. `AFolderWithVotesFilesAndCaptions.*` keeps one such folder.

## The shared scripts

At 2d547eff, 110 of the 114 scripts of the groups `gates`, `saved`, `whole`, `past` and `clients` passed with their controls. The other four meet a right exit 3 or the field `copies`, and have ports: `queued-answers`, `vote-part-as-whole`, `torn-log-fails-transcripts` and `month-wipes-vouched-names`. Since then `file get NAME` exits 3 while a node is silent, so `file-sent-again` holds only in its port too.

## Two cases that meet exit 3

`month-wipes-vouched-names` asks a chair who is alone, since the only other member waits at the door. Nothing shows her that nobody met meanwhile, so 3 is right. Its port takes 0 or 3 for that one reading, and compares the same rows. The control of `vote-closed-twice` can ask in the instant that a cut heals. Its port asks again until both late ballots have come, and also checks the late and disputed counts.
