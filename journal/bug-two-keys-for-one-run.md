# Honest gateways were shunned for holding a run under another key

**How it showed.** By reading, and then in the simulator. A member can give one run to two keys of its own, so that some nodes hear first of one and some of the other.
What a gateway then passed on in good faith was forged to its viewers, who shunned it.

**Cause.** A subscription named its stream by run alone.

**Fix.** From its first strike against an upstream, a node names the source's key in every subscription, and renews them all at once. An upstream that holds another key ends the subscription,
before the strikes add up. A liar gains nothing by that, since it must stop sending.

**Test.** `Forgery.NobodyIsShunnedForHoldingARunUnderAnotherKey`.

**Cost.** One more routing record. A node that has been sent a false symbol adds 32 bytes to each subscription until it stops; no other does.

**Attacked.** A standby that held the other key was still shunned for its repairs, and so were gateways when the run changed hands quickly. Both are [mended](bug-two-frames-for-one-number.md).

**Found by** somebody who read the code during the round's mending. Who it was is not recorded.
