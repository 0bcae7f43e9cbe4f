# A host could keep its guest from every other host

**How it showed.** A page signs its pass with whatever stamp its host's pong gives. A changed host could give the very last one. The page's next pass was then out of range, and every other node refused it.
After a reload its passes were older than that one, so each honest host soon said "You have opened this meeting somewhere else". That lasted while the changed host stayed, and nothing showed a chair who it was.

**Cause.** The page followed a stamp without a bound. And nodes followed the stamps of entries, but not those of the passes inside them.

**Fix.** A page follows no stamp beyond the last that nodes take, by its own clock. A node's pongs are stamped after the pass of every admitted guest, up to that same bound.

**Tests.** `Guests.AreNotKeptFromOtherHostsByOneThatToldThemALateStamp`, `.PassesThatNoPageWouldSignMoveNobodysStamps`, `.NorDoThoseOfSomebodyWhoIsLockedOut`, and `page.guest_units`.

**Cost.** No format changes. After a cheat has signed with the last stamp, a guest with a slow clock stamps its entries that much lower than others do.

**What failed.** Following every pass let somebody who was locked out move the whole meeting's stamps to the ceiling.

**What is left.** A guest who has yet to be admitted can still be held in this way: `known.waiting-guest-held`. A host can also keep a pass back and publish it later, which puts that guest out once, until it reloads. If the guest's clock is fast, a changed host can keep it out for as long as that is fast by.

**Found by** a reader of docs/security.md, who checked what a host can make a guest sign.
