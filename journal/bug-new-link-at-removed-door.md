# A new link opened at a removed member's web door

**Found by** a tester of the operator's tools.

**How it showed.** The first web door was removed, and the link replaced. `invite` printed `https://REMOVED/#NEW-LINK`, so that member's page would be given the new ticket. Nothing took the name out again. And `chair new-link` printed a bare word, which no browser opens.

**Cause.** No node knew which member keeps a door: the first that answered came first. Stored names were merged into every later link.

**Fix.** A door signs its name in its answer to a WebSocket request, sealed under the meeting's secret. `DoorCheck` ranks the doors by their keepers' standing at the moment a link is made, and leaves the removed out, of the stored link too. A chair's node asks ahead of time, since a removed door may stop saying. The host's `--door https://` flags replace the stored web doors. `new-link` waits for the check, and prints what `invite` would.

A flag in the member's announcement was considered. A removed member could withhold it, and any member could claim any name.

**Test.** `WebDoors.ThatOfARemovedMemberIsInNoLink` and `WebDoors.TheHostsFlagsReplaceThoseOfTheLink`.

**Cost and limits.** A link takes up to 3 s while any door drops packets. A door that this node has never heard name its keeper stays in the link, after the known ones: the link must exist before its relays do. A guest's page makes no such check.
