# A page froze for a second in mid-speech, and `record` exited 0

**Found by** a tester of the connectors, and listed as a known issue. So was a paused program behind `publish`.

**Cause.** A node took a page for frozen only after 2 s with no request, since a hidden page may rightly ask only once a second. `publish` goes on asking while the program that feeds it is stopped.

**Fix.** A pause begins with some of the quiet: 400 ms from the page, and 200 ms from an Opus encoder that leaves silence out. So if sound above -30 dBFS was in the last 160 ms, and the next packet was captured 0.5 s late or more, the node skips that many numbers. It goes by the time of capture, so packets that are only handed over late do not count.
A shorter patience for requests would have failed every hidden page.

**Tests.** `ARecorderAmongThree.FailsIfAPageFreezesForASecondInMidSpeech`, `...ButNotIfItIsMutedInMidWordOrPausesAfterSomeQuiet`, `Speech.*`.

**Cost.** A node decodes its own page's speech. A feed that is stopped in mid-word on purpose, and started again into the same `publish`, fails a recording.

**Open.** A feed that stops for good looks like one that has ended. A short freeze between words, or of a very quiet voice, looks like a pause. [A later fix](bug-speech-lost-untold.md) deals with that.
