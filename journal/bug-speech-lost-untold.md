# Five ways in which `record` exited 0 without some speech

**Found by** testers of the connectors, and listed as known issues.

## A fault in the last seconds

**Cause.** The recorder listened on for 2 s after its end, but only for its own node's breaks. The known issue blamed the 10 s that a suspicion takes, which was wrong.
Among 40 simulated nodes, every one had a lost link or an `unreachable` stream within 1.3 s of a speaker's crash. The recorder ignored the second sign, and also the gaps that a frozen page or a dead line reports 2 s late.

**Fix.** `Aftermath` takes all lost speech that began before the end, and waits for one more status if a voice's stream is failing.

**Tests.** `TheAftermath.*`, `ARecorderAmongThree.AlsoIfThatShowsOnlyAfterTheEnd`. The old known test asked a node to notice within 1 s, which no recorder needs, and had four nodes, which are all linked. `LostTouch.ASpeakerWhoFallsSilent...` replaces it, with 40.

**Cost.** A speaker who crashes up to a second or so after the end can fail the recording. A node that is alone with a microphone now has the wait of 2 s too.

**Open.** A muted member to whom the recorder's node has no link is suspected only after 11.6 s. If they are cut off just before the end and unmute, nothing shows in time: `known.unmutes-beyond-a-cut`.
Only a wait of 13 s at every end would tell, and a supervisor that allows 10 s for a stop would then kill the recorder before its verdict.

## A caller mutes or hangs up while the bridge's node is away

**Cause.** Only the bridge told of that time, by a gap in that caller's frames. One who is muted or gone has none.

**Fix.** The listeners find it themselves, and `record` exits 3. A host that has had guests counts as a lost link if its next run comes with no goodbye. So does a caller whose microphone is on when their node stops or their bridge goes: unlike a page, they cannot go on elsewhere.
`has_guests` can take 10 s to be announced, so a speaking guest of a replaced run counts by itself too.

**Not taken.** To bring the caller back for a moment, only to carry the gap. That would put them on the air unasked, or give them a visit that they never made.

**Tests.** `PeopleOfAClientWhoSpeak.*`. They replace the known test, which asked the bridge for that gap.

**Cost.** To stop a bridge's node while callers are unmuted gives exit 3 to those who record on. Stop the bridge first.

## A caller's line dies in a pause

**Cause.** An exchange may send nothing in pauses, so only a stop in mid-word counted.

**Fix.** Most send their pauses. A line that has sent 10 s of silence in full, and has never left any out, is dead whenever it stops for 2 s (`media/cadence`). A call that is given up counts from when it was last heard.

**Tests.** `AMouthpiece.FindsALineDeadInAPause...`, `Calls.WhoseLineDiesInAPause...`.

**Cost.** A telephone that sends its pauses, but nothing while its own mute button is down, is taken for dead the first time.

**Limit.** A line that leaves pauses out sends the same nothing when it dies in one. That shows when it comes back, or within 90 s. On real nodes a line that died 1.5 s before the end was told of, and one that died 0.5 s before it was not.

## A short freeze, between words or of a quiet voice

**Cause.** The node judged a member's page by the loudness of its last 160 ms, though the page knows exactly when its microphone gave nothing.

**Fix.** Every page finds holes of 0.5 s in its capture, and reports those with speech within 400 ms before or after. A member's does so by `guest_gap`, which needed no new request.
For a client that gives no level, the node takes sound for a word by that voice and its room, as the bridge does.

**Tests.** `page.units`, `Speech.ThatIsQuietAndBreaksOffIsLostToo`.

**Limit.** A word that lies wholly within a freeze of under 2 s leaves no trace. To count every hole would fail a recording for any listener's busy moment.

## The program behind `publish` stops for good

**Cause.** A hole showed only when the next packet came.

**Fix.** After 2 s with nothing, in mid-word or from a feed that sends its pauses, `publish` looks whether the sender's port is still taken. If so the program hangs, and its time counts as missed.

**Tests.** `ARecorderOfAFeed.*`, `AFeed.*`.

**Open.** A program that is killed looks like one that has ended: `known.feed-crashes`. Either stops between two packets and frees its port, and ffmpeg sends no RTCP goodbye unless it is asked to.
To count both would fail every recording in which a clip ends on a sound.

## That fix failed a clip whose sound ends before its picture

**Found by** a tester of the fix. With 30 s of picture and 12 s of silent sound, `record` exited 1 though nothing was lost.

**Cause.** ffmpeg keeps the port of a track that has ended, so it passed for a program that hangs.

**Fix.** Sound is overdue only while no picture comes either. If the sound comes back, its hole counts as before.

**Tests.** `ARecorderOfAClip.*`, `AFeed.WhosePictureGoesOn*`.

**Open.** In each of these the packets and the ports are the same as in a case that needs the opposite answer.

- A second program that sends only the sound, and hangs for good in a pause, looks like a track that has ended: `known.feeds-sound-hangs-alone`.
- A forwarder that outlives ffmpeg looks like a program that hangs, until it is stopped: `known.feed-behind-a-forwarder`. To stop counting after a while would let a later recording of a hung feed exit 0.
- A track that ends on a loud sound looks like one that broke off in mid-word, and the node counts 2 s of it as missed, as it did before.
