# A device that a chair had stopped during a cut came back on

**How it showed.** A chair stopped somebody who was cut off, and relented by a spotlight, by an appointment, by `admit` after `remove`, or by `unmute --all` for a deputy. They were on the air again with no click.
So it was with any order that came just as a shared cut healed. And if a chair's clock was 3 s slow, making a presenter turned their camera off.

**Cause.** The log keeps only the latest order. The node [guessed](bug-unmuted-while-away.md) that a stop had gone before it, from its kind, its age and whether it was fetched.

**Fix.** `src/meeting/stops.cpp`. Each node also keeps the latest mute, bar or removal on each subject, and sends it in the same letter as the order that has taken its place.
The meeting's state names those about the user, and the page turns a device off for each one that is new to it. It does not matter how the chair relented, or when.
Only one thing still goes by dates: whether a chair was appointed before or after everybody was muted.

**Tests.** `Stops.*` and `page.on_air`. They replace `Doors.NodesThatWereCutOffTogether...`, which asked for the guess where nothing had been stopped, and `known.relents-as-a-cut-heals`, whose cuts they repeat.

**Cost.** A new message, *lifted*. An older program counts it as a bad one, loses nothing else, and does not pass it on. An order that follows a stop takes twice the bytes, and a newcomer checks one more signature for it.
The state has `stops` in place of `unmuting_late` and `unbarring_late`. On the disk it is an ordinary entry after a new mark, which older programs ignore. A stop that lost to another chair's order across a cut turns the device off too.

**What failed.** At first such a stop was kept only in memory, and was lost if the member who brought the news had restarted.
Taking it into the log was not tried: a dismissal could then bring it into force at some nodes only.

**Found by** a tester of the fixes to the chair's orders, with real cuts.
