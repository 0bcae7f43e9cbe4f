# Old announcements displaced living members

**How it showed.** A laptop slept through the end of one call and woke in the next. It gossiped the last call's directory, and everybody dropped living members for their dead runs.
Any member could do the same on purpose, by replaying what it had kept.

**Cause.** Of two runs of one identity, the higher version won. But versions begin again once everybody has forgotten a member.

**Fix.** An announcement names up to three earlier runs of its identity. Runs are random, so naming one proves that it came later. A listed run gives way only to a run that names it, to one that shakes hands,
or once it has left a suspicion unanswered for 3 s. The loser's announcement is still passed on, so that its owner can name it, and the laptop then drops it too.

**Tests.** `OldAnnouncements.*`.

**Cost.** The announcement's format has changed: 5 to 13 more bytes for a member that has restarted, and none for any other. Each old run that comes to light costs its owner one announcement.

**Considered.** Emptying the directory after a long sleep does not stop a replay. Dating announcements would make the order of runs depend on wall clocks.

**Attacked.** The reproducer passes. Eight old runs, given to a member as it restarted, kept it from naming its last one: some of 90 members listed it only after 4 s, once that run was suspected.
An old run replayed during a suspicion that a pause left unanswered cost less than 2 s after the pause. Both are left so, and `HostileMember` bounds them. The old run of an absent member [falsified the attendance](bug-ghosts.md).
The laptop itself still went without some cameras, for 2 to 18 s, in 3 of 10 simulated meetings of 191. Now all that a node listed before a sleep of over 30 s gives way to any other run of its identity
(`OldAnnouncements.InALaptopThatWakesGiveWayToRunsThatDoNotNameThem`). At that node alone, a replay can then displace a member until it names the old run.

**Found by** the review of b8965d0, in its part on the core.
