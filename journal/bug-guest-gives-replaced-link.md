# A guest's *Invite* handed out a link that had been replaced

**How it showed.** After `new-link`, a guest's page still gave the old one, with "Anyone who has this line can join". Whoever used it landed in the waiting room.

**Cause.** [The same fix for members](bug-replaced-link-given-out.md) was in the node, and a guest has none. It was never told which link is in force.

**Fix.** A guest's state names the public half of the current ticket. The page compares its own with that, and refuses in the same words as a node.

**Test.** The end of "on a phone, from an HTTPS host", in `page.guest`.

**Cost.** One more key in a guest's state.

**Found by** a tester of the clients, with real processes.
