# Somebody who had left passed a lock at a node that had just started

**Found by** a review of the known issues, by reading. It was then shown in virtual time.

**How it showed.** A goodbye crossed a lock, so the roll had its author as in. With no chair there to amend the roll, a node that started took that key for admitted until it had fetched the badges.

**Cause.** A node serves once it has the orders. It was shown goodbyes ahead of that only for the first eight who were knocking at its informant.

**Fix.** It is also shown up to 24 that end a row of the roll and that no amendment repeats, wherever their authors are.

**Test.** `Crossed.GoodbyeAndLockKeepTheLeaverOutAtANodeThatHasJustCaughtUp`.

**Cost.** Up to 3 kB for a newcomer, only while no chair has amended the roll.

**Left.** That moment remains with more than 24, or if the letter is lost or its sender's queue is full. To wait for all badges would take a newcomer to a large call many seconds, and anybody can make up more.
