# Two equally slow clocks passed a stranger through a lock

**Found by** a review of the known issues, by reading, and then shown in virtual time.

**How it showed.** A member and a deputy both missed a lock, and started again with clocks two minutes slow. They served a stranger, and stopped before they heard of the lock. The badge's date was before the lock's, so the stranger stayed in.

**Cause.** A badge's date counted if *a* chair's clock had agreed with it. That chair need not be the one who dated the closing.

**What had failed.** To doubt the late badges of all runs that have ended [put out people who had been in](badges.md#an-issuer-whose-clock-was-slow). But their issuers had been in the call before the cut, and this stranger's had not. The roll already tells the two apart: it has each issuer's stay.

**Fix.** A badge names its issuer's stay. If the roll has another, the closing's chair never heard of that run, and its badges count only once its stopwatch has timed the closing. `needs_timing` decides that, for the issuer and for those who judge. A link's roll now has stays too, for the last 12 hours.
Whoever is being served stays for the 1.5 s in which such a timing may be on its way.
That left a run which the closing's chair did know, and whose slow date the slow deputy bore out. So a date now counts as borne out only if no chair whom that run has heard had another.

**Tests.** `KnownRuns.*`, and `UnknownRuns.*` for a lock and for a new link. One plays the other side: a second chair's side starts beyond a cut, and none of its people is out at any step of the healing.

**Cost.** Somebody waits, and is told why, if they came beyond a cut, all who served them started after that cut, and all of those stopped before it healed. A closing has one more byte, by which stored ones keep their meaning. A link's roll has five more for each who came that day.

**What failed.** With the stay in every badge, `AnAnswer.AndWhilePeopleKeepComing` went from 4 s to over its 10, where ten nodes join each second. So it did with a field of one byte. Why so little matters there was not traced. The stay is now left out where it is the run's start, which it is unless the user joined later.

**Limit.** A run that has never had a link to the closing's chair, and most of whose links are as slow as it and a deputy, still passes. `known.slow-clocks-pass-a-lock` plays that, and [here is why it stays](bug-gates-left-open.md#proofs). A changed node can still date a badge back, until a chair has heard it out.
