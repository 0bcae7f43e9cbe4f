# A relay that lies

**The problem.** One wrong byte in one combination spoils a whole frame, and a gateway passes symbols on before it can check them. So those below it
see honest relays carry bad symbols, and must not drop them all.

**What was chosen.** Symbols are not checked one by one. A frame that fails its seal is kept, and fetched again from the upstream alone. A complete
assembly agrees with every symbol that built it, so comparing the two shows whose symbols were wrong. A gateway shuns that relay at the first proof, and a
viewer at the fourth. No other scheme was built or measured.

## Measured

`tests/chaos/liar_test.cpp`: 45 simulated members in three regions, four cameras, 30 s. From 8 s on, one member flips a byte in every symbol that it is
given to pass on. It keeps the true symbol for itself, or it would break off with its own distributors and the test would prove nothing.

| seed | wrong frames played | frames that failed their seal, at all members | from the first to the last of those | on time, all pairs | honest pairs under 98% |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 | 69 | under 4 s | 99.54% | none |
| 2 | 0 | 83 | under 4 s | 99.62% | 96.8% and 97.0% |
| 3 | 0 | 102 | under 3 s | 99.39% | 96.6% |
| 4 | 0 | 107 | under 3 s | 99.61% | none |

The worst pairs in three of the four runs are the liar's own, down to 66%: a shunned member loses its links, and not only its work as a relay.

## Refusing a relay

Waiting for four proofs cost honest viewers promise 3 in two of those seeds. And a shun only closes the viewer's own link, so its gateway went on using the liar until that admitted it.
Now a viewer tells its upstream at the first proof, which then sends it nothing through that relay. That needs no trust, since a viewer can only bar a relay from itself.
On the same four seeds, 99.72 to 99.83% of frames are on time and only the liar's own pairs break a promise, which the test now demands.

A refusal covers only the one who sent it, so each new gateway had to find the liar out for itself: one did, 14 s after the lies began. A source now stops using a relay altogether once two of its
trunks, of its camera or its speech, have refused it. A gateway does not, because its viewers may be blaming an honest relay for a lie that the gateway passed on.

A source that first chose the liar 12 s late had heard nothing against it, and spoilt more frames. So a gateway that shuns a relay now tells all its sources, and they remember it whether or not they use it yet.

## What it does not do

- It costs each viewer a frame or two for each gateway that uses the liar.
- A shun lasts a minute, and a refusal for as long as the gateway keeps the relay. A liar that stays can do the same again.
- A gateway or a source that lies is not covered by this test.
