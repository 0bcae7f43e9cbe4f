# A stream's only viewer stayed dark when its direct path was slow

**Found by** a tester of the core, on real processes.

**How it showed.** Six members were 15 ms apart, and only one had a camera large. Its path to that camera turned to 170 ms, and it played 0 of 600 frames, though four members were a way of 30 ms.

**Cause.** A slow link was gone round only through the source's other gateways, and this stream had none.

**Fix.** A source that has few gateways, and sees that the way to one is slow, also names peers that could fetch the stream for it, with its own way to each (`add_go_betweens`). It names all in turn, since only the viewer knows which are near it.
The viewer chooses among them as among gateways. Letting the viewer try anybody was weighed: where the source's own line is slow, it would try all of them for ever.

**Test.** `Blackouts.AlsoByItsOnlyViewer`. The tester's script now plays 600 of 600.

**Cost.** Up to eight more entries in each feed to a gateway that is over 60% of the deadline away. No format changed.

**What failed.** Go-betweens were at first named beside up to seven real siblings. Behind full buffers that cost frames: in `nasty/lopsided` a pair played 97.9%, and the longest freeze was 2.0 s. They are now named only if there is no sibling, and those figures are 98.2% and 1.4 s.
