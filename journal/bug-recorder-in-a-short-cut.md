# `record` did not warn of a short shared cut

**How it showed.** The recorder's node and one other were cut off for 6 s. Somebody beyond the cut turned a microphone on, or was unmuted by a chair, and spoke. The file had silence, and the report was clean.

**Cause.** It knew a shared cut only by a suspicion, which takes 10 s. And speech that was refused under a mute kept its numbers, so the recorder [left out](bug-recorder-in-a-shared-cut.md) all that it missed after a mute.

**Fix.** Two rules take the place of that exception.
A link that falls silent while the node wants it is *lost*. That takes under 2 s, and no goodbye or closing looks like it. The status counts them in `links_lost`, and the recorder warns whenever that rises. `out_of_touch` counts such a member at once, for a recording that begins during a cut.
Speech that is refused under a mute gives its number back. So a gap in the numbers is always speech that the meeting was meant to hear.

**Tests.** `LostTouch.*`, `Gaps.ALinkThatIsLost...`, `ARecorderInASharedCut.AlsoIfItIsShort`. `LostTouch.SpeechUnderAMute...` replaces `Gaps.WhatAChairHasMuted...`, which asked for the exception. `SessionTest.AClientThatWatchesItsOwnNodeHearsNothingUnderAMute...` now asks for numbers with no gap, where it asked for a gap and word of it.

**Cost.** One more key in the status. A linked member who stalls or drops out for 2 s brings the warning, though nobody may have spoken, and it is given only once. So can the loss of the message that closes a link, if the node wants that link again at once.
A feed that an older program sends through a mute brings a needless warning. Speech that names a reference from before a mute would name another frame; Opus names none.

**Shorter cuts.** One of under 2 s may take no link down, and in a large meeting a cut may cross none of the recorder's links. Speech beyond it was told of only if the node heard that speaker before and after.
The first number that it hears says nothing, as the speaker may have spoken before this node came.

| option | why not |
| --- | --- |
| Each frame says how many have come since the microphone went on. | It misses whatever is said wholly inside the cut, and costs a byte or two fifty times a second. |
| The recorder compares counts from the list of members. | Every other client would have to do the same. |
| **A member announces its count when its microphone goes on or off,** and the node reports the difference as missed (`node/unheard_speech`). | chosen: it announces then anyway, so this costs one to three bytes |

A microphone that was open before the node came has no count to start from. Its first frame says when the one before was sent. If that was after the node had had time to connect, all since the announced count is reported, which can be too much.
The tests are `LostTouch.SoDoFirstWordsInACutOfUnderASecond` and the three after it. The words that are lost while viewers subscribe to a microphone are now reported on its first use too, as they were on later ones.

**Last words, and guests.** A tester with real cuts still lost the last 40 frames with no warning when the speaker then left, or fell silent with the microphone on. A goodbye now carries the count, and so does a host's word on its guest. For a pause:

| option | why not |
| --- | --- |
| The source announces its count at each pause. | Every member would pass on and check a signed announcement for each sentence. |
| Report what the upstream's feed names as `missed`, as for an announced count. | A feed is not signed, and a number that is reported is never played. One lie would silence that speaker for good. |
| **Feeds of speech pass on the source's count,** and the status shows what is overdue (`route/spoken_count.h`). | chosen: one to three bytes in a feed of speech, and a lie costs only a needless warning |

The tests are `LostTouch.WordsInACutShowThoughTheSpeakerThenPauses` and `.OrLeaves`. A member's page counts the same frames, so it names who is unheard on a line that passes only small datagrams.

**Still open.** A speaker who crashes within the cut tells nobody on this side. For a guest who leaves within it, its host's last word now carries the count (`Guests.LastWords...`).

**Found by** testers of the earlier fixes, with real cuts.
