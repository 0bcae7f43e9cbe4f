# The lab's network

**Problem.** One model of links, loss and NATs has to serve two hosts: the simulator, which runs 600 peers on 32 threads and must
give the same figures on any number of them, and the switch behind real processes, which may be spread over several machines. If
each had its own model, a difference between `sim` and `run` could never be pinned on the daemon.

**Shape.** A datagram's journey is cut in two at the network's end of the receiver's last mile (`lab/network/port.h`).

| half | owns | decides |
| --- | --- | --- |
| `Port::send` | the sender's NAT, uplink queue, cuts, and one loss state for each destination | whether it is lost, when it is due, duplicates |
| `Port::receive` | the receiver's downlink queue and NAT | whether it gets in, when it reaches the socket, a flipped bit |

Each half touches one peer's state and draws from that peer's own random numbers. So there are no locks, the order in which threads
get to peers changes nothing, and what passes between the halves is a plain struct that can cross to another host. The other choice,
one network object with one queue and one generator, is shorter, but every datagram of the meeting would pass through one thread.

## Where the description left a choice
- **Queues keep fractions of a microsecond.** An 80-byte packet takes 2.1 µs at 300 Mbit/s. Rounding each one up would slow such a
  link by 40%.
- **`buffer_ms` bounds the wait before a packet's first bit**, so an idle link takes any packet, even with no buffer.
- **`loss_burst = 1` means independent**, and is a case of its own. In the two-state model a mean run of exactly 1 would mean that two
  losses never follow each other, which is kinder to a code than independence.
- **A cut acts when a datagram leaves.** What is already on its way arrives.
- **"Everyone else" in a cut includes peers that start later.** Otherwise one late joiner would bridge the two sides.
- **No peer is seen at the address that it binds**, even with `nat = "none"`. The switch needs two addresses for each peer, and the
  simulator does the same so that the two agree. A node must therefore find out that it is open by being reached.
- **The stranger can forge addresses.** Half of its copies carry the real sender's address. From its own it would never get through a
  NAT, and a replay would be refused for where it came from rather than for being one.
- **A paused peer is not "up"** for an event's `who`.

## Checked against known answers
`tests/network` holds each part against arithmetic: delay to the microsecond (31.1 ms for 5 + 20 + 5 ms and a 1,000-byte packet at 8 and
80 Mbit/s); the 102nd packet of a burst into a 100 ms buffer is the first dropped; three independent losses of 2, 3 and 5% multiply;
5% loss in runs of 4 gives that share and that mean over 400,000 datagrams, and runs of 1/0.95 once datagrams are 100 ms apart; with
4 ms of jitter, one datagram in eight passes the one sent 2 ms before it; and each rule of the two kinds of NAT.

## What it leaves out
Other traffic on the last mile, queues in the core, radio scheduling, and NATs that behave as neither kind. A `set` changes the rate for
packets that join the queue from then on; those already in it keep their times.
