# `leave` succeeded with the only copy, after a restart or with a file that was left behind

**Found by** a tester of the core, on real nodes.

**How it showed.** An office of two lost its line, and its nodes restarted. One of them chatted and voted, and both left with exit 0, though three others were still in the call and had none of it.
With no fault: a member sent a file to the only other, and left on the strength of that copy. A third came who takes no spare copies. The second left with exit 0, and nobody who stayed had the file.

**Cause.** A run knew only of those whom it had itself listed or given up. It asked the history for silent members only if it had never had a link, so one companion defeated that. And a node tended only the files of its own user and guests.

**Fix.** `Handover::may_any_stay` also counts those who fell silent in this call and whom this run never listed. A node that is still being asked to keep a file when the asker goes takes that file over: it offers it to others, and its own `leave` fails without a taker.

**Tests.** `ALeaver.AndAfterTheOnlyOtherOnItsSideHasRestartedAndLeft` and `Files.SoItDoesForTheMemberOnWhoseCopyItsSenderHasLeft` failed before. `ALeaver.SucceedsWhenAllGoAtOnce` and `Files.ButNotOnceTheyAreSent` hold the other side. The tester's two scripts pass.

A member who had been shut out, and had restarted, also left with exit 0 and the only copy of a message. Its own unconfirmed messages now count from the moment that they are loaded: `ALeaver.OneWhoIsShutOutFailsAfterARestartToo` failed before.

**Cost.** Receipts of fewer than three are not kept, so in a meeting of three such a member fails for a message that was delivered. The last to leave now also exits 1 if somebody crashed in that call before it came. In a small meeting a file that was taken over is sent on to newcomers.

**A tester of the fix** found that an office which begins the day cut off from its relay still left with exit 0. A node that was left on with nobody at it, and that nobody saw go, now counts too: `ALeaver.AndOnADayThatBeginsCutOffFromARelay` failed before.
The same tester found the price. If the last to leave stays away from a second call within 6 hours, that call's last `leave` exits 1 (`known.last-to-leave-twice`). The disks then look just as if that node ran on beyond a cut, so the failure stays: the other mistake loses data.

Two more testers followed. One outage of a relay made it count as gone for the rest of its run; a later sign now takes that back (`ALeaver.AlsoIfThatRelay*` failed before), though not one within 5 minutes of the outage.
And a member who finds the door locked fails for a message that its last run handed over with fewer than three receipts (`known.leave-at-a-locked-door`). That a handover succeeded is not stored, so that node cannot tell it from one that failed.

**Rejected.** To count every silent run would fail the last leaver whenever all go at once, since their seals reach nobody, and whenever yesterday's last leaver stays away.

**Limit.** That a file was taken over is not saved, so a restart forgets it. The file stays on both disks.
