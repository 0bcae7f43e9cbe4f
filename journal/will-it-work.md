# Will it work?

Nothing told an organiser beforehand whether there was enough upload. The [digests](chairs-overview.md) carry each region's upload, open members and room for guests, and [some arithmetic](../docs/overview.md#will-it-work) sets those against the expected call.
Simulating that call in the node was not tried: a call of 600 takes tens of minutes of a core.

`bench/overview/days.py` draws days of 50 to 110 people, up to three quarters of them guests, with 0.8 to 6 times the upload that their payload needs. The chair asks before any guest or camera has come.
The one constant that was tuned is the share of upload that counts as usable. The first guess was 0.7, which the drawn days of 600 ask for in a shortage.

| usable | seeds | yes: well, between, badly | tight | no |
| --- | --- | --- | --- | --- |
| 0.7 | 1 to 40 | 12, 2, 1 | 0, 10, 3 | 0, 3, 9 |
| 0.6 | 101 to 148, fresh | 17, 2, 0 | 5, 8, 0 | 0, 3, 13 |

At 0.7, the three wrong yeses had only 2 to 15% to spare, and one served 21% of pairs. At 0.6 the two that fell short served 93.5 and 94.5% at full rate. The price is five needless warnings, which cost less than a failed call.

At full size there is one point: `browser-call` is given a yes, with 3,500 Mbit/s for a need of 2,208. The advice on where to put relays is checked only against the same arithmetic, and not by playing a day again with them.

## More to spare where most are members

Seeds 101 to 148 were played again with the later nodes. Of 19 yeses, 17 served 99% of pairs or more. Days 141 and 144 served 88 and 87%. Both had no guests, and 12 and 1% to spare. Five days with guests and 12 to 15% to spare, here and below, served all.

To count only half of all upload would refuse those five too, and the relays that the rollout page advises. So for a yes, what members need beyond what guests do counts a quarter more. That makes both days `tight`.

Twenty fresh days from seed 201 on, with 10 to 60% to spare, all went well: the worst served 97%. None of those with no guests had under a third to spare, so the quarter is a guess between 12 and 33%.

## Its arithmetic

| | |
| --- | --- |
| one viewer | 250 kbit/s for speech and control, 515 for each large tile, and 120 for each small one. Two tiles are large, unless you give `--large`. A member shows every camera, and a guest up to 16. For a yes, what members need beyond what guests do counts a quarter more. |
| upload | 60% of what the nodes may send. Those behind symmetric NATs count for none. |
| open members | Their upload must carry all who are behind symmetric NATs. Of those yet to come, that is taken to be a fifth of the guests and a tenth of the members. |
| places for guests | what each node would give guests, within its `--guests`. Three quarters of a region's guests should have a place there. |
| those yet to come | are guests unless you say otherwise, and are spread over the regions like those who are here. A member is taken to bring 10 Mbit/s. |

For some seconds after a member is lost its figures can be too high, and it waits them out.
It takes a large tile for 400 kbit/s, and counts on no guest to relay. It knows nothing of a town from which nobody has connected yet. It does not judge distances, downloads or processors. A node with `--cap-kbps` is believed until its line proves slower.
