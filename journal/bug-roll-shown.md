# Somebody who was shut out could read the ids of those who were in

**How it showed.** A node proves that a key is locked out with the page of the roll that would list it. A page held the first 16 bytes of up to 60 members' keys. By asking about made-up keys as a guest,
or by coming as a node under several, whoever had the secret got every page. The pages of dismissals are shown too.

**Cause.** A page is signed whole, so nothing can be left out of it. Withholding it would bring back [the bare word of a node](bug-guest-slander.md), which is worse.

**Fix.** A page is *veiled* as it is signed: each name is replaced by its MAC under the meeting's key. Whoever has an id can look it up, and nobody can read one. Nine bits stay, which choose the page.
The salt is the meeting's and not the roll's, since a new link takes over the last one's names without knowing whose they are.

**Tests.** `Evidence.ShowsNobodyWhoIsLockedOutTheIdsOfThoseInside`, `Rolls.NoneShowsAnId`, `.ThoseOfAnOlderLogStillCountAndPassIntoTheNext`. The page judges both kinds in `guest_slander.test.ts`.

**Cost.** A flag in the page, which older programs reject. One MAC for each look-up.

**Limits.** A page that an older program signed stays readable for as long as it counts. A new lock or link replaces it; a dismissal's stays. The number of names can be counted.

**Found by** somebody during the round's mending. Who it was is not recorded.
