# Viewers left an overloaded gateway for one that was too late, and stayed for 30 s

**How it showed.** In chaos seed 24000023 a dozen viewers played none of a speaker for 18 s, though his anchor could reach them in 90 ms.

**Cause.** That anchor was overloaded for longer than [an excuse lasts](bug-false-pause.md), and skipped some frames. Viewers took it for a cheat, dropped it at once, and took the next gateway.
That one was across an ocean, and said itself that its frames would be 80 ms late. The anchor was then barred for 30 s.

**Fix.**
- A gateway that skips only some frames is kept until another delivers (`route/second_opinions`).
- No move is completed to an upstream whose own word shows that its frames are late, while the old one's are not (`route/subscriptions`).
- Once the new way has proved too slow, those that were left for that stream are barred for only 5 s more. That outlasts one excuse, so two liars cannot pass a viewer to and fro.
- Frames that are missed during a move are not held against the new upstream (`relay/receiver`). This has no test of its own.

**Tests.** `AGatewayThatWasLeft.*`, `ANewUpstreamThatIsTooLate.*`, `AClaimedCut.ThatIsFalseCostsNoFramesWhileAnotherGatewayIsSought`.
With [the other mend of that day](bug-flattering-quotes.md), that seed plays 94% of its speech, for 39%, and its worst pair 45% of the video, for none.

**Cost.** Three liars who all say that they are late can keep a viewer among themselves, if it prefers each of them to every honest gateway. No format changed.

**Still open.** Honest gateways are still accused in overloaded meetings, some hundred times in a harsh one. Most are accused by viewers for whom the stream is late by any way.

**Tried.** With nobody ever accused, the worst pair of `limits/starved` played 83%, for 37%. But `limits/spread-crossing` fell from 99.9% on time to 91%: accusing is also how viewers get away from a full gateway.

**Found by** the fixer of `known.chaos/70109`, in fresh chaos seeds.
