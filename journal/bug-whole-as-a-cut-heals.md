# The history passed for whole in the seconds after a cut had healed

**How it showed.** Five real nodes with caps of 1 Mbit/s were cut in two for 40 s, and 480 guests visited one side. For 4 to 7 s after the other side could hear it again, `tidemesh attendance` there exited 0 with none of those rows. `transcript` did the same for 8 to 10 s, and `chat` for 5 s after a longer cut. At 8 Mbit/s it took under a second. Nothing was lost.

**Cause.** A node that had caught up called a section incomplete only once an old entry had come. On a thin line that takes a comparison, a walk and a request, all behind the log.

**Fix.** When a link that had fallen silent comes back, each section is incomplete until it has been compared with one such member, for 15 s at most. Each member can cause that once a minute. Nothing more is sent, and what a node tells others of its progress is as before.

**Not chosen.** Waiting for every member who is back. Comparisons go one a second, and a node of the daily call gets dozens of links back.

**Left.** A node that had no link across the cut learns of the other side's entries only as they come. So does one whose cut recurs within a minute, or that has three sides.

**Tests.** `AHealedCut.*`, and `check/probes.py healed-attendance healed-transcript`. Those broke in three runs of four before, and held in eight of ten afterwards. The other two said that the transcript stayed incomplete. They ran under a time limit that was shorter than they need, which is the likely reason: it is whole only 45 s after the cut.
