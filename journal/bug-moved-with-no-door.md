# A member that moves when no open member is left is never found again

**How it showed.** With the three open members dead, one of six behind cones moved, and had no link two minutes later. In chaos seed 9200179 two of three open members leave, half of the rest move for 13 s, and meanwhile nobody has a link.
In seed 9200029, 45 of 64 open members are paused for good, 48 members move, and the other 19 open ones are among the 48 that then have no link.

**Cause.** No NAT lets in a datagram from an address that it has not sent to, and nobody knows the new one.

**Not fixed.** There is nobody that the member could tell. A port that somebody has forwarded, or any open member that stays where it is, ends it. A server would too, and there is none.

**Test.** `known.moved-with-no-door`.

**Found by** earlier work on the project. The review of b8965d0 listed it as known.
