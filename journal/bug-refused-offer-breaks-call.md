# An offer that the bridge refused left the call without sound

**How it showed.** In mid-call the provider offered G.729, a fax or SRTP. After the 488 the caller neither heard nor was heard.

**Cause.** libre wipes the other side's address and formats before it reads an SDP.

**Fix.** Each SDP is judged on a copy of the session first. Putting the old one back would have left a refused offer's new media lines in the session.

**Also, from reading the bridge against RFC 3261 and 4568.** An SDP in a body of several parts is taken, and so is one whose last line is not ended. Bytes beyond `Content-Length` are ignored. An unknown `Require` gets 420, and an unknown body 415. A key with an MKI, or with parameters that change the packets, is passed over: it used to be accepted, and gave a call with no sound. `feeds.BridgeCalls` tests most of these.

**Tests.** `AnEncryptedCall.GoesOnAfterAnOfferThatIsRefused`.

**Cost.** Each SDP is read three times.

**Found by** a tester of the connectors.
