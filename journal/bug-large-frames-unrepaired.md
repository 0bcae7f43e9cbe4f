# Large frames were not asked for again

**How it showed.** Between two real nodes with 1% loss, 77 to 82% of frames of 200 KB were played.

**Cause.** The stall detector remembers 128 gaps, and one such frame has more datagrams. So the quiet after each passed for a stall, which puts requests off.

**Fix.** A node that has lately spent a third of its time in such silences takes none for a stall.
A first form counted every silence, which by reading blinds a node for 2 s after a quiet spell. `lines/upload-failover` failed with it.

**Test.** `Stalls.TheQuietAfterEachLargeFrameIsNone`.

**Found by** a tester of the media path.
