# A phone can lose its guardians after a relay has been slow

**This is open.**

**How it showed.** Once with real nodes, in the audit at c352d88. The busiest relay was 120 ms slower each way for 8 s. Five seconds after that a phone played 464 of 480 frames. Seventeen seconds after it, the phone got 5 mixes in 1.5 s, where the audit asks for 10 from one sender.
It missed next to nothing meanwhile, and had three guardians twelve seconds later.

**Cause.** The real run was not traced. In the simulator, with the audit's cast, a slow relay makes some of a phone's eight streams count as not worth mixes, or leaves them with no upstream. That can last for 10 s.
With one slow relay six streams were left at the least, in 15 runs. With three, fewer than five were left on 5 seeds of 14, and the phone then sent all its guardians away. On two of them that came as the relays turned quick again.
But it had them back within two seconds. So this may not be what happened to the real phone, whose few mixes could also have come from guardians that it still had.

**Tests.** `known.phone-without-guardians` is that simulation, with four such spells. On its own run and on all five shakes, a phone is unguarded for 1.4 to 2.4 s in all. It is red from 10 s. `known.phone-without-mixes` is the audit itself, and runs only with `TIDEMESH_QUIET_CORES=1`. It has not been run under that name.

**Tried.** No mend yet.

**Found by** the check of the promises.
