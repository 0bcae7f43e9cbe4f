# JSON from a guest stalled its host, and a deep form killed the start page

**Found by** a tester of the guards, on real processes.

**How it showed.** A browser at a locked door sent `browse` with 10,000 empty objects, twenty times a second. Others then played 64 to 76% of the host's frames. A form of 400,000 nested lists gave `tidemesh start` a segmentation fault.

**Cause.** Four places parsed requests, each in its own way. Two bounded the depth by a callback, with which the parser walks a list again for each object in it. Two had no bound, and a copy of the value used up the stack.

**Fix.** `parse_request` is the one reader. It checks the size, measures the depth in a pass that keeps nothing, and then parses with no callback.

**Cost.** Each request is scanned twice. One that is over eight levels deep is refused, where its deep parts used to be dropped.

**Tests.** `ARequestInJson.*`, `Entrances.TheStartPageRefusesADeepFormAndGoesOn`.
