# A stream's only viewer stayed dark when its direct path was slow

**Found by** a tester of the core, on real processes.

**How it showed.** Six members were 15 ms apart, and only one had a camera large. Its path to that camera turned to 170 ms, and it played 0 of 600 frames, though four members were a way of 30 ms.

**Cause.** A slow link was gone round only through the source's other gateways, and this stream had none.

**Fix.** A source that has few gateways, and sees that the way to one is slow, also names peers that could fetch the stream for it, with its own way to each (`add_go_betweens`). It names all in turn, since only the viewer knows which are near it.
The viewer chooses among them as among gateways. Letting the viewer try anybody was weighed: where the source's own line is slow, it would try all of them for ever.

**Test.** `Blackouts.AlsoByItsOnlyViewer`. The tester's script now plays 600 of 600.

**Cost.** Up to eight more entries in each feed to a gateway that is over 60% of the deadline away. No format changed.

**What failed.** Go-betweens were at first named beside up to seven real siblings. Behind full buffers that cost frames: in `nasty/lopsided` a pair played 97.9%, and the longest freeze was 2.0 s. They are now named only if there is no sibling, and those figures are 98.2% and 1.4 s.

## With other viewers, or a dead go-between

**Found by** a tester of the core, on real processes.

**How it showed.** Two viewers whose paths both turned to 170 ms played 15 frames of 900. And a viewer whose go-between was killed played nothing for 2.2 to 2.7 s.

**Cause.** Any sibling kept go-betweens from being named: one that was just as slow, or a dead one that the source had not yet given up. The simulator showed a third case, a sibling beside the source, whose own path to the viewer is as slow.

**Fix.** Only a sibling that is quicker than the direct way counts. And none does if that way takes the whole deadline and is long even without a queue.

**Tests.** `Blackouts.AlsoByTwoViewersWhosePathsAreBothSlow`, `AlsoWhereTheOtherViewersAreNoNearerThanTheSource` and `AGoBetweenThatDiesIsSoonReplaced`. In the last the freeze is 0.8 to 1.3 s, for 2.5 to 2.8.

**Left.** A path that takes 90 to 150 ms, with a sibling beside the source, is still not gone round: at 140 ms, 98.7 to 100% of frames were played. And a lone viewer whose path is slow only towards it has been dark for 5.5 to 10 s on real processes, which is not traced.
