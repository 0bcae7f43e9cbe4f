# Somebody who is shut out can read the ids of those who were in

**How it shows.** A node proves that a key is locked out with the page of the roll that would list it. A page holds the first 16 bytes of up to 60 members' keys. By asking about made-up keys as a guest,
or by coming as a node under several, whoever has the secret gets every page. The pages of dismissals are shown too. They give no name or address, and do not say who is there now.

**Still open.** `known.roll-shown`. A page is signed whole, so nothing can be left out of it. Withholding it would bring back [the bare word of a node](bug-guest-slander.md), which is worse.
Rolls would have to list salted hashes of keys, in new kinds of order, and the rolls in existing logs would still be as they are. That has not been tried.
