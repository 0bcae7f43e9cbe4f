# An older link sent a guest who had been in to the waiting room

**Found by** a tester of guards and limits, in a real browser.

**How it showed.** A guest came by the third link, left, and came back by the second. It had to wait.

**Cause.** The log keeps one ticket for each key. A browser always shows that of its link, which replaced the one that worked. Only a node guarded against that, and only for itself.

**Fix.** `may_show_ticket` decides for a node and for all its guests: the ticket of a link that is known to be older replaces none.

**Test.** `Gates.AGuestWhoComesBackByAnOlderLinkKeepsTheTicketThatWorks`.

**Cost.** None.
