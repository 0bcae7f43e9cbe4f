# An uplink that was full went on adding parity

**How it showed.** A camera on a phone, on a path that loses in runs, had a queue of 130 to 340 ms for seconds (chaos seed 9300027). In `limits/rationed` the few public members stayed so full that viewers shed cameras for 26 s.

**Cause.** The queue made frames late, late frames raised the viewers' loss weights, and those bought parity. The price of a symbol is meant to stop that,
but the harm of a miss counts everybody behind a gateway, and outweighs it. Only a bridge had a rule against it.

**Fix.** A distributor sends no parity, and no spares with answers, once its queue has not been empty for half a deadline, while over 80% of its uplink is asked for.

**Test.** `known.limits/drowned-in-parity`, whose floor of 95% was missed on eight seeds of eight before. They played 87 to 95%, and now play 96 to 99%.

**Cost.** Frames that follow a long burst go without parity. `limits/full-source`, at 5% loss, played 90% without this rule and 80 and 86% with it. Its runs vary by as much.

**Tried.** A whole deadline in place of half left `limits/rationed` with a freeze of 22 s. Relays that drop parity in the same way gained nothing.
Without the 80%, the death of a gateway froze its viewers for over a third of a second in two shaken runs of five. With it that is one of seven, and before the rule it was none of seven.

A failover among nearly full uplinks pays for it too: `known.limits/failover-when-full` played 96.5 to 97.8% on three seeds, and 98.0 to 98.5% without the rule. It broke promise 3 either way.
With 97% in place of 80% it played as without the rule, but `limits/rationed` then fell under its floors in five shaken runs of nine, against three. Keeping the spares that go with answers did not help.

**Still open.** That scenario stays just under 98%. A ceiling of 500 kbit/s, for the 700 that it settles at, kept the promise on one seed of three.

**Found by** somebody during the round's mending. Who it was is not recorded.
