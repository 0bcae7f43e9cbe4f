# A field line that was cut off got no news, and stayed on the air

**Found by** a tester of the clients.

**How it showed.** Its bridge was cut off for 80 s while somebody talked. The page said 7 people when 2 were left, and left the microphone on when the cut healed.

**Cause.** Such a page dials without end, and each dial held the bridge to 25 kbit/s, all of which speech takes. The way up gave nothing at all to one who spoke during a dial.

**Fix.** While news waits, a bridge makes room for half of the time at most. The way up keeps 100 bytes a second.

**Test.** `AFieldLine.BringsNewsToAPageThatNeverStopsDialling`, and `page.field_units`.

**Cost.** A dial that follows another within 12 s may get no room.
