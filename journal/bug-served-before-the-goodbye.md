# A node with an empty disk served a leaver for a moment

**How it showed.** Seed 1520861 of the drawn meetings, one in 2,000 fresh ones. A member left beyond a cut, so a waiting room's roll had it as in, and only its own goodbye kept it out. The chair lost its disk before it had amended the roll. On its return it served that member for 0.2 s.

**Cause.** A node serves once it has the orders. Goodbyes come later, with the badges.

**Fix.** While the door is closed, a member who answers one that is catching up first sends the goodbyes of those at its own door, and the other takes them at once. An open meeting pays nothing.

**Not chosen.** To wait for all badges would keep every newcomer to a large meeting dark for many seconds.

**What is left.** Only the first eight at the door are looked at, so in a crowd that moment remains until a chair has amended the roll.

**Test.** `LateGoodbye/Drawn.*`. A further 1,000 fresh seeds, from 1630000, then held.
