# Somebody who was locked out met every member by restarting a few times

**How it showed.** A node that was locked out restarted every 6 s. After five runs it had the names and addresses of all 20 members.

**Causes.** The members who watched it and kept a link to it were those before it on the ring, and each run has another place there. And every member knocked at the address of its earlier runs, as for anybody who has gone, and shook hands with whoever answered.

**Fix.** Outsiders are kept and watched by the first two members on the ring, whatever their own runs and keys. Each further 16 go to the next two. Only the first two knock for an outsider that has gone.
No member chooses a listed outsider to test its own NAT, or to check that newcomers are real.

**Tests.** `WaitingBehindFirewalls.NorOfMoreByComingAgainAndAgain`. The test after it guards a crowd's way in.

**Cost.** The first members on the ring carry 16 idle links each, of 1 kbit/s, before any other carries one. After a long cut, somebody who is shut out is looked for by two members and not by all.

**Limits.** Many keys at once still meet more members, and so do so many runs that members begin to check each one. [Security](../docs/security.md) says so. Nothing tells those from a crowd that is really waiting, and no two members could keep a whole crowd.

**Found by** a tester with real processes.
