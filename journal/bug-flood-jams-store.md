# A flood of entries by made-up keys stopped the chat, and put out guests, tickets and hands, for a day

**How it showed.** A member signed 8,192 messages, or 16,384 signals, with made-up keys and dates 23 hours ahead. Every honest message was then refused, the earlier chat was gone,
guests were unlisted, and neither a hand nor a recording showed. Somebody who had been removed could do the same with tickets. Removing the flooder and restarting did not help.

**Cause.** Stamps were taken up to a day ahead but followed for only an hour, and in a full section the oldest gave way, whoever had written it.

**Fix.** Every stamp that is taken is now followed ([wrong clocks](bug-wrong-clock-hides.md)), so an honest entry is always later than a flood. And what falls out of a full section is
*spared* if its author is real: present now, vouched for, or listed by a chair's node as seen (the new *acquaintance* entry). That room is as large as the section, and is shared evenly between
authors, so a few real keys cannot take it either. What stays is a function of the entries and of who is present, so nodes still end alike. A removed member's entries are not spared.

**Tests.** `Flood.*`, `Log.AFloodByMadeUpKeys...`, `Log.ThoseWhoAreThereShareTheRoomEvenly...`.

**Cost.** A new kind of entry, which older programs reject. A chair's node writes one, of up to 60 keys, within 3 s of a newcomer's first message or ticket, and for the other newcomers every two minutes. A section can now hold twice as many entries,
in memory and for a newcomer to fetch.

**Not taken.** Letting entries that are dated ahead give way first: a flood need not be dated ahead. Sparing what each node saw arrive: nodes would never agree again.

**Tried against the fix.** A flood with no chair there and a restart of all, and 40 made-up guests whom a chair saw, each put real messages out of memory. Even shares have since given way to [shares by credit](bug-flood-hides-chat.md).

**Found by** the review of b8965d0, in its parts on the record and on security.
