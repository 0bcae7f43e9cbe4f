# A distant member posed as a colleague, and blacked a member out or overran its cap

**How it showed.** A member 40 ms away announced its victim's address as its own, and overstated how long it had held each timing. As the site's gateway it then shed all the victim's streams,
speech too. Or it subscribed "over the LAN", which nothing paces.

**Cause.** Both tests for a colleague, its address and its round trip, rested on its own word.

**Fix.** A link is on the site only while it goes to an address that is private or in the site's own network, and from which the peer has quickly returned a random token. The address keeps out those
who are near on the internet, and the token those at the far end of a tunnel or behind a carrier's NAT. Speech in a gateway's list of what is shed is ignored.

**Tests.** `FalseColleague.*` and `SiteReport.CannotShedSpeech`.

**Cost.** A site forms one round trip later, or half a second for each token that is lost or slow. The token is an ordinary path check, so no format changed.
A LAN behind a NAT that uses public addresses inside is no longer a site.

**Attacked.** Both reproducers pass. Reading found no way to get the token from afar, and no ordinary office that it shuts out.

**Found by** the review of b8965d0, in its part on security.
