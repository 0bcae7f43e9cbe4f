# Names were not vouched for while an admission outlasted its date

**Found by** the author of [that rule](bug-day-31.md).

**How it showed.** On the 31st day, somebody who was in when their admission ran out kept their vouched visit. Their later messages and ballots had the name that they had typed, and `vouched` was `no`. So the recommended count left them out.

**Cause.** A record was judged by its own date, and the door by the stay.

**Fix.** A certificate also vouches for 12 hours past its end, if the attendance shows that its holder had come before that and had not left.

**Not chosen.** Twelve more hours for everybody would vouch for somebody whom the door keeps waiting.

**Test.** `APastCall.InWhichTheAdmissionRunsOut*`.

**Cost.** A look through that key's visits, for records of those 12 hours only.
