# Somebody who had left passed a lock at a node that had just started

**Found by** a review of the known issues, by reading. It was then shown in virtual time.

**How it showed.** A goodbye crossed a lock, so the roll had its author as in. With no chair there to amend the roll, a node that started took that key for admitted until it had fetched the badges.

**Cause.** A node serves once it has the orders. It was shown goodbyes ahead of that only for the first eight who were knocking at its informant.

**Fix.** It is also shown those that end a row of the roll and that no amendment repeats, wherever their authors are: 24 every half second, in turn. Each summary says how many there are, and is no word on the orders until that many have come from its sender.

**Tests.** `Crossed.GoodbyeAndLockKeepTheLeaverOutAtANodeThatHasJustCaughtUp`, `ManyLeavers.*`.

**Cost.** Nothing where no goodbye has crossed a closing, or a chair has amended the roll. Otherwise about 130 bytes for each, and half a second for every 24 or for a lost letter. The summary's format changed.

**What failed.** At first 24 were shown, once in 5 s, and nothing waited for them. The moment remained with more, or if that letter was lost. To wait for all badges would take a newcomer to a large call many seconds, and anybody can make up more.

**Considered.** The newcomer could compare a hash of those goodbyes with its own. But one that holds a later goodbye of the same key would then never agree, and it fetches no badges until it does.
