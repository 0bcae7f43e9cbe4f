# A laptop that woke listed the absent for everybody, and a chair who woke put them on its roll for good

**How it showed.** A member left while the chair's laptop slept. An hour later the chair woke and locked the door. That member was on the roll, and was never struck off. Any other laptop that woke spread such [ghosts](bug-ghost-on-roll.md).

**Causes.** A chair doubted nobody to whom it had once had a link. And a node passed on all that it had listed before it slept.

**Fix.** After a sleep of over 30 s a node tells nobody of a member until another node has spoken of that run as living, or it has shaken hands. A chair doubts those members as it does any who are merely listed.

**Tests.** `AGhost.IsNotSpreadByALaptopThatWakes`, `.IsNotPutOnTheRollByAChairWhoWakes`, and for the other side `.IsNotWhatTheLivingAreTakenForWhenAllHaveSlept`.
The other tests of ghosts made theirs by waking a laptop. That laptop now overlooks its sleep, as a changed node can, so they see the same ghosts as before.

**Cost.** A node that wakes is sent a rumour of each member once, some 5 kB among 600. If all have slept, a newcomer learns of them a comparison or two later.
At first it also [kept the leavers on the sleeper's own list](bug-waker-keeps-leavers.md).

**Found by** the fixer of the rolls, while trying what the entry on ghosts had left to try.
