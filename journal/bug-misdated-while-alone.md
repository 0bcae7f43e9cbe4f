# What a node had dated while it was alone stayed wrong

**Found by** a tester of the record, and one of the operator's tools.

**How it showed.** A guest's visit of 13 s was shown as two hours. A clock that was set right left its visit two hours ahead. A slow chair's removal marked an earlier, rightful visit. `chair report` gave an old call that had been dated a month ahead.

**Cause.** Only a node's open visit and its closings were corrected, and the visit not after any step of the clock. Saved calls were sorted by their dates.

**Fix.** One `Correction` dates again, by the stopwatch, a run's visits, seats, messages and captions. Every order that the record goes by is corrected too. A removal has no bearing on a visit that its chair knew to be over. Saved calls are numbered.

**Cost.** One kind of entry. A run that meets nobody cannot be corrected, and a step forward needed [a rule of its own](bug-clock-set-forward.md).

**Tests.** `ByTwoHours/AWrongClock.*`, `APastCall.IsNotChanged*`, `APastCall.NorBy*`, `SavedCalls.KeepTheirOrder*`.
