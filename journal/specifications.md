# Where 0.2.0 differed from the specifications

**Decision:** mend what a real peer can meet, and give the reason beside the code for the rest.

A review listed 24 rows, with most section numbers from memory. *Text* means that the passage was then read in a copy of the specification, and *quoted* that it was seen only as other projects quote it.
What was not read is in the last column.

| 0.2.0 | the specification | now | not read |
| --- | --- | --- | --- |
| An answer leaves from any address. | RFC 1122, 4.1.3.5: should be the one that was asked (quoted) | mended: `udp_paths.h` | RFC 8489, 6.3.1.2; RFC 8445, 7.2.5.2.1 |
| Checks over 512 bytes are dropped. | STUN: unknown optional attributes must be ignored (text) | mended: `stun.cpp` | RFC 8489, 14 |
| Datagrams are cut at 1,232 bytes. | DTLS, 4.1.1: the sender sizes records by its own estimate of the path (text) | mended: `udp_socket.h` | |
| The marker ends a frame. | RFC 6184, 5.1: must not be relied on (text) | mended: `rtp_reader.h` | |
| Rotation and flip are dropped. | WebCodecs: an encoder keeps its first frame's orientation (text) | mended: `upright.ts` | |
| Screens need WebP. | HTML: an unsupported type gives PNG (quoted) | mended: `picture_file.ts` | |
| The advice does not help an iPhone. | MDN's compatibility data 8.1.14: Safari has audio codecs from 26, and Firefox on Android none (text) | mended: `index.html` names versions | |
| No `playsinline`. | The same data: iOS honours it from version 10 (text) | mended: `read_track.ts` | WebKit's own rule |
| Any error leads to a permanent lease. | WANIPConnection: 725 is the error that calls for it (quoted) | mended: `router_upnp.cpp` | |
| A renewal suggests the inside port. | RFC 6886, 3.3: the assigned one (text) | mended: `router_nat_pmp.cpp` | |
| No PCP. | RFC 6887, 9: the two are told apart by a version error (quoted) | mended for IPv4; reason for IPv6: `router_pcp.cpp` | 11 |
| A router's announcements are ignored. | RFC 6886, 3.2.1: map again promptly (text) | reason: `port_mapping.cpp` | 3.6 |
| IPv4 packets of 1,257 bytes. | RFC 8831, 5: should begin at 1,200 at most (quoted) | reason: `sctp_chunk.h` | |
| The pixel's shape is ignored. | H.264, Annex E (quoted) | mended: `painter.cpp` | |
| DNS names are candidates. | RFC 8839, 5.1: must not be written, and must be ignored (quoted) | reason: `association.ts` | |
| Closing sends no alert. | TLS: `close_notify` is required (text) | mended: `endpoint.cpp` | RFC 7675, 5.2 |
| No STUN errors, FINGERPRINT or USE-CANDIDATE. | STUN: a wrong FINGERPRINT is discarded silently (quoted) | FINGERPRINT mended; reasons: `stun.h`, `endpoint.h` | RFC 8489, 9.1.3; RFC 8445 |
| A TCP frame of 0 or over 1,500 bytes closes the stream. | RFC 4571, 2: any 16-bit length is valid, zero too (quoted) | mended: `guest_tcp.cpp` | |
| No congestion window. | SCTP: required (quoted from RFC 4960, 6.1) | reason: `sctp_sender.h` | RFC 9260 |
| SCTP's tag, checksum, SHUTDOWN and action bits. | SCTP, 8.5: the tag must be checked (quoted from RFC 2960) | action bit mended; reasons: `sctp.h` | RFC 9260 |
| No stream reset; FORWARD TSN is assumed. | RFC 8831, 6.7: a channel must be closed by a reset (quoted) | reasons: `sctp.h` | 6.1; RFC 3758 |
| NAL types 30 and 31 are called interleaved. | RFC 6184, 5.4: must be ignored (text) | mended: `h264.cpp` | |
| No CNAME, and no `profile-level-id`. | RFC 3550, 6.1: required (quoted). RFC 6184, 8.1: means Baseline level 1 (text) | mended: `rtp.cpp`, `h264.h` | |
| VP8 and Opus payloads. | RFC 7741: a frame's first packet has the S bit. RFC 7587, 7: always 48,000 Hz and two channels (quoted) | no mismatch: `vp8.cpp`, `opus.cpp` | the rest of both |

Two reasons were weaker than they read, and have been reworded. One said that a browser is free to ignore a name, where the RFC says that it must: Firefox is right, and Chromium may follow.
`port_mapping.cpp` said that other programs hold the announcements' port, but RFC 6886 has clients share it by `SO_REUSEPORT`. What is left of that reason is that only newcomers wait, for two minutes at most.
