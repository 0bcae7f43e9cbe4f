# `tidemesh chat` changed a message and said that it was sent

**How it showed.** `tidemesh chat '[Goma] beds: 1,200 [confirmed]'` sent `Goma] beds: 1 200 [confirmed`. A last word `++` was dropped.

**Cause.** The library that parses the command line reads `[a,b]` as a list, and `++` as the end of a command.

**Fix.** Such words of a message are marked before parsing, so that it takes them as they are.

**Tests.** `ChairingTest.AMessageKeepsItsWordsWhateverTheyLookLike`.

**Cost.** None.

**Found by** a tester of the operator's tools, with real processes.
