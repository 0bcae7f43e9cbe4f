# A stranger can spoil a guest's handshake

This is open for a forger who sees the guest's packets: `known.forged-handshake`.

**How it showed.** One alert, or any message out of turn, ended a handshake. The stranger did not even need a forged address: a copy of the guest's check made its own address a path of that connection.

**Cause.** DTLS 1.2 has no keys before the client's last message, and OpenSSL gives up on whatever does not fit.

**Fix.** OpenSSL is shown only the kinds of record that a browser sends to get on with its handshake (`src/webrtc/records.h`). And until there are keys, a check that has been seen before adds no path.

**Tests.** `AnEndpoint.FinishesAHandshakeInSpiteOfForgedRecords`, `.NorDoTheySpoilOneThatHasBegun`, `.ACopyOfAGuestsCheckGivesNoSayInItsHandshake`, `.FollowsABrowserThatChangesPathsWhileItShakesHands`.

**Cost.** A browser that gives up on a handshake leaves its connection at the node for up to 5 s.

**Still open.** A forged message of the kind that comes next still spoils it, from the guest's address or from one whose copy of a check came before the original.
Keeping a state for each version of each message could mend that at the node, but not at the other end. The same forger can write to the browser in the node's name, and a page has no say in how its browser takes that.

The page [now tries TCP next, and says that handshakes are failing](guest-dialling.md).

**Found by** somebody during the round's mending. Who it was is not recorded.
