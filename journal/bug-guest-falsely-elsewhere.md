# A guest who had reloaded was told that the meeting was open somewhere else

**How it showed.** In virtual time. A guest's pass at one host bore a late stamp, as it does after a fast clock. The page was reloaded, and came to a host that had not heard of that, as across a cut. Once it heard, the page stopped, and said that the meeting was open somewhere else.

**Cause.** A reloaded page has forgotten its stamp, and any later pass was taken for another page, even one whose host said that it had gone.

**Fix.** If the later pass has gone and the guest is admitted, the host sends it on, as when it has lost its run. The page takes its standby by itself, with a stamp that beats the old one.

**Tests.** `AGuestWithALaterPass.*`.

**Cost.** One move. The page must still be reloaded if the cut heals before the first host has noticed that the old page has gone, or if the guest is not yet admitted: see [guest-held-by-a-stamp](bug-guest-held-by-a-stamp.md). `known.waiting-guest-elsewhere` shows the second.

**Found by** a tester.
