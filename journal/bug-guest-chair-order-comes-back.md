# A guest chair's order vanished with her host, and came back later

**Found by** a tester of the clients.

**How it showed.** She closed a vote as her host was cut off and crashed. At the next host it was open, and three voted. When the first was restarted, the vote was closed at 0 to 0. A mute came back in the same way.

**Cause.** The page forgot a signed order that was not confirmed, though the host had it on its disk.

**Fix.** The browser keeps such an order, and shows it to each next host.

**Test.** `page.guest_orders`.

**Cost.** It does so for 15 minutes. A chair who finds no host in that time still has the old fault.
