# Renewing a link's keys

**The problem.** A link kept the two keys of its handshake for as long as it stayed up. TLS 1.3 allows one AES-GCM key 2^24.5 records of 16 kB, which is 2^34.5 blocks. A full datagram has about 77 blocks, so a link between two relays that carries a thousand a second got there in under four days.

**Options.**

| option | why not |
| --- | --- |
| Shake hands again every few minutes, as WireGuard does | It would also heal a stolen key. But it needs a timer, a second slot, and a rule for the datagrams that cross it, on a hundred links for each node. A handshake can also be held up by the loss that a call is already fighting. |
| A key-phase bit, as in QUIC | The header has no spare bit, and the 30 bits of the counter already say more. |
| Key n is a hash of the first key and n | Any counter can then be opened, so a forged one makes the receiver set up a key. The first key must also be kept for good. |
| **Key n + 1 is a hash of key n, and n is the counter's upper bits** | Chosen. |

**How it works.** Both ends know the counter, so nothing is sent and nothing can be lost. The receiver tries the next key only for a counter that belongs to it, moves on only if the datagram is authentic, and keeps the last key for those that were overtaken. It sets the next key up once, so a flood of forged counters costs one decryption each, as before. A counter two keys ahead is refused with none: that would take a million datagrams lost in a row, and the link is given up long before.

**The interval.** 2^20 datagrams use 2^26.3 blocks. A longer one would be as safe. With this one, busy links renew within an ordinary call, so the path is in daily use, and a test crosses two renewals in half a second.

**Cost.** A datagram takes one subtraction and one comparison more, on a word that lies beside the cipher's pointer. That was not measured apart. A handshake takes two more hashes.

**What it does not do.** Whoever steals a key from a node's memory can follow the link until its next handshake. Keys from two renewals back are gone.
