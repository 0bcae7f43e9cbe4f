# A caller attended all through its node's sleep

**Found by** a tester of the core.

**How it showed.** The bridge's machine slept for a day. A call of 10 s was listed as 86,414 s, with exit 0.

**Cause.** A client's guests are pinged from inside the node, so they seemed to be heard again as soon as it woke.

**Fix.** After a sleep of over 5 minutes their seats end at the sleep. One that its client still has 100 s later gets another, from the waking.

**Test.** `QuietGuestsTest.OfAClientDoNotAttend*`.

**Cost.** A caller who really outlasts such a sleep, and hangs up within 100 s, has no row for those seconds.
