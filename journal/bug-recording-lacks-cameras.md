# A recording left cameras out and said nothing

**How it showed.** When a sharer's node died, its frozen screen filled the picture until the meeting gave it up. And a grid showed only the first 49 tiles.

**Cause.** The scene went by the meeting's state alone.

**Fix.** A screen that has not come for 3 s becomes one tile among the cameras, until it has come steadily for 4 s. The command names each member for whom it has no tile.

**Test.** `ScreenWatch.AScreenThatStops...`, `page.screen`, `RecordingTest.SaysForWhomTheGridHasNoTile`.

**Cost.** A screen that only trickles in is shown small. The grid still has at most 49 tiles, for the sake of the decoders.

**Found by** a tester of the clients, by reading.
