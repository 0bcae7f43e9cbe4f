# Audio only, and the upload

**Decision:** the page says that *Audio only* spares the download, and offers a cap of 300 kbit/s that ends with it.

**The problem.** It is offered for a metered line, yet unmuting raised a node's upload from 45 kbit/s to 1.5 Mbit/s.

We ran 11 real nodes on one machine, each with a page in Chromium, with no delay or loss. nftables counted the speaker's UDP, 10 s at a time.

| the speaker | kbit/s | of which its voice, with headers |
| --- | --- | --- |
| muted, with a cap of 100 Mbit/s | 27 | |
| speaking | 938, 2,497, 984; 1,381 in another run | 877 |
| speaking, with a cap of 300 kbit/s | 120, 112, 111 | 88 |

So the source sends each of ten listeners a copy, as `route/spreader.cpp` does whenever that is quicker than a relay. The peaks are mesh bytes, probably probes of the line.
Under the cap one copy leaves, and the listeners played 15,678 frames and missed none, through the change too. That costs a hop, which this network did not show.

| option | why not |
| --- | --- |
| Always relay speech. | Everybody would pay a hop, for the few who are metered. |
| Set the cap whenever the box is ticked. | The page also advises *Audio only* for a busy device. A member on fibre would drop its guests without being asked. |
| **Offer the cap, and put the earlier one back afterwards.** | Chosen, and the only one built. Whoever ignores the offer uploads as before. |

**Test.** `page.member_lines`.
