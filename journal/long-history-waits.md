# Waiting with a long history

**Problem.** `chat` took 12 s for 58,000 messages in 0.2.0, and nothing else had been timed at that size.

`bench/cost/commands.py`, which [has since grown](interfaces.md), gives a lone node 30 made-up calls of 5,000 people and 58,000 messages, in its own version's format. These are medians of three runs in turn, with the worst, on a busy Xeon.

| ms | 0.2.0 | before | with 5e9e7882 |
| --- | --- | --- | --- |
| start | 3,039 (3,537) | 942 (1,290) | 1,188 (1,195) |
| `status` | 15 (15) | 39 (45) | 26 (27) |
| `chair` | 14 (22) | 31 (36) | 33 (37) |
| `chat` | 8,880 (8,910) | 1,447 (1,466) | 1,464 (1,514) |
| `attendance`, 150,000 rows | 11,859 (12,092) | 1,874 (1,991) | 1,346 (1,745) |
| the longest `status --json` meanwhile | 35 (42) | 179 (203) | 108 (132) |
| MB at the start, and at most | 333, 352 | 89, 156 | 90, 142 |

`invite`, `meetings`, `hand` and an order take 7 to 21 ms in all three, and `leave` 130. With one call of 30 people every other command takes 9 to 18 ms, old and new, and the start 80.

**The worst gap was not a wait.** The attendance is worked out in the loop that carries the frames, and held it for longer than a deadline. It now sorts small keys, and moves each row once.
A tenth of a second still costs some frames. To end that, the rows must be made in slices, which was not built. An order that names somebody by name works them out too.

Copying plain text in one piece, not by the character, was 4% of a profile and shows in no figure here. The page's panels are timed by `web/bench/waiting.ts`.
