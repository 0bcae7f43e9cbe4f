# A node that had just started answered before it knew who was there

**How it showed.** `tidemesh chair show` printed the old disk's hands in most starts, and now and then only a part of the people. In about one start of 45, `chair mute NAME` exited 0 and muted an old key of that name. `admit --all` went by the same short list.

**Cause.** A node is `admitted` once it has the orders. The directory and the signals come later, and nothing told when.

**Fix.** `Headcount` tells, from the comparisons that go on anyway. Until then the state has `people_partial`, and an order by name and `admit --all` are refused. The commands wait, and `chair show` fails if the list is still partial after 10 s. A whole id is taken at once. The wait ends when nobody new has been heard of for 4 s, so a member who keeps the comparisons from matching gains no more than that; with ever new keys that get listed it gains 30 s.

To stay `catching_up` for that time would have been simpler, but clients start their media by it.

**Tests.** `Absence.ANodeDoesNotPassItsOldHandsOffAsTheMeetings`, `AnOrderByNameWaitsForTheListOfPeople`, `AMemberWhoKeepsChangingHoldsNobodyUpForLong`, `ChairingTest.AChairWhoComesBackIsShownTodaysHands`.

**Cost.** Those commands take about a second longer just after a start, a pause or a cut. No message is added. A summary's `complete` flag for the signals, which nobody read, now means what it says.

**What is left.** The 4 s are a timer: a node that hears of nobody new for that long, on a line that loses nearly everything, goes by what it has. Camera places are enforced by the signals that a node has, from the first frame.

**Found by** a tester of the core, with real processes.
