# A node that had sent to 16,384 addresses could never prove that it was open

**How it showed.** By reading, and then in a test: such a node moved to a public address, and went on announcing that it was behind a NAT.

**Cause.** A greeting proves a node open only if it has never sent to that address. The list of those addresses was never emptied, and once it was full no greeting counted.

**Fix.** When the list is over half full, addresses that have been sent nothing for ten minutes are forgotten, unless a link goes there. After an overflow no greeting counts for ten minutes.

**Test.** `ANodeThatHasAnsweredVeryManyAddresses.CanStillProveThatItIsOpenWhenItMoves`.

**Cost.** A node with that many contacts, behind a NAT that remembers for over ten minutes, may take itself for open.

**Attacked.** Only by reading, which found nothing.

**Found by** the review of b8965d0, in its part on the core, while reading the code.
