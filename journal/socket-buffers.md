# A node's socket at Linux's usual limits

The node asks for 4 MB each way, and never looked at what it got. Debian 12 gives a user 208 kB. The lab's machines allow the full amount, so no run had shown either fault.

## A dead LAN stopped a viewer elsewhere

A member sent 2.4 Mbit/s to three colleagues by one card, and to a viewer by another. When the colleagues' link was cut, the viewer missed 150 of 301 frames. Linux keeps up to 208 kB for each neighbour that does not answer ARP, and charges it to the socket. Once that was full every send failed, and we took each failure for one peer's.

| option | why not |
| --- | --- |
| Stop sending to a peer once ARP has failed (`IP_RECVERR`) | That takes 3 s, and the socket is full in a quarter of one. |
| Keep half the buffer for peers that are being heard | It needs an `ioctl` for each batch and a table for each arrival, on the hot path. |
| A connected socket for each peer | It ends batching, and takes a hundred descriptors. |
| **Open another socket on the same port when one is full** | Chosen. It costs nothing until a send fails. |

Up to 20 sockets hold what one was asked for. A filter of one instruction sends all arrivals to the first. That one becomes shareable only when it is needed, and a second node is still refused the port.

With the same trial, one run each: 149 of 301 frames missed before, and none after. `ASocketAtTheUsualLimit.*` holds it.

## The receive buffer overflowed untold

A viewer of 40 cameras, paused for 110 ms twelve times, lost 1,359 datagrams, and nothing said so. The node now reads the kernel's count once a second. Its log gives the number, and the `sysctl` to run if the buffer is smaller than it asked for. `publish` does the same for its ports.

**That tells of the loss, and does not prevent it.** Sockets that share the port would multiply the room for arrivals too. But each turn would then read several, and the estimators would get datagrams out of order. We did not build that. The small buffer holds some 185 datagrams, and what waits much longer than they take to come is past the usual deadline anyway. That is reckoned for one viewer, and was not measured for a busy relay.

A failed `recvmmsg` also counted as an empty socket, from which the arrival clock drew a bound. Now only `EAGAIN` does.
