# Withholding a call from those who were not in it

**The problem.** Every member held the whole history, and served it to whoever came in. A standing link gets passed around, so anybody who ever saw it could read a year of chat, files, captions and named ballots by joining once.

The rule is easy to state: until a chair has admitted them, people get only the calls that they were in. But all that keeps the record whole rests on nodes holding *the same set*: sums of ids, walks, waves, seals, handovers.

## Options

| design | what it costs |
| --- | --- |
| A key for each call, with ciphertext everywhere | Sets stay equal. But every stored entry is plain text under a signature, so the old ones need a second mechanism anyway, and a node could not count or check what it cannot read. |
| Each pair compares only what both may read | No new data. But "I hold all that he held" stops being transitive, so a chair's answer could be whole through a newcomer who had dropped half of it. |
| One horizon for each reader: all since their first visit | Simple, but whoever came once gets everything after that. |
| **A stub in place of each withheld entry** | Chosen. Ids stay equal everywhere, and no comparison changed. |

These were weighed on paper, and only the last was built. A stub takes about 35 bytes on the disk. The check is in one place, where a *want* is answered. Guests' feeds and files ask the same rule.

Stubs are passed on second-hand on purpose. A chair who missed Tuesday, and meets only a newcomer on Wednesday, learns that there is something that it may read and lacks. Its answer then exits 3 and does not pass for whole. It fetches the bodies from the first link that has them.

## Who was in which call

- **Calls from dates alone.** A call is a run of half hours in which somebody was in. Anybody can sign a visit, and so join two calls, so a call reaches at most 6 hours from the reader's own visit.
- **A visit is its owner's word.** A changed node could sign one for last Tuesday. Badges are others' word, but a stranger's second key can date one back. So a visit counts only from the earliest date by which a *chain* of badges leads from a chair, where each link is no earlier than the one before. Registers keep that for good. Asking for a badge of each call was dropped: badges give way in weeks, and a call with no chair has no root.
- **The present is the later of two dates,** the node's own and the members'. Two strangers can outvote a lone relay's clock, and would otherwise turn last Tuesday into today.

## What went wrong

Wrong clocks broke three existing tests. A member who wrote alone with a clock two hours slow had written into "another call", and those who came a minute later never got it. So an entry that is pushed counts as fresh whatever its date, and stays so as it is passed on. A node that finds its own clock slow treats what it has lately written likewise.

A wider rule was built first, and passed more of those tests: whatever a node wrote alone belongs to the first call that it reaches. That gave a stranger on Tuesday the file that the chair had posted alone on Monday, so it was taken out.

We also tried to count a date from before the meeting began as in the first call. But the founding has no date, and the earliest visit that a node holds is too late while it is still fetching, which would have opened everything. So such a message stays withheld.

The tests' helpers counted ids, so with stubs they would have passed with no message delivered. They now count bodies.

## What stands in the way

- Nobody signs a stub, since an old entry's signature covers its whole text. A made-up one keeps the chairs' answers at exit 3 until `remove --hide`, which drops them all. Signed lists of ids by the record's keepers would do better.
- A message that was dated over half an hour back, by a node that was alone and whose clock is right after its next start, reaches only those who are admitted.
- A regular's changed node can claim the calls that it missed.
- A handover counts a member who took only stubs. The bodies of an earlier call then stay on the disks of those who were in it.
- An unadmitted relay that missed a call cannot give it to its guests.
