# `record` did not warn of a short shared cut

**How it showed.** The recorder's node and one other were cut off for 6 s. Somebody beyond the cut turned a microphone on, or was unmuted by a chair, and spoke. The file had silence, and the report was clean.

**Cause.** It knew a shared cut only by a suspicion, which takes 10 s. And speech that was refused under a mute kept its numbers, so the recorder [left out](bug-recorder-in-a-shared-cut.md) all that it missed after a mute.

**Fix.** Two rules take the place of that exception.
A link that falls silent while the node wants it is *lost*. That takes under 2 s, and no goodbye or closing looks like it. The status counts them in `links_lost`, and the recorder warns whenever that rises. `out_of_touch` counts such a member at once, for a recording that begins during a cut.
Speech that is refused under a mute gives its number back. So a gap in the numbers is always speech that the meeting was meant to hear.

**Tests.** `LostTouch.*`, `Gaps.ALinkThatIsLost...`, `ARecorderInASharedCut.AlsoIfItIsShort`. `LostTouch.SpeechUnderAMute...` replaces `Gaps.WhatAChairHasMuted...`, which asked for the exception. `SessionTest.AClientThatWatchesItsOwnNodeHearsNothingUnderAMute...` now asks for numbers with no gap, where it asked for a gap and word of it.

**Cost.** One more key in the status. A linked member who stalls or drops out for 2 s brings the warning, though nobody may have spoken, and it is given only once. So can the loss of the message that closes a link, if the node wants that link again at once.
A feed that an older program sends through a mute brings a needless warning. Speech that names a reference from before a mute would name another frame; Opus names none.

**Still open.** A cut of under 2 s may take no link down, and in a large meeting a cut may cross none of the recorder's links. Speech that begins beyond it is then told of only if the node hears that speaker before and after: `known.first-words-in-a-blink`.
The first number that it hears says nothing, as the speaker may have spoken before this node came. Each source would have to announce how much it has said, which changes the announcement.

**Found by** testers of the earlier fixes, with real cuts.
