# One HTTP request from a stranger aborted a node

**Found by** a tester of the guards, on real processes.

**How it showed.** In four ways, none of which needed an invitation or a token.

- A chunked request with a trailer field of 66,000 bytes aborted a web door's node, or any node by its page's port. So did such an answer from a door that a node dialled.
- A chunk line with no end took 260 MB in 0.7 s at the page's port.
- Eight strangers who sent WebSocket pings were sent 5 Mbit/s of pongs, under a cap of 2.
- Zeros on the guests' TCP port were read two at a time for ever, and kept a core busy.

**Cause.** Each entrance relied on the limits of the layer that it used, and those have holes. Beast's limit on a head covers neither trailers nor chunk lines, it throws on a field of 64 kB, and it answers pings within a read.

**Fix.** `https::Budget` lies under TLS, HTTP and WebSocket, as the rate policy of the one type of stream on which HTTP is read. It closes a connection that has given 48 kB before it is trusted.
At a door it also closes one that makes the libraries send over 1 kB of their own accord, which covers pongs and TLS's key updates, from holders of the link too.
Only heads are read. The one exception is the page's form, after its token has passed, and that must state its length. The guests' port closes a stream after 64 empty packets in a row.

**What we turned down.** Reading only the head is not enough: a WebSocket's client reads the answer with a parser of Beast's own. Catching the exception around the loop would have left the memory unbounded.

**Cost.** A door's chain of certificates and its answer must fit in 48 kB. A program that posts the page's form in chunks gets 411.

**Tests.** `Entrances.*`, and `GuestsByTcp.AStreamOfNothingButEmptyPacketsIsClosed`.
