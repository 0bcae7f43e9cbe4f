# The bugs

One entry for each: how it showed, its cause, the fix, its test, and what the fix cost. Many leave a part open, and [the README](../docs/known-issues.md) lists all that is.

## The meeting's record

- [write-not-retried](bug-write-not-retried.md): One failed write lost the organiser's key, the identity or the link for good.
- [output-not-written](bug-output-not-written.md): A command whose output could not be written exited 0, or aborted.
- [ctrl-c-exits-one](bug-ctrl-c-exits-one.md): Ctrl-C exited 1 on a full disk.
- [done-before-disk](bug-done-before-disk.md): An order or a key that was reported as done was lost to kill -9.
- [chores-pile-up](bug-chores-pile-up.md): On a slow disk, stale writes of small files piled up in a busy spell, and a later order timed out.
- [orders-left-behind](bug-orders-left-behind.md): A chair who left soon after an order took it along.
- [leaving-together](bug-leaving-together.md): Two members who left together each counted on the other to keep an order.
- [order-looks-refused](bug-order-looks-refused.md): An order whose command had exited 1 took effect.
- [orders-spread-slowly](bug-orders-spread-slowly.md): Orders were dropped from the queue, and removals waited among certificates.
- [dismissal-loses-orders](bug-dismissal-loses-orders.md): Dismissing a chair lost its removals, let its orders lapse, and flipped others.
- [countersignature-not-saved](bug-countersignature-not-saved.md): A removal that outlasted its chair's dismissal could still be lost, or be renewed.
- [half-a-dismissal](bug-half-a-dismissal.md): A dismissal that had lost its last pages stayed without effect for good.
- [dismissal-not-told](bug-dismissal-not-told.md): A dismissal could be hidden from those whom it concerned.
- [damaged-record-drops-orders](bug-damaged-record-drops-orders.md): One damaged record in the log dropped every order.
- [recorder-frozen](bug-recorder-frozen.md): One member's video could freeze everybody's recording.
- [false-sent](bug-false-sent.md): A message with one copy was shown as Sent.
- [receipts-need-a-link](bug-receipts-need-a-link.md): A message stayed at *Sending* for good, if one of its three holders could not be linked to.
- [guest-words-lost](bug-guest-words-lost.md): A guest's message left the box, and was nowhere.
- [second-compaction-loses-chat](bug-second-compaction-loses-chat.md): A flood could push chat off the disks, by making the log start again twice.
- [flood-fills-disk](bug-flood-fills-disk.md): A long flood could fill the disk, and then cost orders.
- [served-before-catching-up](bug-served-before-catching-up.md): A node served others before it had heard who was removed.
- [silent-member](bug-silent-member.md): A member who kept its link and said nothing held a node in `catching_up` for ever.
- [outwaited](bug-outwaited.md): A timer ended the wait for orders that a member really had.
- [one-receipt](bug-one-receipt.md): One member's lie could confirm that an order was safe.
- [refusal-out-of-turn](bug-refusal-out-of-turn.md): A malformed frame was refused ahead of frames that were held.
- [ask-one-behind](bug-ask-one-behind.md): After a time-out, the client library gave each request the answer to the one before.
- [slow-disk-drops-pictures](bug-slow-disk-drops-pictures.md): A recording dropped its pictures while it waited for the disk.
- [recording-lacks-cameras](bug-recording-lacks-cameras.md): A recording left cameras out and said nothing.
- [guests-hand-rises](bug-guests-hand-rises.md): A guest's hand that a chair had lowered went up again.
- [guests-signal-dropped](bug-guests-signal-dropped.md): A guest's signal that came too fast was lost.
- [backlog-stamped-fresh](bug-backlog-stamped-fresh.md): A feed's frames that had waited behind a held one were stamped as fresh.
- [guest-says-it-twice](bug-guest-says-it-twice.md): A guest could be led to send a message twice.
- [new-link-strands](bug-new-link-strands.md): A chair who was first in, and replaced the link, sent members to the waiting room.
- [organiser-alone](bug-organiser-alone.md): An organiser who stayed alone could neither replace a leaked link nor dismiss a deputy.
- [lock-strands](bug-lock-strands.md): A chair that had just woken, or was cut off, locked the door on members who were in.
- [lock-on-strangers](bug-lock-on-strangers.md): A lock stranded those who came beyond a cut, once the members who saw them had gone.
- [lock-on-second-visit](bug-lock-on-second-visit.md): A cut-off chair's lock stranded somebody who had looked in earlier that day.
- [left-between-locks](bug-left-between-locks.md): Somebody who had left came through a lock that followed a waiting room.
- [upgrade-strands](bug-upgrade-strands.md): After an upgrade, a new link stranded those who had come while the chair was away.
- [unknown-witness](bug-unknown-witness.md): A removal is lost at its chair's dismissal, if only members whom the organiser has never heard of hold it (open).
- [restart-between-pages](bug-restart-between-pages.md): A witness that restarted between two pages of a dismissal forgot the removal that it had obeyed.
- [former-chair-unmarked](bug-former-chair-unmarked.md): The attendance never marked a former chair as not admitted.
- [finished-dismissal](bug-finished-dismissal.md): Finishing a dismissal ended a later term, and adopted later orders.
- [mark-outlasts-admission](bug-mark-outlasts-admission.md): The attendance said `admitted = no` of time for which a chair had admitted somebody.
- [false-head-count](bug-false-head-count.md): A changed node could keep the head count too high.
- [slow-receipts](bug-slow-receipts.md): On a slow disk a message took twice as long to be called sent.
- [served-before-the-goodbye](bug-served-before-the-goodbye.md): A node with an empty disk served a leaver for a moment.
- [lost-removal-unshown](bug-lost-removal-unshown.md): The chairs were not shown a lost removal of somebody who had once been admitted, or once the door was locked.
- [relock-admits](bug-relock-admits.md): Closing the door a second time let in somebody whom the first order had shut out.
- [left-but-on-roll](bug-left-but-on-roll.md): Somebody who had left passed a lock, if their node had crashed earlier that day.
- [cut-off-organiser](bug-cut-off-organiser.md): An organiser who was cut off, or had an old disk, dismissed and replaced the link as if with `--now`.
- [void-order-returns](bug-void-order-returns.md): A dismissed chair's void orders came into force once it was appointed again.
- [appointed-twice](bug-appointed-twice.md): Appointing a former chair twice undid its orders in between.
- [appointed-unawares](bug-appointed-unawares.md): A deputy who was dismissed and appointed again while away lost its next orders (partly open).
- [appointed-after-upgrade](bug-appointed-after-upgrade.md): After an upgrade, appointing a deputy a second time undid its earlier orders.
- [guests-only-link](bug-guests-only-link.md): A host whose only company had been guests could never replace the link again.
- [partial-answers](bug-partial-answers.md): `attendance` and `chat` gave a part as if it were the whole.
- [completeness](bug-completeness.md): The chat was called complete while it was being fetched, and never while it was busy.
- [chat-cut-short](bug-chat-cut-short.md): `tidemesh chat` printed a part of the history and exited 0, if the node stalled.
- [wrong-date-beats-later-order](bug-wrong-date-beats-later-order.md): One wrong date made later orders lose to earlier ones.
- [certificates-by-wrong-date](bug-certificates-by-wrong-date.md): A wrong date made certificates expire at once, or never.
- [dates-in-old-letters](bug-dates-in-old-letters.md): A chair that had been paused dated its orders before the pause, so they lost to earlier ones.
- [backdated-after-sleep](bug-backdated-after-sleep.md): A chair whose machine had slept dated its orders before the sleep.
- [wrong-clock-hides](bug-wrong-clock-hides.md): A wrong clock misordered replies, hid hands and the recording sign, and cut its owner off from the chat.
- [flood-jams-store](bug-flood-jams-store.md): A flood of entries by made-up keys stopped the chat, and put out guests, tickets and hands, for a day.
- [flood-hides-chat](bug-flood-hides-chat.md): A flood pushed chat that was on the disks out of what `chat`, the page and latecomers get (open for a crowd of real keys).
- [flood-taken-for-older-log](bug-flood-taken-for-older-log.md): A chair that had saved only a flood of visits vouched for all of it.
- [part-with-exit-0](bug-part-with-exit-0.md): `chat` and `attendance` printed a part of a long meeting, and exited 0.
- [gap-beyond-a-cut](bug-gap-beyond-a-cut.md): What was pushed out beyond a cut left a gap in `chat`, with exit 0.
- [gap-in-two-rushes](bug-gap-in-two-rushes.md): A fetch that a second cut broke off hid a gap in `chat`.
- [stall-after-healing](bug-stall-after-healing.md): After a partition healed, a node that had all the orders served nobody for 2 s.
- [corrected-roll](bug-corrected-roll.md): A corrected roll could beat a later order, or leave a newcomer out, and a lock's last pages left the chair late.
- [ghost-on-roll](bug-ghost-on-roll.md): Somebody who was absent, or had only ever waited, got on a roll.
- [flooded-roll](bug-flooded-roll.md): A flood of visits kept some members off a new link's roll, and a chain of sightings had no bound.
- [guest-churn-puts-out-guests](bug-guest-churn-puts-out-guests.md): Somebody who was locked out could put out a host's guests by coming 1,100 times.
- [attendance-rewritten](bug-attendance-rewritten.md): The attendance gave times of leaving that nobody had seen, and lacked some that were seen.
- [ghosts](bug-ghosts.md): Somebody who left yesterday was recorded as leaving today.
- [sleeper-attends-all-days](bug-sleeper-attends-all-days.md): A laptop that slept between calls was shown as present on the days that it missed.
- [attendance-ends-at-a-cut](bug-attendance-ends-at-a-cut.md): People were shown as leaving when two others were cut off. Open for those who crash without a word.
- [old-link-forgets](bug-old-link-forgets.md): A new link sent people who had long been away to the waiting room (partly open).
- [half-told-return](bug-half-told-return.md): A member who came back for a moment could lose its first visit, or that visit's end.
- [removed-time-counted](bug-removed-time-counted.md): The attendance counted the time that somebody spent removed.
- [offline-goodbye](bug-offline-goodbye.md): A node that was stopped while offline overwrote its true time of leaving.
- [clock-set-goodbye-lost](bug-clock-set-goodbye-lost.md): Leaving just after a clock was set forward wrote no goodbye.
- [guest-dated-by-hosts-sleep](bug-guest-dated-by-hosts-sleep.md): A guest who left soon after its host woke was dated by the host's sleep.
- [guest-never-leaves](bug-guest-never-leaves.md): A guest whose host crashed stayed in the attendance for ever.
- [old-visit-off-the-roll](bug-old-visit-off-the-roll.md): A lock shut out a relay that had run for over 12 hours and had just crashed.
- [going-back-unlocks](bug-going-back-unlocks.md): Going back to an older program undid the lock, the new link and a dismissal.
- [unreadable-is-not-damaged](bug-unreadable-is-not-damaged.md): One failed read made a node somebody else for good.
- [no-room-to-start-again](bug-no-room-to-start-again.md): A long log on a nearly full disk took no more orders.
- [stale-page-address](bug-stale-page-address.md): `tidemesh start` opened the page of an earlier run.
- [lock-as-cut-heals](bug-lock-as-cut-heals.md): A lock just as a cut healed put out those who had come beyond it.
- [sleeper-spreads-ghosts](bug-sleeper-spreads-ghosts.md): A laptop that woke listed the absent for everybody, and a chair who woke put them on its roll for good.
- [waker-keeps-leavers](bug-waker-keeps-leavers.md): A node that woke listed for minutes those who had left meanwhile, and its lock let them in.
- [ghost-first-back](bug-ghost-first-back.md): A ghost stayed on a roll if its owner was the first to join the restarted chair.
- [visit-never-spreads](bug-visit-never-spreads.md): A visit could be in nobody's attendance, if its member had a thin line and the chat was busy.
- [unreadable-previous-log](bug-unreadable-previous-log.md): An old log that could not be opened for a moment was deleted, with its only copies of messages.
- [windows-files](bug-windows-files.md): On Windows a log was replaced though it could not be kept, and a key that another program held was read as empty.
- [late-recording-sign](bug-late-recording-sign.md): A latecomer took part for seconds before it was shown that somebody records.
- [recorder-asleep](bug-recorder-asleep.md): After a sleep the recorder encoded all of it as silence before it saved anything more.
- [removal-behind-a-crowd](bug-removal-behind-a-crowd.md): A removal waited behind a crowd's questions at a thin door.
- [mute-all-unmutes](bug-mute-all-unmutes.md): A chair who had been muted by name was heard again after `mute --all`.
- [spotlight-erases-bar](bug-spotlight-erases-bar.md): A spotlight erased the bar on a camera for good.
- [receipts-of-lost-disks](bug-receipts-of-lost-disks.md): A message was *Sent* with one other copy.
- [replaced-link-given-out](bug-replaced-link-given-out.md): A node that came back gave out a link that had been replaced.
- [restart-undoes-title](bug-restart-undoes-title.md): Starting the host again undid a confirmed title.
- [newest-link-lost](bug-newest-link-lost.md): Joining by an older link lost the key of the newest.
- [new-link-before-disk](bug-new-link-before-disk.md): On a slow disk `new-link` was confirmed before its key was saved.
- [outsider-hides-crash](bug-outsider-hides-crash.md): While anybody waited at the door, a member who crashed could stay listed for good.
- [patience-inherited](bug-patience-inherited.md): After outages that a member came back from, its crash showed late.
- [slow-start-skips-search](bug-slow-start-skips-search.md): A node that was slow to start answered from its old disk.
- [chat-alters-words](bug-chat-alters-words.md): `tidemesh chat` changed a message and said that it was sent.
- [leave-on-a-slow-disk](bug-leave-on-a-slow-disk.md): On a slow disk `leave` reported a failure, and on a hung one Ctrl-C did nothing.
- [host-without-key](bug-host-without-key.md): Without its key's file, `host` founded another meeting of the same name.
- [invitation-without-its-maker](bug-invitation-without-its-maker.md): A member who was first in made a link that named only the absent.
- [name-looks-vouched](bug-name-looks-vouched.md): A name could look vouched for in `tidemesh chair`.
- [damage-untold](bug-damage-untold.md): A damaged `meeting` file stopped `join`, and a destroyed log was never mentioned.
- [crashed-waiters-stay](bug-crashed-waiters-stay.md): People who crashed in the waiting room stayed listed as waiting.
- [stranded-waiters](bug-stranded-waiters.md): Those who waited behind a firewall were stranded when their only door left.
- [no-reporter-beyond-a-cut](bug-no-reporter-beyond-a-cut.md): A lock in a partition put out those who had joined beyond it, if both chairs were on one side.
- [all-expired-by-one-clock](bug-all-expired-by-one-clock.md): A member whose clock was ahead put itself and all others out, though it heard a chair.
- [cut-off-chat-silent](bug-cut-off-chat-silent.md): A node that was cut off printed its chat as if it were whole.
- [lock-on-those-who-are-back](bug-lock-on-those-who-are-back.md): A cut-off chair's lock put out some who had come back.
- [lock-on-fast-clocks](bug-lock-on-fast-clocks.md): One clock that was ahead made a cut-off chair's lock put out somebody who was in (partly open).
- [endless-probation](bug-endless-probation.md): A member whom its watcher could not reach dropped out of lists for a moment.
- [ends-of-crashed-visits](bug-ends-of-crashed-visits.md): The attendance gave guesses at a crash as facts.
- [late-departure](bug-late-departure.md): A crash was dated over half a minute late, or long not noticed.
- [leaver-through-the-lock](bug-leaver-through-the-lock.md): Somebody whose visit the chair had missed came back through its lock.
- [goodbye-beyond-a-cut](bug-goodbye-beyond-a-cut.md): Somebody who had left beyond a cut stayed on the roll of a lock (partly open).
- [fast-sighting](bug-fast-sighting.md): One old sighting by a fast clock locked out somebody who was back.
- [lock-outlives-chair](bug-lock-outlives-chair.md): A lock in a partition put out for good those who came beyond it, if its chair then left (partly open).
- [leaver-added-by-another-chair](bug-leaver-added-by-another-chair.md): A chair added to another's roll somebody who had said goodbye before the lock.
- [void-roll-crash](bug-void-roll-crash.md): A chair's node crashed when a roll that it had doubts about went out of force.
- [two-chairs-strand](bug-two-chairs-strand.md): One chair's order put out somebody whom another had let in beyond a cut.
- [back-between-two-orders](bug-back-between-two-orders.md): Somebody who left and came back between two orders, beyond a cut, was put out.
- [back-in-by-a-wrong-clock](bug-back-in-by-a-wrong-clock.md): Somebody who had left came through a lock by a wrong clock.
- [bad-sector](bug-bad-sector.md): One unreadable sector in the log lost every record after it.
- [nohup-recording](bug-nohup-recording.md): A recording under `nohup` ended when its terminal closed.
- [damaged-link-founds-another](bug-damaged-link-founds-another.md): With a damaged link file, `host` founded another meeting.
- [new-chair-stays-muted](bug-new-chair-stays-muted.md): A mute that had been lifted came back when its person was made a chair.
- [stale-shut-out](bug-stale-shut-out.md): A node whose disk said that it was shut out answered from that disk at once.
- [readmitted-unawares](bug-readmitted-unawares.md): Somebody who was admitted again skipped catching up.
- [answers-before-the-headcount](bug-answers-before-the-headcount.md): A node that had just started showed old hands, and an order by name missed.
- [served-before-the-witness](bug-served-before-the-witness.md): A removed member was served for a moment as its remover was dismissed.
- [guest-still-sharing](bug-guest-still-sharing.md): A guest who was let back in was shown as still sharing.
- [odd-numbers-and-titles](bug-odd-numbers-and-titles.md): `010` meant eight, and a title in the config file chose what `join` rejoined.
- [damaged-history](bug-damaged-history.md): `chat` exited 0 without the messages of a damaged block.
- [saved-but-unconfirmed](bug-saved-but-unconfirmed.md): A message that a node saved as it died was offered for sending again.
- [overruled-mute-signed-again](bug-overruled-mute-signed-again.md): An unmute that `mute --all` had overruled came back, to settle a clash.
- [hosts-visit-spreads-late](bug-hosts-visit-spreads-late.md): A thin host's own visit reached the others only after half a minute or more.
- [complete-while-coming](bug-complete-while-coming.md): `chat` exited 0 with a part, while the rest trickled in from thin lines.
- [waiter-left-in-a-cut](bug-waiter-left-in-a-cut.md): Somebody who left during a cut, from the waiting room or the meeting, stayed listed after it had healed.
- [list-short-after-a-rush](bug-list-short-after-a-rush.md): After a mass join one node lacked three members for 10 s (open).
- [new-command-old-node](bug-new-command-old-node.md): After an upgrade under a running node, commands aborted or said that an order was saved.
- [import-not-written](bug-import-not-written.md): `import-key` exited 0 without writing a key that the node still had in memory.
- [log-taken-while-running](bug-log-taken-while-running.md): Orders that were confirmed after the log had been deleted were lost at the next start.
- [import-makes-no-chair](bug-import-makes-no-chair.md): The organiser's key made no chair of a deputy who had yet to hear of its dismissal.
- [stale-chair-turns-away](bug-stale-chair-turns-away.md): A chair that was itself catching up made a member believe that it still had to wait.
- [mute-all-across-a-cut](bug-mute-all-across-a-cut.md): After a cut, `mute --all` could unmute a chair, or bring back a mute that had been lifted.
- [guest-attends-while-refused](bug-guest-attends-while-refused.md): A guest was in the attendance for all the time in which there was no room for it.
- [guest-falsely-elsewhere](bug-guest-falsely-elsewhere.md): A guest who had reloaded was told that the meeting was open somewhere else (partly open).
- [camera-change-loses-place](bug-camera-change-loses-place.md): Choosing another camera lost one's camera place.
- [guest-gives-replaced-link](bug-guest-gives-replaced-link.md): A guest's *Invite* handed out a link that had been replaced.
- [previous-log-gone](bug-previous-log-gone.md): `chat` exited 0 without its oldest messages once `.log.previous` had been deleted.
- [equal-words-taken](bug-equal-words-taken.md): Words that no node had saved left the box, because an equal message had been.
- [attendance-after-freeze](bug-attendance-after-freeze.md): The page saved an old attendance as whole.
- [caption-order](bug-caption-order.md): Captions were doubled, out of order, or hid the rest of their call.
- [captions-vanish](bug-captions-vanish.md): Saved captions vanished from every transcript.
- [closed-vote-changes](bug-closed-vote-changes.md): A closed result turned over.
- [damage-passed-for-whole](bug-damage-passed-for-whole.md): A damaged folder gave a part as the whole.
- [engine-gaps-unmarked](bug-engine-gaps-unmarked.md): Speech that never reached the engine left no mark in the transcript.
- [file-sent-again](bug-file-sent-again.md): A file that was sent again was *sent* at once, with no other copy.
- [files-by-an-old-listing](bug-files-by-an-old-listing.md): Files went by an old look at the disk.
- [guest-chair-order-comes-back](bug-guest-chair-order-comes-back.md): A guest chair's order vanished with her host, and came back later.
- [guest-visit-lost](bug-guest-visit-lost.md): A host dropped visits, and left a guest off the list.
- [hands-after-a-fast-clock](bug-hands-after-a-fast-clock.md): A fast clock spoilt the order of hands after its owner had gone.
- [leave-with-no-host](bug-leave-with-no-host.md): A guest's Leave with no host in reach ended no visit.
- [leave-with-the-only-copy](bug-leave-with-the-only-copy.md): `leave` succeeded with the only copy.
- [lone-host-attendance](bug-lone-host-attendance.md): A lone node's attendance stood still, or lacked its user.
- [marks-wiped](bug-marks-wiped.md): Later orders took `admitted: no` off a visit, or kept it from being set.
- [misdated-while-alone](bug-misdated-while-alone.md): What a node had dated while it was alone stayed wrong.
- [names-of-today](bug-names-of-today.md): Old ballots, visits and messages took today's names.
- [old-files-beside-the-store](bug-old-files-beside-the-store.md): An older version's files beside `store` were passed over.
- [paused-bridge-untold](bug-paused-bridge-untold.md): Speech that a paused bridge lost was reported by nobody.
- [plain-removal-hides](bug-plain-removal-hides.md): A removal without `--hide` hid guests, and struck their votes.
- [program-counted-for-person](bug-program-counted-for-person.md): The attendance counted the program and not the person.
- [recorder-silent-on-hung-node](bug-recorder-silent-on-hung-node.md): A recording lacked most of a call, and called itself whole.
- [relay-guests-misdated](bug-relay-guests-misdated.md): A relay's guests were shown as gone since an old cut.
- [reload-forgets](bug-reload-forgets.md): A reload lost what a dead host had taken.
- [reply-before-question](bug-reply-before-question.md): A reply stood before its question.
- [subtitles-stall-recording](bug-subtitles-stall-recording.md): Subtitles on a slow disk froze the picture.
- [typist-not-told](bug-typist-not-told.md): A captioner who was replaced during a break was not shown her lost words.
- [upgrade-short-of-room](bug-upgrade-short-of-room.md): An upgrade on a full disk gave a part of the chat.
- [vote-from-old-folder](bug-vote-from-old-folder.md): An old result passed for the whole one.
- [vote-part-as-whole](bug-vote-part-as-whole.md): A part of the ballots, or of the chat, passed for the whole after a cut.
- [watch-recording-ends](bug-watch-recording-ends.md): `watch | ffmpeg` ended for good at a gap of 12 s.
- [captions-lost-on-full-disk](bug-captions-lost-on-full-disk.md): Captions were confirmed that no disk had.
- [corrected-order-takes-a-record](bug-corrected-order-takes-a-record.md): An order whose date is corrected can pass for earlier than a call that was dated ahead.
- [false-missed-speech](bug-false-missed-speech.md): A latecomer was told that it had missed speech from before it came.
- [gates-left-open](bug-gates-left-open.md): Ways past the door that are still open.
- [guest-behind-still-upload](bug-guest-behind-still-upload.md): A still queue on a guest's uplink makes its frames late (open).
- [phones-screen](bug-phones-screen.md): A phone's shared screen was marked as unreadable, and could not be shown to be.
- [recording-sign-lost](bug-recording-sign-lost.md): A latecomer on a lossy line could speak before it was shown the recording.
- [older-build-miscounts](bug-older-build-miscounts.md): An older build miscounted a newer folder's votes.
- [overtime-unvouched](bug-overtime-unvouched.md): Names were not vouched for while an admission outlasted its date.
- [clock-set-forward](bug-clock-set-forward.md): What a lone node had dated stayed wrong when its clock was set forward.
- [caller-through-sleep](bug-caller-through-sleep.md): A caller attended all through its node's sleep.
- [old-removal-marks-visit](bug-old-removal-marks-visit.md): The upgrade from 0.1.0 lengthened a removed member's visit.
- [lost-goodbyes](bug-lost-goodbyes.md): A guest who had left passed a later lock.
- [last-caption-at-closing](bug-last-caption-at-closing.md): A typist's last line went with the tab.
- [callers-lost-packets](bug-callers-lost-packets.md): A recording lacked a caller's speech, and exited 0.
- [backup-put-back](bug-backup-put-back.md): A backup that was put back over the original passed for it.
- [both-missed-a-call](bug-both-missed-a-call.md): Two who had both missed a call passed their part for whole.
- [bridges-node-restarts](bug-bridges-node-restarts.md): The bridge's node restarted while a caller talked, and `record` exited 0.
- [frozen-guest-unrecorded](bug-frozen-guest-unrecorded.md): A guest's page froze in mid-speech, and `record` exited 0.
- [leave-after-a-restart](bug-leave-after-a-restart.md): `leave` succeeded with the only copy, after a restart or with a file that was left behind.
- [void-close-opens-vote](bug-void-close-opens-vote.md): A dismissal opened a closed vote again, or took it out of the record.
- [old-removal-never-ends](bug-old-removal-never-ends.md): Somebody who was removed under an old release was never again shown as admitted.
- [seal-left-behind](bug-seal-left-behind.md): A leaver's seal can reach nobody, so that answers exit 3.
- [last-finds](bug-last-finds.md): Four open faults in the verdicts and in a speech engine's marks.
- [leave-to-a-full-disk](bug-leave-to-a-full-disk.md): `leave` exited 0 before the one who stays had saved everything.
- [missed-long-packets](bug-missed-long-packets.md): A recording lacked 1.6 s of a field line's speech, and exited 0.
- [lone-witness](bug-lone-witness.md): A member who ran on alone passed for a witness of a vote (partly open).
- [lone-starts-pass-for-a-call](bug-lone-starts-pass-for-a-call.md): Two who each started alone passed for a call.
- [one-vote-doubts-another](bug-one-vote-doubts-another.md): A vote that was left open put every other in doubt.
- [every-monday](bug-every-monday.md): Answers exited 3 every Monday, even beside a relay (partly open).
- [transcript-of-a-copy](bug-transcript-of-a-copy.md): The transcript of a restored backup passed for whole.
- [people-and-report-without-verdict](bug-people-and-report-without-verdict.md): The list of people and the report passed a part for the whole.
- [short-freeze](bug-short-freeze.md): A page froze for a second in mid-speech, and `record` exited 0.
- [speech-lost-untold](bug-speech-lost-untold.md): `record` exited 0 without the speech of its last seconds, of a dead line or of a feed that hung.
- [speaker-restarts-at-once](bug-speaker-restarts-at-once.md): A speaker's node crashed and was back at once, and `record` exited 0.
- [transcript-beyond-a-cut](bug-transcript-beyond-a-cut.md): Speech beyond a cut was neither captioned nor marked.
- [written-off](bug-written-off.md): What a silent node took could be lacking, and downloads did not say so.
- [full-anchor](bug-full-anchor.md): Among 600, one node was dialled by all, and answers took 8 s.
- [callers-line-dies](bug-callers-line-dies.md): A recording lacked the words of a caller whose line died, and exited 0.
- [callers-vote-lost-with-a-disk](bug-callers-vote-lost-with-a-disk.md): A caller's vote was lost with the node's folder, and they were not told.
- [copy-seals-short](bug-copy-seals-short.md): A copied folder ended a run too early, or never.
- [counted-vote-not-taken](bug-counted-vote-not-taken.md): A guest read that its vote was not taken, though it counted.
- [false-alarms-of-verdicts](bug-false-alarms-of-verdicts.md): False alarms after a lock, half a dismissal and a crash.
- [file-lost-at-reload](bug-file-lost-at-reload.md): A file that was being handed in was lost at a reload.
- [frozen-page-unrecorded](bug-frozen-page-unrecorded.md): A recording lacked a frozen page's speech, and exited 0.
- [killed-engine-unmarked](bug-killed-engine-unmarked.md): A transcript had no mark for the time in which its engine was dead.
- [missed-call](bug-missed-call.md): A missed call passed for none.
- [one-disk](bug-one-disk.md): A ballot, a caption or an order was confirmed by one disk.
- [recorder-cries-wolf](bug-recorder-cries-wolf.md): `record` failed whenever any member crashed.
- [recorder-fails-at-its-start](bug-recorder-fails-at-its-start.md): `record` failed if somebody far away was speaking as it began.
- [relay-of-an-earlier-call](bug-relay-of-an-earlier-call.md): A relay that ran for days was taken for one of an earlier call.
- [starved-echoes](bug-starved-echoes.md): Among hundreds, answers were not whole in time.
- [three-wrong-words-on-a-close](bug-three-wrong-words-on-a-close.md): Three wrong words on a close.
- [unread-folder-founds-another](bug-unread-folder-founds-another.md): One failed read of the state folder founded another meeting.
- [guest-clock-set-right](bug-guest-clock-set-right.md): A guest whose slow clock was set right wrote messages from the future.
- [old-close-overturns](bug-old-close-overturns.md): A guest chair's old close overturned the result.
- [fast-typist-misplaced](bug-fast-typist-misplaced.md): A line of a typist with a fast clock could jump to the front of the transcript.

## Security

- [outsider-meets-all](bug-outsider-meets-all.md): Somebody who was locked out met every member by restarting a few times.
- [eavesdrop](bug-eavesdrop.md): Somebody who was locked out saw and heard the meeting as a guest.
- [mimic](bug-mimic.md): A member's frames were played in another's name.
- [impostor](bug-impostor.md): `watch ID` gave whoever had taken that id for a name.
- [on-air-after-outage](bug-on-air-after-outage.md): After a long outage of the network, a camera and microphone went back on the air.
- [wrong-company](bug-wrong-company.md): The page misjudged whether anybody else was still in the meeting.
- [guest-out-of-connections](bug-guest-out-of-connections.md): A guest never came back after a long cut.
- [stop-never-shown](bug-stop-never-shown.md): A device that a chair had stopped during a cut came back on, and a slow clock turned a presenter's camera off.
- [stop-of-a-dismissed-deputy](bug-stop-of-a-dismissed-deputy.md): A stop was not told if its deputy was dismissed or new, or if it had first passed a chair by.
- [stop-outruns-appointment](bug-stop-outruns-appointment.md): A stop was lost if it came before an appointment or a dismissal, or among too many orders. One that another order hides is open.
- [unmuted-while-away](bug-unmuted-while-away.md): A microphone that was muted and unmuted during a break came back on.
- [on-air-unasked](bug-on-air-unasked.md): A tab put its camera, microphone and screen on the air unasked.
- [hidden-namesake](bug-hidden-namesake.md): `appoint NAME` could make an unseen stranger a chair.
- [roll-holds-strangers](bug-roll-holds-strangers.md): A key that had never been in passed a new link and the lock.
- [false-witness](bug-false-witness.md): A member can help a dismissed chair to remove somebody (open).
- [false-host](bug-false-host.md): A removed member could pose as a host, and see and hear guests.
- [guest-held-by-a-stamp](bug-guest-held-by-a-stamp.md): A host could keep its guest from every other host, by telling it a late stamp. It still can one who waits.
- [guest-slander](bug-guest-slander.md): One node's word could keep a guest out, or draw it away from its host.
- [advert](bug-advert.md): A long advert aborted the node.
- [routes-filled](bug-routes-filled.md): One member's subscriptions could take all of a node's routes.
- [guest-port-stall](bug-guest-port-stall.md): A stranger with a copy of one guest's packet could freeze a node.
- [guest-cut-by-datagram](bug-guest-cut-by-datagram.md): One forged datagram ended a guest's connection.
- [guests-crowded-out](bug-guests-crowded-out.md): Copies of 512 checks kept every guest out.
- [forged-openings](bug-forged-openings.md): Checks from forged addresses kept new guests out.
- [forged-handshake](bug-forged-handshake.md): A stranger can spoil a guest's handshake.
- [tcp-guests-crowded-out](bug-tcp-guests-crowded-out.md): A stranger's TCP connections kept guests from coming by TCP.
- [client-stops-node](bug-client-stops-node.md): A local client that wrote without a pause stopped the node.
- [mix-flood](bug-mix-flood.md): A guardian could make its ward solve a hundred systems for one datagram.
- [false-colleague](bug-false-colleague.md): A distant member posed as a colleague, and blacked a member out or overran its cap.
- [page-odd-frames](bug-page-odd-frames.md): One member's frames made pages lose notices, or take gigabytes.
- [backdated](bug-backdated.md): A source that backdated its frames got honest gateways shunned.
- [two-keys-for-one-run](bug-two-keys-for-one-run.md): Honest gateways were shunned for holding a run under another key.
- [two-frames-for-one-number](bug-two-frames-for-one-number.md): Honest carriers were shunned for what a source had signed twice.
- [passed-knocks-counted-as-bad](bug-passed-knocks-counted-as-bad.md): Honest members were counted as bad for the knocks that they passed on.
- [evict](bug-evict.md): A member could put out any guest by claiming its run.
- [run-claimed-first](bug-run-claimed-first.md): A member that claimed a newcomer's run first hid the newcomer. With hours of work it still can a guest, for 10 s at a time.
- [false-pause](bug-false-pause.md): A gateway withheld streams for good by saying that their sources had paused.
- [thin-bridge](bug-thin-bridge.md): Honest gateways were accused just after a cut, and the cameras later settled too low.
- [late-spoiler](bug-late-spoiler.md): A relay that spoils symbols could cost a frame long after it began.
- [lobby-passes-a-lock](bug-lobby-passes-a-lock.md): A running program was taken for a person who had joined.
- [squatter](bug-squatter.md): Another user of the computer could learn the page's token from an open tab while the node was stopped. A reload gives away only the address, which no longer opens the node.
- [link-without-proof](bug-link-without-proof.md): A link could be stripped of `--prove-deadline`.
- [guest-camera](bug-guest-camera.md): A guest's camera was not held to 1 Mbit/s.
- [doors](bug-doors.md): Somebody who was locked out was told the members' addresses.
- [roll-shown](bug-roll-shown.md): Somebody who was shut out could read the ids of those who were in.
- [endless-announcements](bug-endless-announcements.md): One member that kept announcing itself took 1.7% of everybody's uplink.
- [shared-allowance](bug-shared-allowance.md): One member's endless announcements held up another's.
- [guest-behind-chat](bug-guest-behind-chat.md): A guest saw no recording sign while a long chat came, and took a part of it for the whole.
- [appointment-stops-microphone](bug-appointment-stops-microphone.md): Appointing a deputy again could turn its microphone off.
- [caller-unmuted-by-break](bug-caller-unmuted-by-break.md): A caller was on the air after a mute that its node had missed.
- [closing-before-is-missing](bug-closing-before-is-missing.md): A closing that had not come put people out.
- [costly-json](bug-costly-json.md): JSON from a guest stalled its host, and a deep form killed the start page.
- [day-31](bug-day-31.md): An admission ran out in the middle of a call.
- [dismissal-overflows](bug-dismissal-overflows.md): A dismissal voided admissions that did not fit its pages.
- [field-line-starved](bug-field-line-starved.md): A field line that was cut off got no news, and stayed on the air.
- [fourth-closing](bug-fourth-closing.md): From the fourth closing on, those who were in were put out.
- [hosts-report](bug-hosts-report.md): A member who was no chair got the chair's report.
- [late-badge-outlasts-its-roll](bug-late-badge-outlasts-its-roll.md): A stranger passed a link once its roll was let go.
- [signed-before-catching-up](bug-signed-before-catching-up.md): A node that had just woken signed messages and captions before it had caught up.
- [lock-puts-out-callers](bug-lock-puts-out-callers.md): A lock put out the telephone callers of a node whose user had pressed Leave.
- [user-of-a-bridge](bug-user-of-a-bridge.md): The user of a bridge's node read the record through a lock, and came back in by a crash.
- [guest-file-link](bug-guest-file-link.md): The link to the guests' page sent the lasting token to whoever had the port.
- [equally-slow-clocks](bug-equally-slow-clocks.md): Two equally slow clocks passed a stranger through a lock.
- [drafted-admission](bug-drafted-admission.md): A changed host had a guest who chairs sign an admission for centuries.
- [caption-after-its-term](bug-caption-after-its-term.md): A caption that was timed after its captioner's term had no mark.
- [callers-without-room-unshown](bug-callers-without-room-unshown.md): The chairs were not shown callers who found no room.
- [lapsed-relay](bug-lapsed-relay.md): A relay whose admission had run out shut out the only chair.
- [outsiders-keep-things](bug-outsiders-keep-things.md): Those who were out kept places, titles and media keys.
- [callers-stay-below-its-goodbye](bug-callers-stay-below-its-goodbye.md): A caller who had hung up under a fast clock was unlisted, and a lock put it out.
- [void-orders-differ](bug-void-orders-differ.md): Over 256 void orders left the nodes with different orders, and no answer whole.
- [leaver-at-a-newcomer](bug-leaver-at-a-newcomer.md): Somebody who had left passed a lock at a node that had just started.
- [long-trailer](bug-long-trailer.md): One HTTP request from a stranger aborted a node.
- [mute-key-lost-in-break](bug-mute-key-lost-in-break.md): A caller's *6 was dropped while the node restarted.
- [new-link-at-removed-door](bug-new-link-at-removed-door.md): A new link opened at a removed member's web door.
- [number-passes-for-admitted](bug-number-passes-for-admitted.md): After *Let back in*, any call from that number passed for the vouched person.
- [old-pin-gets-in](bug-old-pin-gets-in.md): A caller with the old PIN got in when the bridge's node was given the new link.
- [older-link](bug-older-link.md): An older link sent a guest who had been in to the waiting room.
- [pin-in-log](bug-pin-in-log.md): The bridge logged the PIN.
- [put-out-by-a-claim](bug-put-out-by-a-claim.md): A claim that witnesses had gainsaid put members out.
- [queued-answers](bug-queued-answers.md): Answers that waited their turn filled a node's memory.
- [recording-notice-lost-on-hold](bug-recording-notice-lost-on-hold.md): A caller on hold was never told of a recording.
- [removed-number-returns](bug-removed-number-returns.md): A removed caller's number got back in.
- [served-after-giving-up](bug-served-after-giving-up.md): A node that knew it lacked orders served after 30 s.
- [silent-guest-unlisted](bug-silent-guest-unlisted.md): A guest who joined in silence was missing from the chair's page.
- [two-links-two-tabs](bug-two-links-two-tabs.md): Two tabs that came by two links took a guest's seat from each other.
- [typed-words-as-shortcuts](bug-typed-words-as-shortcuts.md): Words typed after a click turned the microphone and camera on.
- [unlisted-speaker](bug-unlisted-speaker.md): Somebody was heard and seen, and was on no list.
- [unnamed-relay](bug-unnamed-relay.md): A relay could not be seen or named from the command line.

## Late or wrong frames

- [late-on-lopsided-paths](bug-late-on-lopsided-paths.md): Frames were played late on a path that is slower one way.
- [inconclusive-probe](bug-inconclusive-probe.md): A load probe that was too light or too noisy to tell counted as a pass.
- [false-wall-witness](bug-false-wall-witness.md): A wrong wall clock could lengthen a deadline, and so make frames late.
- [reused-seats](bug-reused-seats.md): Honest nodes counted corrupt frames.
- [outvoted-clocks](bug-outvoted-clocks.md): Wrong wall clocks nearby silenced the right ones at the ends of a lopsided path.
- [stepped-wall-clock](bug-stepped-wall-clock.md): Frames were played late on a lopsided path once a right wall clock was stepped.
- [runaway-clock](bug-runaway-clock.md): Frames were played late before a clock that runs away was noticed.
- [lying-probe-peer](bug-lying-probe-peer.md): One peer that faked a load probe made frames late.
- [stale-idle-vote](bug-stale-idle-vote.md): Equal downloads at two members made frames up to 65 ms late.
- [load-shorter-than-queue](bug-load-shorter-than-queue.md): A download that began just after a node started passed its load probe.
- [needless-charge](bug-needless-charge.md): A line that had been found free was still charged for a queue, for seconds or for good.
- [slewed-clock](bug-slewed-clock.md): Frames were played late while a time daemon slewed a clock.
- [publish-clock](bug-publish-clock.md): `tidemesh publish` dated frames by a clock of its own.
- [old-sps](bug-old-sps.md): `publish --h264` gave a new sender the last one's parameters.
- [refused-screen](bug-refused-screen.md): A screen share that the node refused hid a camera, and blanked every recording.
- [sound-lags-for-good](bug-sound-lags-for-good.md): After a feed had stalled once, a recording's sound stayed seconds behind its picture.
- [batched-sound-cut](bug-batched-sound-cut.md): `watch` and `record` left out most of the sound that came in batches.
- [long-batch-lost](bug-long-batch-lost.md): Of a batch of sound, only the first 5 s reached another node.
- [feed-dated-early](bug-feed-dated-early.md): After a stall of under a second, a feed's frames were dated that much too early.
- [own-speech](bug-own-speech.md): `watch --speech` at the node that sent the speech waited for ever.
- [old-screen-recorded](bug-old-screen-recorded.md): A recording began a new screen share with the last picture of the one before.
- [guest-misses-uncounted](bug-guest-misses-uncounted.md): A guest did not count the frames of a long gap as missed.
- [old-screen](bug-old-screen.md): A new screen share began with the last picture of the one before.
- [old-camera](bug-old-camera.md): A camera that came back into a recording began with its old picture.
- [script-not-fetched](bug-script-not-fetched.md): A microphone or a screen that was turned on while the node was down showed as on, and sent nothing.
- [own-gap](bug-own-gap.md): A client that watched its own node was not told of skipped frames.
- [numbers-used-up](bug-numbers-used-up.md): Catching up used up frame numbers, so a stream did not count from 0.
- [stale-mix](bug-stale-mix.md): After a gap, frames from mixes got the wrong number and were counted as corrupt.
- [start-ignores-config](bug-start-ignores-config.md): A meeting that began on the start page ignored its settings, `prove-deadline` among them.
- [recording-gap-untold](bug-recording-gap-untold.md): `record` said nothing when speech or a camera did not reach it.
- [recorder-in-a-shared-cut](bug-recorder-in-a-shared-cut.md): `record` missed a shared cut, and warned of losses that were none.
- [frozen-camera-untold](bug-frozen-camera-untold.md): `record` and `publish` said nothing of a camera that stood still or never showed, for want of a key frame.
- [silent-camera-untold](bug-silent-camera-untold.md): `record` said nothing of a camera that was on but sent no frames.
- [recorder-in-a-short-cut](bug-recorder-in-a-short-cut.md): `record` did not warn of a shared cut of a few seconds, nor of speech that it missed after an unmute. Cuts of under 2 s are partly open.
- [several-pps](bug-several-pps.md): An H.264 key frame was given only the last of several parameter sets.
- [feed-changes-its-marks](bug-feed-changes-its-marks.md): `publish` sent one broken picture when a sender changed how it marks.
- [guest-path-turns-lopsided](bug-guest-path-turns-lopsided.md): A guest played frames late when its path turned lopsided.
- [remote-viewer-late](bug-remote-viewer-late.md): A viewer far from everybody played frames late on a lopsided path.

## Blackouts

- [crowd-at-a-thin-door](bug-crowd-at-a-thin-door.md): A crowd that joined through thin doors saw nothing for 20 s.
- [slow-after-a-blackout](bug-slow-after-a-blackout.md): When all restart at once, pictures are whole after 4 to 5 s, not 2 (open).
- [every-folder-lost](bug-every-folder-lost.md): When every node loses its state folder at once, the meeting is black for half a minute (open).
- [false-open](bug-false-open.md): Members behind NATs passed for open, and never tested that again.
- [false-cone](bug-false-cone.md): In a small meeting, open members who were far apart were taken for cones.
- [false-dial-backs](bug-false-dial-backs.md): One member could misuse dial-backs to close every door.
- [moved-with-no-door](bug-moved-with-no-door.md): A member that moves when no open member is left is never found again.
- [open-behind-long-memory](bug-open-behind-long-memory.md): Behind NATs with a long memory, a false verdict of open lasted.
- [forwarded-port](bug-forwarded-port.md): A port that is forwarded between two runs was taken for a cone until a newcomer came.
- [feigned-nat](bug-feigned-nat.md): A cheat could make an open member call itself a cone.
- [contacts](bug-contacts.md): A node that had sent to 16,384 addresses could never prove that it was open.
- [no-door](bug-no-door.md): A founder's invitation, or a member's disk, named no door that worked.
- [sleeper](bug-sleeper.md): Old announcements displaced living members.
- [guest-cut-off](bug-guest-cut-off.md): A guest stayed with a host that was cut off, under a green "Connected".
- [stuck-at-the-floor](bug-stuck-at-the-floor.md): An uplink that was once taken for 83 kbit/s stayed so for good.
- [stays-shed](bug-stays-shed.md): Cameras stayed shed for half a minute after a downlink was back.
- [flashing-cameras](bug-flashing-cameras.md): On a token bucket that stayed short, shed cameras kept coming on, and speech was lost.
- [stays-off](bug-stays-off.md): A camera stayed off for 30 s after its uplink was back.
- [slow-viewer](bug-slow-viewer.md): Repair flooded a slow viewer's downlink.
- [thin-camera](bug-thin-camera.md): A slow camera on a phone took no deputy, and drowned.
- [left-for-worse](bug-left-for-worse.md): Viewers left an overloaded gateway for one that was too late, and stayed for 30 s.
- [flattering-quotes](bug-flattering-quotes.md): Viewers stayed on a path whose frames came 50 ms later than it was quoted.
- [microphones](bug-microphones.md): Only 128 microphones were heard, and nobody was told.
- [late-network](bug-late-network.md): A node that started before its network never asked the router for a port.
- [slow-router](bug-slow-router.md): A router that took over 250 ms to answer was taken to open no port.
- [invitation-names-only-the-lan](bug-invitation-names-only-the-lan.md): Once a colleague had joined, invitations named only private addresses.
- [long-cut-never-heals](bug-long-cut-never-heals.md): A cut of over half an hour never healed once the doors had gone.
- [guest-keeps-moving](bug-guest-keeps-moving.md): A guest with a full downlink changed host every few seconds.
- [crashed-camera-keeps-place](bug-crashed-camera-keeps-place.md): A crashed camera keeps its place for a minute and a half (open).
- [firefox-guest-by-name](bug-firefox-guest-by-name.md): A guest in Firefox cannot get in by the DNS names in a link (open).
- [copied-folder-fights](bug-copied-folder-fights.md): A copied folder and its original displaced each other.
- [field-line-unheard](bug-field-line-unheard.md): A field-line guest who was sending a file was not heard.
- [ipv6-rejoin](bug-ipv6-rejoin.md): A member with only IPv6 could not come back.
- [slow-office-gateway](bug-slow-office-gateway.md): One colleague's slow Wi-Fi left a whole office dark.
- [storage-blocked](bug-storage-blocked.md): A guest whose browser blocks site data could never join.
- [tunnel-not-taken](bug-tunnel-not-taken.md): A node never turned to the web door.
- [dead-microphones-count](bug-dead-microphones-count.md): Crashed members' microphones kept living speakers off the air.
- [large-frames-unrepaired](bug-large-frames-unrepaired.md): Large frames were not asked for again.
- [long-deadline-fills-gateway](bug-long-deadline-fills-gateway.md): With a long deadline, a gateway dropped a fast stream's frames.
- [long-deadline-stops-tile](bug-long-deadline-stops-tile.md): With a long deadline, a change of tile size stopped the picture.
- [shed-at-an-old-rate](bug-shed-at-an-old-rate.md): A camera that was shed during a screen share stayed shed.
- [slow-direct-path](bug-slow-direct-path.md): A slow direct path was never gone round in a small meeting.
- [thin-anchor](bug-thin-anchor.md): One member's low cap held a walled camera at its floor.
- [gateway-behind-a-repeater](bug-gateway-behind-a-repeater.md): An office kept a slow gateway that shared its slow hop with a colleague.
- [lone-viewer-on-a-slow-path](bug-lone-viewer-on-a-slow-path.md): A stream's only viewer stayed dark when its direct path was slow.
- [short-host-sends-nothing](bug-short-host-sends-nothing.md): A host that could not send a camera with no thumbnail to every guest sent it to none.

## Caps, steady rates and the 98%

- [padding-from-thin-cameras](bug-padding-from-thin-cameras.md): A viewer's padding cost cameras on thin uplinks a third of their rate.
- [probes-over-the-cap](bug-probes-over-the-cap.md): Long probes took a node over the cap that it was given, around a stall or a restart.
- [overrun-lines](bug-overrun-lines.md): A line that shrinks untold, or is a token bucket, is overrun.
- [line-forgotten](bug-line-forgotten.md): A node that restarted believed its cap again, and overran a line that it had measured.
- [remembered-line-sticks](bug-remembered-line-sticks.md): A thin line that was remembered kept a camera at its floor for good.
- [shallow-lines-overrun](bug-shallow-lines-overrun.md): A thin line with hardly any buffer was overrun tenfold, for good.
- [own-queue-shared](bug-own-queue-shared.md): A node took its own queue for another's transfer, and overran its line sevenfold.
- [loss-or-overflow](bug-loss-or-overflow.md): A link that lost half was taken for a full one, and a full one for a link that loses.
- [deep-bucket-false-cut](bug-deep-bucket-false-cut.md): After a needless cut, the probes that find a line again overfill its deep bucket.
- [trial-bounds-crossed](bug-trial-bounds-crossed.md): A colleague's burst ended a downlink's trial, and crossed the bounds of a clamp.
- [step-past-the-ceiling](bug-step-past-the-ceiling.md): Rates came back late after a shortage, or one camera leapt ahead of the rest.
- [missed-step](bug-missed-step.md): A camera stays low for good after its limit has stepped up.
- [restless-target](bug-restless-target.md): A camera's rate does not come to rest.
- [needless-overfill](bug-needless-overfill.md): After a needless cut, the probes that found a line again overfilled it.
- [shallow-buffer-unmeasured](bug-shallow-buffer-unmeasured.md): Behind a shallow buffer, a shrunken line was overrun for seconds, and not found when it was back.
- [new-cap-believed](bug-new-cap-believed.md): A cap was believed before the line had been looked at, or after it had been found too small.
- [routes-ignore-doubt](bug-routes-ignore-doubt.md): Routes were planned for the whole deadline, though the viewer had less.
- [shed-too-soon](bug-shed-too-soon.md): Viewers shed cameras before the sources had come down, and never took them back.
- [drowned-in-parity](bug-drowned-in-parity.md): An uplink that was full went on adding parity.
- [swallowers-return](bug-swallowers-return.md): Members who swallowed their work got all of it back when their verdicts lapsed.
- [phones-after-a-shortage](bug-phones-after-a-shortage.md): Phones played under 98% just after an untold shortage.
- [lifted-cap](bug-lifted-cap.md): A node whose low cap was lifted stayed at that rate for minutes.
- [cap-lost-at-restart](bug-cap-lost-at-restart.md): A cap that was set on the page was lost at a restart.
- [needless-cuts](bug-needless-cuts.md): Rates are cut where full rate might fit.
- [speech-with-no-room](bug-speech-with-no-room.md): Speech loses frames when a meeting has no room for its cameras.
- [one-viewers-key-frames](bug-one-viewers-key-frames.md): One viewer could force 22 key frames a minute, not 18.
- [starved-eligible-pairs](bug-starved-eligible-pairs.md): Pairs that have the capacity play under 98%.
- [crowded-probe](bug-crowded-probe.md): A downlink that the call crowds never passed its load probe (open on real lines).
- [cut-for-a-dip](bug-cut-for-a-dip.md): A camera at its ceiling was cut for a moment's dip, and stayed cut.
- [slowed-relay-freezes](bug-slowed-relay-freezes.md): A member whose last mile turns slow can lose a camera for seconds.
- [full-size-misses](bug-full-size-misses.md): Three agreed scenarios fall short, and real runs miss on timing.
- [stragglers](bug-stragglers.md): The last misses of an outage bought parity for ten seconds.
- [behind-eased-tests](bug-behind-eased-tests.md): Tests that had been eased hid breaches of promises 3 and 4.
- [faultless-dip](bug-faultless-dip.md): With no fault, some pairs played just under 98% (open).
- [memory-with-newcomers](bug-memory-with-newcomers.md): Memory grows in a meeting that newcomers keep passing through. It is the attendance, and no leak.
- [lucky-runs](bug-lucky-runs.md): Some simulated calls pass only by the luck of their run.
- [three-unlucky-calls](bug-three-unlucky-calls.md): Three simulated calls fail on some timings.
- [slow-recovery-one-way](bug-slow-recovery-one-way.md): After the busiest relays are cut one way, some viewers recover late (open).
- [cut-as-a-cut-heals](bug-cut-as-a-cut-heals.md): A camera is cut when relays that were cut off come back (open).
- [phone-without-guardians](bug-phone-without-guardians.md): A phone can lose its guardians after a relay has been slow (open).
- [a-fifth-of-the-nodes-slow](bug-a-fifth-of-the-nodes-slow.md): Do a few slow nodes drag the healthy ones down?.
- [starved-after-a-dip](bug-starved-after-a-dip.md): A camera goes on losing frames for half a minute after its uplink is back.

## Pages, telephones and tools

- [caller-not-told-of-break](bug-caller-not-told-of-break.md): A caller talked to nobody, and was not told.
- [caller-overwrites-other-vote](bug-caller-overwrites-other-vote.md): A caller's vote changed their ballot on an older question.
- [certificate-hook](bug-certificate-hook.md): The certificate hook replaced a good file with a broken one.
- [check-counts-too-many-places](bug-check-counts-too-many-places.md): The forecast counted more places than the nodes would give.
- [check-says-no-after-restart](bug-check-says-no-after-restart.md): The forecast said no for want of a stranger.
- [dates-of-downloads](bug-dates-of-downloads.md): Downloads had the wrong day, and a calendar file could not replace the last.
- [dead-connection-reused](bug-dead-connection-reused.md): After a router's restart nobody could call in for 15 minutes.
- [desk-makes-wrong-captions](bug-desk-makes-wrong-captions.md): The captioner's desk made wrong captions.
- [field-line-old-screen](bug-field-line-old-screen.md): A field line showed an old slide with no note.
- [frozen-page-hears-well](bug-frozen-page-hears-well.md): Reception said that all was well while a member's page was frozen.
- [ghost-caller](bug-ghost-caller.md): A dead telephone stayed in the meeting.
- [guest-unhidden-chat](bug-guest-unhidden-chat.md): A guest's page did not show a message again once its author was let back in.
- [host-opens-abandoned-meeting](bug-host-opens-abandoned-meeting.md): `host` opened a meeting that had been abandoned.
- [inputs-as-people-give-them](bug-inputs-as-people-give-them.md): Settings, backups and names as people give them were misread.
- [keys-doubled](bug-keys-doubled.md): A caller's key counted twice, or not at all.
- [echo-votes](bug-echo-votes.md): One caller's keys cast another caller's vote, by that one's echo, and the first fix dropped real keys.
- [callers-lose-seats](bug-callers-lose-seats.md): A restart of a full bridge's node gave callers' seats to those who were holding.
- [hang-up-dated-late](bug-hang-up-dated-late.md): A caller who hung up at a paused bridge was `left`, late by the whole pause.
- [page-small-faults](bug-page-small-faults.md): Smaller faults of the pages.
- [passing-refusals](bug-passing-refusals.md): Files hung or failed on a refusal that would have passed.
- [recorder-notices](bug-recorder-notices.md): The page's word on a recording was out of date.
- [recording-missing-letters](bug-recording-missing-letters.md): A recording showed names as boxes.
- [refused-offer-breaks-call](bug-refused-offer-breaks-call.md): An offer that the bridge refused left the call without sound.
- [report-hides-outage](bug-report-hides-outage.md): The report hid an outage.
- [header-count](bug-header-count.md): The page left out those who attend with no page.
- [report-without-the-chair](bug-report-without-the-chair.md): The report passed for whole without the time in which the chair's node was dead.
- [report-of-another-call](bug-report-of-another-call.md): The report was that of another call.
- [srtp-move-deafens](bug-srtp-move-deafens.md): A call that moved to another media server had no sound there.
- [srtp-ninth-source](bug-srtp-ninth-source.md): An encrypted call was unheard from its ninth source on.
- [struck-captions-stay](bug-struck-captions-stay.md): Struck captions stayed under the tiles.
- [subtitles-misplaced](bug-subtitles-misplaced.md): Subtitles piled up, flashed by, or kept words that were never saved.
- [close-by-slow-clock](bug-close-by-slow-clock.md): A chair with a new folder and a slow clock closed a vote without its ballots.
- [old-call-passes-for-whole](bug-old-call-passes-for-whole.md): After an upgrade, a part of the last call passed for the whole.
- [failed-read-at-upgrade](bug-failed-read-at-upgrade.md): One failed read during an upgrade passed for a loss.
- [own-crash-named-as-silent](bug-own-crash-named-as-silent.md): A node named its own crashed run as silent.
- [file-leaves-a-gap](bug-file-leaves-a-gap.md): A guest's interrupted file made the chat partial for good.
- [change-of-mind-lost](bug-change-of-mind-lost.md): A later ballot lost to the earlier one.
- [keys-for-the-next-question](bug-keys-for-the-next-question.md): A caller's keys for one question were counted on the next.
- [woken-list-called-sure](bug-woken-list-called-sure.md): A node that woke after a night listed a leaver, and called its list sure.
- [touch-asked-for-after-join](bug-touch-asked-for-after-join.md): Firefox asked for a touch just after Join.
- [close-first-in](bug-close-first-in.md): A chair who left last and was first in closed a vote without the others' ballots.
- [guests-way-shortens](bug-guests-way-shortens.md): A guest's frame could be late just as its last mile grew shorter.
- [knocks-while-arriving](bug-knocks-while-arriving.md): A node knocked under its login name for its first second.
- [lucky-load-probe](bug-lucky-load-probe.md): A load probe passed a queue by luck.
- [pressure-outlasts-shock](bug-pressure-outlasts-shock.md): Pressure outlasted the shock that caused it.
- [probes-overrun-a-field-line](bug-probes-overrun-a-field-line.md): Probes overran a satellite line again and again.
- [sip-strangers](bug-sip-strangers.md): Strangers could use up the telephone bridge's descriptors.
- [slow-path-in-an-office](bug-slow-path-in-an-office.md): In an office nobody went round one slow path.
- [under-the-floors](bug-under-the-floors.md): Scenarios had sunk under floors that were no longer checked.
- [upgrade-mutes-chair](bug-upgrade-mutes-chair.md): An upgrade from 0.1.0 muted a chair.
- [users-files-in-state](bug-users-files-in-state.md): A user's own files in the state folder.
- [void-captions-stuck](bug-void-captions-stuck.md): Captions never spread if every order that named a captioner was void.
- [whole-corners](bug-whole-corners.md): Three wrong "whole" answers, and a false alarm.
- [firefox-second-meeting](bug-firefox-second-meeting.md): Firefox could not get into a meeting while it had another open.
- [typing-after-reload](bug-typing-after-reload.md): Words typed after a reload turned the microphone and camera on.
- [check-counts-a-branch-twice](bug-check-counts-a-branch-twice.md): The forecast said yes because a relay had crashed.
- [rough-head-count](bug-rough-head-count.md): A head count that was a seventh too high looked exact.
- [forged-srtp-wrap](bug-forged-srtp-wrap.md): One forged packet silenced an encrypted call.
- [paused-watch-ends-reader](bug-paused-watch-ends-reader.md): `watch` that was paused for 10 s ended the ffmpeg behind it.
- [windows-paths](bug-windows-paths.md): On Windows, paths beyond ASCII were garbled.
- [windows-slash](bug-windows-slash.md): On Windows, a message that began with a slash was taken for a flag.
- [zeros-read-slowly](bug-zeros-read-slowly.md): An order's answer waited for megabytes of zeros.
- [page-says-too-little](bug-page-says-too-little.md): Four things that the page said wrongly, or not at all.
- [relative-state-in-settings](bug-relative-state-in-settings.md): The settings named another state folder in each working folder.

## The tests

- [door-flip](bug-door-flip.md): The door that a chair had chosen jumped back for a moment.
- [gallery-starved](bug-gallery-starved.md): The test of a guest's forty cameras blamed the page for a starved machine.
- [starved-run](bug-starved-run.md): A real run whose nodes starved for a core counted as valid.
- [absent-figure-passes](bug-absent-figure-passes.md): A limit on `switch_s` was met by a run in which nobody switched.
- [lenient-judge](bug-lenient-judge.md): The judge excused transfers, changes of size and guests more than was agreed.
- [picture-test-race](bug-picture-test-race.md): The test of a held picture could begin before there was a picture.
- [tap-falls-behind](bug-tap-falls-behind.md): On a busy machine the page's tests delayed video until all of it was late.
- [idle-cores](bug-idle-cores.md): The tests took 29 minutes, much of it with idle cores.
- [dtls-tests-real-clock](bug-dtls-tests-real-clock.md): The tests of guests' handshakes failed if the machine held them up for 200 ms.
- [crowded-browsers](bug-crowded-browsers.md): Two of the page's tests failed when ten browsers' tests ran at once.
- [long-handover](bug-long-handover.md): A leaver gave up on a long history, and exited 0.
- [symbol-taken-for-a-file](bug-symbol-taken-for-a-file.md): Repairs of a thumbnail's key frame were dropped, and counted as bad messages.
- [full-source-taken-for-a-cut](bug-full-source-taken-for-a-cut.md): After a cut had healed, a call of 600 went on dialling its sources and changing routes.
- [whole-as-a-cut-heals](bug-whole-as-a-cut-heals.md): The history passed for whole in the seconds after a cut had healed.
