# Speech that a paused bridge lost was reported by nobody

**How it showed.** `tidemesh phone` was paused for 8 s while a caller talked. The recording lacked those seconds, and neither program said so.

**Cause.** The speech was dropped before it had frame numbers.

**Fix.** The new request `guest_gap` makes the node skip so many numbers and send one frame of silence, so that every viewer reports them as missed. The bridge uses it for its own pauses, and for speech that overflows a line's buffer. It logs the pause, and tells the callers. If a line's packets were lost in the pause, one may have been `*6`, so that caller is muted and told. Its sockets ask for room for a minute.

**Tests.** `Calls.AndTheMeetingAreTold...`, `PeopleOfAClient.HaveSpeechThatItLost...`.

**Cost.** After a pause, every caller whose microphone was on counts as missed, though they may have said nothing.

**Found by** a tester of the connectors.
