# A member with only IPv6 could not come back

**Found by** a tester of the core.

**How it showed.** The others were open on both families. Once the host had left, neither plain `join` nor a fresh invitation found anybody.

**Cause.** Each member was named by one address, which is its IPv4 one if it has one.

**Fix.** An invitation also has the IPv6 addresses of two of its members, and the stored list those of up to five.

**Test.** `WaysIn.InvitationsServeThoseWhoHaveOnlyIpv6`.

**Cost and limits.** A link is up to 51 letters longer, and a full stored list names up to five members fewer.
