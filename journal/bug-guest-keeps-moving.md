# A guest with a full downlink changed host every few seconds

**How it showed.** A guest on 250 kbit/s came to a chat of 500 messages, and took 23 hosts in 90 s, though all were equally far. He never got the chat, and up to 18% of his speech was lost. Four cameras on 1.5 Mbit/s did the same.

**Cause.** A line's round trip could rise by 5% with each pong, and the host is pinged twice as often as the standby. Behind one queue the host soon seemed 10 ms further, and the guest moved. The new host sent the chat from its start, which filled the queue again.

**Fix.** The figure rises by time. A node must be nearer by a quarter of what the host's figure has risen too, and stay so for 2 s. That wait doubles with each such move, for lines that queue each host's traffic apart. A node under half the host's least round trip is taken at once. The rules for a silent, full or cut-off host are as they were.

**Tests.** The last three in `guest_units.test.ts`. With real processes the guest now moves when his host crashes, and once more at most on the thinnest line. There he has the whole chat within 30 s.

**Cost.** A guest leaves a host that has turned slow, but still answers, 2 s later than before, and later still if it has often moved. The simulator's guests keep the old rule.

**What failed.** With the wait alone, two figures that climbed behind one queue were once 16 ms apart for 2 s. And a guest with a far host came to a near one too late.

**Found by** a tester of the clients.
