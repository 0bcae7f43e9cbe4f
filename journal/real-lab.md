# The lab for real processes

**Problem.** To believe the simulator we need the same call on 600 real daemons, judged from outside. That is 1.7 million datagrams and
720,000 played frames a second, each to be moved or timed to within a millisecond or so, with no root, no netem and no test flags in the
product. The runs themselves are in [real-runs.md](real-runs.md).

## The switch
Each thread owns some peers. The kernel hands it exactly their datagrams, through a shared port and a six-instruction filter on the source
address, so a link's state needs no lock. A datagram's journey starts at the kernel's stamp, not when the thread gets to it. The thread can
therefore sleep for 0.5 ms at a time and read in batches, and only the wait on the way out shows as lag.

- **The kernel is the cost.** In a profile of a loaded host the switch took 19% of the machine: 15 in the kernel, 2.3 in our code and
  1.4 in libc. So the plain heap that orders datagrams (under 0.8) stayed, and the timing wheel that was planned was never written.
- **We guessed 4 µs a datagram, and it is 8 to 12** on these virtual machines, users included. With 25 peers to a thread the threads were
  full and 45 to 115 ms behind. There are now 13 to a thread, and they run in real time where that is allowed. With both, a host with 50
  nodes stays 1 to 7 ms behind at the 99.9th percentile.
- **Nothing slow happens under a thread's lock.** The record grows outside it, on ordinary pages, and whoever holds a lock inherits the priority of
  the thread that waits. On three full cores, lag fell from 15-19 ms to under 3 in most runs. On a quiet host with 200 peers, huge pages alone made it 1.6-2.1 ms against 1.1-1.2.
- **Not built: shared memory between the nodes and the switch.** It would save most of the 37% of a host that goes to the kernel, but the
  nodes would no longer use real sockets, and their CPU figures would mean nothing.
- **A symmetric NAT gets 126 ports** and uses them in turn, where the simulator's has 20,000. Each is a socket in every thread.

## Wrong clocks
A time namespace can offset a clock but not make it drift or step, and needs rights. A flag in the daemon would test a path that no user
runs. So the lab preloads a small library, which it carries inside itself. That also has to shift the kernel's arrival stamps, or a
stepped wall clock would look to the node like an hour in a queue.

## Several hosts
- **Whole regions to a host.** About 7% of the daily call's datagrams then cross between hosts. We also built the other way, for hosts
  too small for a region: each region dealt out between two. On `call-200.toml` over 8 hosts, half of all datagrams crossed, each host
  still needed 3.3 to 6.3 cores for 25 peers, lag reached 41 ms, and 91 to 93% of frames were on time. It was taken out again.
- **The record travels during the call**, every 100 ms. Sent at the end it would die with a killed host, and every frame that others had
  played from its sources would look forged. In full it would be 17 MB/s into the first host. But a host's peers play the same frames, so
  each is spelt out once in an instalment and then named by number. When a host was killed in the daily call, 3,479
  played frames could not be checked.
- **`pick = "busiest"`** needs every host's counts. Each sends its own 100 ms before the event, and all make the same choice. If they ever
  differ, each is believed about its own peers.
- **Clocks** agreed to within 0.4 to 0.9 ms over tunnels with a 1 ms round trip.

## Mistakes that the runs found in the lab itself
- **The flood could travel back in time.** The stranger overheard a datagram when it was posted to the receiver's thread, up to 55 ms
  before it was due, and so some replays arrived before their originals. Nodes took that for a quick path, their clock offsets moved, and
  two runs of `storm.toml` played 346 and 86 frames up to 14 ms late. We first blamed the nodes' young links. Eight simulated storms played
  none, and the late receivers all sat behind flooded gateways. With the stranger moved to the end of the path there were none. The attack
  is real, though, for anyone who can tap a link and has a faster route.
- **One host's clock was 343 ms out.** As far as we can tell, its first twenty readings had all queued behind one stall. After that it could
  only be nudged. It may now jump until the run begins, and a run whose hosts' clocks may differ by over 10 ms is not valid.
- **A host that finished first called the run before**, whose first host was still judging, and waited two minutes for it.
- **A valid run is not always a fair one.** `lab_lag_ms` times only the lab. Once that has priority, a full machine starves the nodes
  instead. So the report also gives each host's load.
