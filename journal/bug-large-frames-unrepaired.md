# Large frames were not asked for again

**How it showed.** Between two real nodes with 1% loss, 77 to 82% of frames of 200 KB were played.

**Cause.** The stall detector remembers 128 gaps, and one such frame has more datagrams. So the quiet after each passed for a stall, which puts requests off.

**Fix.** A node that has lately been silent for a third of the time takes no silence for a stall.

**Test.** `Stalls.TheQuietAfterEachLargeFrameIsNone`.

**Found by** a tester of the media path.
