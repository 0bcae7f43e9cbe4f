# A leaver stays while its history is being fetched

`check/probes.py long-history` got 7,894 of 8,640 visits: each host gave up its handover after 10 s, and `leave` exited 0.

Raising the limit alone would let routine comparisons, which count as progress, hold a leaver. So questions still hold it for 10 s, and only sending to one whom it has asked
holds it longer, up to 5 minutes. If it gives up with nobody having taken over, `leave` exits 1. The first try looked into the outbox only before serving, saw nothing,
and still went at 10 s with 62 of 200 messages passed on (`ALongHandover`). `attendance` does not yet warn of gaps in a host's batch numbers.

`check/probes.py caption-restart` lost lines because a restarted captioner began at the date, and so in any of the 64 slots. Its first number is now rounded up to the slot after its last line's.
