# After a router's restart nobody could call in for 15 minutes

**How it showed.** By TLS, the bridge registered again 904 s after a router had dropped its connection, and 99 s after its provider was back from 140 s without power.

**Cause.** It tried again, but libre sent on the same connection, and the kernel went on retransmitting.

**Fix.** The connection has `TCP_USER_TIMEOUT` of 12 s, and is shut down when a registration times out. A ping no longer waits for the last one to time out.

**Tests.** `feeds.BridgeDeadConnection`.

**Cost.** An outage of over 12 s may cost a new connection.

**Found by** a tester of the connectors.
