# Seats, and where guests sit

**Decision:** a seat costs what its guest watches, and the host, not the guest, looks for a better host. Nodes tell each other nothing of their room.

## The problem
`browser-call` served 54% of its pairs at the peak. Every seat was booked at 5 Mbit/s, only open members hosted, and a guest who was refused had no camera either.
Each host also went through every member for every guest, ten times a second.

## The design
- **A seat** is a `WatchList` and a `Shedder`, as a member has. The room is shared by max-min fairness. The shedder learnt one thing: the first large picture keeps its size until the tiles have gone.
- **The price** stays finite past full load, so a guest loses tiles at a near host before it goes to one where far cameras come too late. Only speech that does not fit is a refusal.
  While under six cameras are on, a seat is booked at 2.8 Mbit/s, so early guests spread out.
- **Referrals** follow Meridian's rule: whatever is near the guest is about as far from the host as the guest is. A draw looks at 256 members at most.
- **No gossip of room.** A guest dials three and reads fresh prices. Stale reports would send everybody to the same host. That alternative was not built.

## What each step gained
All runs are simulated. A cell is the share of pairs served before and after the crash, in `browser-small`, on seeds 1 to 4.

| | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| seats by need, with cone hosts; guests with no congestion window | .846, .897 | .916, .946 | .977, .960 | .914, .912 |
| a browser's window; referrals heeded; mixes | .783, .781 | .737, .770 | .825, .907 | .728, .805 |
| lanes and repair for guests' cameras | .958, .892 | .995, .992 | .999, .997 | .966, .951 |
| routes leave time for guests | .966, .980 | .996, .984 | .999, .996 | .962, .949 |
| a trial: guests' clocks at the middle of their bounds | .996, .995 | 1, 1 | 1, 1 | .996, .992 |
| in its place [the last hop's rule](guests-clocks.md), and a host's own line in its price | .998, .999 | .999, .999 | 1, 1 | .999, .977 |

A gateway chose direct copies and relays by its subscribers' slack, which left out their guests. Mending that did much on seed 1 (42 starved pairs fell to 5) and nothing or harm on the others, until the clocks were mended too.

`browser-call`, seed 1, showed what the small call did not:

| | served | starved pairs | `recovery_s` |
| --- | --- | --- | --- |
| as in the last row above | .9999, .958 | 85 | 7.1 |
| with headroom | 1, .997 | 10 | 4.9 |

- **Headroom.** The overlay fills strong members on purpose, and hosts reached 87%. A host now keeps half as much again as its guests take from the overlay, and counts 30% of its relaying in its price. The fullest fell to 78%.
  The two were not measured apart. Most of the gain in the table is luck: in the first run one sending guest fell back on a far host and then moved three times, which cost 366 pairs.
- **The list of people** changes for all of a host's guests at once when crashed members are given up. Hosts' upload to guests rose by about half in that second, and frames were missed then. It is now paced.
- **A downlink was judged before the cameras came,** by a few pongs, and one guest lacked tiles until 17 s. Traffic that light is no longer evidence.

The last two were not measured apart either.

## Where it stands
At 73e1ca40, on seeds that no tuning had seen:

| scenario, seed | served | `recovery_s` | verdict |
| --- | --- | --- | --- |
| `browser-small` 21, 22, 23 | 1, 1 | 0.2 to 0.4 | all held |
| `browser-small` 42, chosen because a real run had failed | .996, .916 | 19.7 | London's only open member died |
| `browser-call` 21 | 1, .9994 | 2.5 | five starved pairs, and five slow recoveries |
| `browser-call` 22 | .9999, .9984 | 2.8 | two slow recoveries |
| `browser-call` 23 | .9997, 1 | 1.1 | held |

Just before the last two changes, `browser-small` held on seeds 11 and 13, missed `switch_s` on 12 (1.45 s), and broke promise 3 on seed 1, which now holds.

## What we guessed wrong
- **That upload was the limit.** Once cones hosted, no host was short of room. What was missed came too late, nearly all of it from guests' own cameras.
- **That joins of 21 and 1,000 s were guests with no seat.** The spotlight had moved while they joined, and the judge waited for a size that they no longer watched. It now takes either size.
