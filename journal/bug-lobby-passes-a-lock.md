# Somebody who sat in the lobby got past a later lock

**How it showed.** Run *Invite*'s line and stay in the lobby. A chair locks the meeting, turns the waiting room on, or makes a new link. *Join* then lets that person in under any name, and the chair is told nothing.

**Cause.** 49d64d4e kept a node from the command line in through a lock, for the sake of its callers, by giving it a stay from its start. A roll lists stays, so it had everybody whose program ran. Callers have since got a stay of their own, with an absence for the user, but this one remained. The docs said the opposite all along, and only the start page did as they said.

**Fix.** That stay is gone. A visit that was only presumed, because of `--name`, now ends its stay too when the page withdraws it. That goodbye waits until the node is in. Written at once, it knew of no lock yet, and so put a stranger at a locked door in doubt.

**A relay** has a stay by design, and has a page unless it is told otherwise, so `--relay` was the same hole. Its user is now absent at *Join*, as a bridge's is, and has to clear each closing since they were last in. We did not make that user absent from the start: every relay would then call itself locked out, and refuse `tidemesh chat`, whenever the door closed.

**Cost.** A node whose user never joins is put out by a lock, and its guests move to other hosts.

**Left.** A relay is on a new link's roll, and so is a key that `--name` had among the people before it was withdrawn.

**Tests.** `InTheLobby.*`.
