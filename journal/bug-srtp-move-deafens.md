# A call that moved to another media server had no sound there

**How it showed.** Once the bridge's sequence numbers had wrapped, a new server found all tags wrong.

**Cause.** The bridge kept its key and its rollover counter, and the new server counted from 0.

**Fix.** The answer to an offer with a new address, port or key has a new key, and so has an offer that the other side asks for.

**Tests.** `AnEncryptedCall.IsHeardAtANewServer...`.

**Cost.** The other side may drop the packets that overtake the answer.

**Found by** a tester of the connectors.
