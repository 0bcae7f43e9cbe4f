# A dead telephone stayed in the meeting

**How it showed.** A telephone died with no BYE, and the bridge's re-INVITE got 404 or 503, or no connection. The caller stayed listed. Where the call did end, the visit was called exact, and was a minute too long.

**Cause.** libre ends a call only at 408, 481 or a timeout, and does not say what else has come.

**Fix.** `Lifeline` keeps a call only while something shows that it lasts. After 40 s of silence it makes an offer. If that gets no answer, it asks with OPTIONS each 10 s. A status that ends a dialog ends the call, and so do 90 s with no sign. The new request `lose_guest` ends the visit as last heard.

**Tests.** `ASilentCall.*`, `PeopleOfAClient.WhoSayNoGoodbye...`.

**Cost.** A call that sends no sound is ended if its provider is down for 50 s.

**What failed.** At first the node ignored the time in `lose_guest`, so the visit ended up to 90 s late. Its test looked only at the mark, and now looks at the time.

**Found by** a tester of the connectors.
