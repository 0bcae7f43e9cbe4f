# Guests

**Decision:** a guest is an entry in the meeting's log, and no node. Its host stands in for it as the source of its streams, and sends it whole signed frames over a data channel.
DTLS is OpenSSL's. STUN and SCTP are ours, and the SCTP has no congestion window.

## The problem
Most of the people on a relief call have a phone, or a laptop on which they may install nothing. A browser cannot send UDP, accept a link or relay. It can open a WebRTC data channel,
which usually takes a signalling server, and we have no server.

## What a guest is
Only the last was built.

| | why not |
| --- | --- |
| A whole node in the host's process for each guest | Each needs about a hundred links, and takes seconds to join, which a move would have to do again. Its handshakes need the guest's key, so the host could sign as the guest. |
| Another client of the host's local API | It would speak in the host's name, and share the host's one camera. |
| An announcement in the directory | Failure detection, vetting and the choice of relays would each have to learn that some members answer no knock. |
| **An entry in the log** | The log is replicated and bounded already, and admission, muting and camera places are worked out from it, by key. So those apply to guests with no new rule. |

Routing learnt one thing: a guest's stream begins at its host. In a meeting without guests, `quick/storm`, `churn` and `gallery` gave the same figures before and after, to the last digit.

The host writes the entry, around a pass that the guest has signed. So a host cannot claim a guest who did not come, and can say that one has gone. A move is a new pass and a new run,
which every node already treats as a restart.

## One link for everybody
A browser must be told the fingerprint of the certificate that it will be shown. With one certificate for each node, a link would carry 32 more bytes for each door, announcements would too,
and a DNS name could not move to another machine. Instead the key pair follows from the meeting's secret, and the page works the fingerprint out. The certificate's signature is a dummy,
since ECDSA would give other bytes each time: neither Chromium nor Firefox looks at it. ICE's password follows from the secret too, so a stranger gets no answer and costs no memory.
The price is that a guest knows that its host has the invitation, and not which member it is. That is all that a member knows of a door.

## The last hop
An earlier trial found that usrsctp's window closes at 2% loss, to 3 Mbit/s and 600 ms. With no repair at all, frames of two packets would be 96% whole.

The browser acknowledges SCTP natively, with gaps, within a round trip. So the node sends again from that, until the frame's deadline, and the page needs no repair or reassembly of its own.
Parity was not built: at two packets a frame it costs half as much again. In virtual time, 16 Mbit/s at 2% loss with 80 ms left and a round trip of 32 ms is over 99.5% in time, for under 8% more bytes.
The rate is governed above SCTP, by which streams are sent: a queue or a loss of 15% for three deadlines lowers the limit, and random loss does not. The same rule slows a guest's camera to its uplink.
That limit grows until it meets a queue, so the camera follows it exactly. When it went through the target's dead band, it grew untried to twice a 250 kbit/s line, and the camera then leapt to its ceiling and lost 15 frames.

The page bounds the host's clock from both sides, and takes the early bound each way. That assumes nothing about the two directions, and so costs half a round trip of the deadline.

## Measured
`web/isolated bench/guests.ts 20`: 43 real nodes, 2% loss on every hop, a deadline of 150 ms, and 30 ms between browser and host. The nodes have no delay between them, so a real meeting leaves a guest less time.
The frames are judged outside the page, by their bytes and by one clock. No run had a wrong, misordered or late frame. One run each, on six cores that others were using too.

| 40 cameras | Mbit/s | on time | worst camera | median, 99th percentile |
| --- | --- | --- | --- | --- |
| thumbnails, Chromium | 3.5 | 100.0% | 100.0% | 20, 56 ms |
| thumbnails, Firefox | 3.6 | 100.0% | 99.7% | 34, 68 ms |
| thumbnails, Chromium by TCP, with no added delay | 3.6 | 99.6% | 99.3% | 3, 15 ms |
| full size, Chromium | 18.4 | 100.0% | 100.0% | 21, 64 ms |
| full size, Firefox | 18.6 | **89.7%** | 88.1% | 57, 124 ms |
| full size, Chromium by TCP, with no added delay | 18.6 | **95.9%** | 95.5% | 4, 125 ms |

A page takes full size for all forty only from cameras that send no thumbnail. Firefox is then short of processor: it checks, decodes and paints 1,200 frames a second from one thread.
TCP at 2% loss will be far worse over a real distance, since it has the window that we took out of SCTP. It is a way in, and no more.

| round trip | the guest's own video on time | its speech | after its host is killed it sees again | and is seen again |
| --- | --- | --- | --- | --- |
| 30 ms | 100.0% | 99.9% | 0.70-0.78 s | 0.68-0.75 s |
| 80 ms | **97.6%** | 98.3% | 0.76-0.92 s | 0.87-0.96 s |

What a browser sends stays under its own window, which was enough for one camera. At 80 ms there is no time to send a lost packet again. The moves are five each, timed to the first frame;
a whole picture comes with the next key frame. They are quick because the page keeps a second connection open, so only the half second of silence and the news in the log remain.

## What we guessed wrong
- **That a library's DTLS is safe from forgeries.** A test sent records of every type and length. OpenSSL 3.0 ends the connection on one that is too short for its tag, so anybody who could forge a guest's
  address could have cut it off with one datagram. Those are now dropped first.
- **That a probe of the last fragment always restarts a stalled flow.** After a cut of a second there were more gaps than an acknowledgement lists, the probe was beyond them, and chat stopped for good.
  The first fragment is now sent with it.
- **That the doors in the first greeting would do.** A guest who was refused never heard of the node that was then started for it. It now asks again every 3 s.

`fuzz/targets/webrtc.cpp` and `guest.cpp` ran for five minutes each with no fault: 435,918 inputs reaching 1,420 edges, and 28,286 reaching 8,061.

## Not done
A guest cannot chair. The page believes its host about names, chat and orders, where it could check the log's entries itself. Nothing measures a lone host's uplink.
A node does not ask its router for a TCP port.
