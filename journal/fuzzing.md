# Fuzzing

**Decision:** besides the parsers, fuzz a whole call from inside it, with an attacker who is a real, well-behaved node and lies only now and then.

## Why
Random payloads sent to an idle node stop at the first look-up: it has no such stream, roster or relay. The code that can go wrong is the arithmetic that runs once
a member is *trusted* with something. So in `fuzz/targets/node.cpp` the attacker has a camera and the best uplink in a call of five, and is subscribed to and relayed through.
It then sends altered copies of real records. The target knows nothing of their fields, so it keeps up with the protocol by itself.

## The runs
Ten minutes each with libFuzzer, ASan and UBSan (`./dev fuzz 600`), on a busy host.

| target | what it feeds | inputs | edges | faults |
| --- | --- | --- | --- | --- |
| `wire` | invitations, greetings, Noise, sealed datagrams and frames, from outside and inside their seals | 15,319,218 | 685 | 0 |
| `records` | mesh messages, routing and media records | 65,713,591 | 904 | 0 |
| `timings` | one link's clock, with any timings | 6,601,209 | 299 | 1, before this run |
| `mesh` | two meshes, from a member who signs anything | 28,177 | 4,971 | 0 |
| `node` | a call of five nodes; three runs | 24,951 | 10,011 | 2, before these runs |
| `api` | the local API, both ways, on a real node | 1,037,740 | 4,680 | 0 |
| `media` | IVF, RTP, VP8, H.264 and Opus | 2,923,729 | 647 | 0 |
| `scenario` | scenario files and tables | 579,538 | 1,840 | 0 |

Each input to `mesh` and `node` is a script of up to several hundred lies, played in a fresh meeting so that any fault can be replayed from one file.

**Again, with guardians.** The call of five has two cameras, so nobody in it ever took a guardian, and the attacker had no mix to alter. One input in four now gets a call of eight cameras
with a 50 ms deadline, in which they do. The attacker is also given a guard, a cover and refusals with the call's real names in them. Ten minutes each, at low priority on a busy host, found no fault:

| | `wire` | `records` | `timings` | `mesh` | `node` | `api` | `media` | `scenario` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| inputs | 12,737,457 | 51,016,528 | 4,032,418 | 23,423 | 1,747 | 967,259 | 3,021,713 | 581,202 |
| edges | 684 | 1,024 | 379 | 5,271 | 12,240 | 4,957 | 643 | 1,826 |

That is a thin search of `node`, so it had three more runs of ten minutes at `1c2e8f3` or just after, sharing one corpus: 11,416 inputs, 12,575 edges and no fault. Its coverage shows the
handlers of guards, covers and refusals reached, and mixes made, taken in and solved.

At aa7bb87 all eight had ten minutes more, and found no fault: from 3,275 inputs and 13,128 edges for `node` to 73 million inputs for `records`.

**The largest call.** `largest_call` plays the same attacker (`fuzz/call.h`) among six nodes with 64 guests each, all with every track on. That is more streams than a node fetches, and fills adverts.
The guests send no frames, and the directory holds only six members. One input takes about 20 s under libFuzzer, so ten minutes tried only 27; 414 random scripts were also played without sanitizers.
With it, all twelve targets had ten minutes each, sharing four cores, and found no fault:

| | `wire` | `records` | `timings` | `mesh` | `meeting` | `node` | `api` | `webrtc` | `guest` | `media` | `scenario` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| inputs | 3,317,068 | 21,330,341 | 1,239,972 | 14,914 | 36,576 | 532 and 704 | 158,968 | 617,804 | 21,842 | 2,374,787 | 347,361 |

After earned runs and cookies, each had one to ten minutes on a busy machine. `records` found that a runaway clock's drift could lose a unit in being written again (`fuzz/found/records-runaway-rounding`).

**After terms, dial-backs and second opinions.** `meeting` now also restarts a node from saved records with good checksums, which blind changes never had, and signs orders under a real appointment.
`mesh` sends dial-backs. Since a node fetches 640 microphones, some inputs to `largest_call` get eleven nodes and 704 guests.
Each target had 600 s or more on a busy machine, and none found a fault. The first six ran at 9a81f83, and the rest at fdbd5fb with e0ec05b and 9db180b. `meeting` ran at both, and `largest_call` had its first run at 9a81f83.

| | `wire` | `records` | `timings` | `webrtc` | `media` | `scenario` | `meeting` | `mesh` | `node` | `api` | `guest` | `largest_call` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| inputs | 5,425,010 | 27,396,066 | 1,360,885 | 458,613 | 3,292,178 | 556,599 | 39,439 and 39,318 | 28,544 | 799 | 239,336 | 30,212 | 5 |

One input with eleven nodes takes 160 s under libFuzzer, so that is hardly a search. No target fills the directory's 8,192 places.

**After lifted stops.** `meeting` now signs the entries inside fetched and lifted letters, and has the records of lifted stops and of those left off a roll. Each target had 600 s at 9563f32 on a crowded machine, and none found a fault.

| | `wire` | `records` | `timings` | `webrtc` | `media` | `scenario` | `meeting` | `mesh` | `node` | `api` | `guest` | `largest_call` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| inputs | 4,888,547 | 15,936,686 | 1,166,166 | 437,097 | 2,338,775 | 356,096 | 18,828 and 29,973 | 14,183 | 416 | 130,224 | 16,651 | 4 |

`largest_call` spent all its time on loading its two seeds, and tried no mutation. So 120 random scripts were also played without sanitizers, 12 of them with eleven nodes, and none broke a check.

They do not measure work. Reading found [a flood of mixes](bug-mix-flood.md) and [one of watches](bug-guest-port-stall.md).

## What it found
None was in a parser, and none was a memory error.
1. Lying timings could make a link's base round trip negative.
2. A relay that offered a capacity of zero made its distributor divide by it. That took nearly ten minutes to find, since a random byte is seldom zero. The attacker now also
   puts extremes in place of whole varints.
3. A node's own lasting load came out negative when parity was queued faster than it was sent, and was then cast to an unsigned size. This one needs no attacker.

## The entrances
Two to three minutes each, on a shared core, with only the entrance's own files and their headers instrumented. None found a fault.

| target | inputs | edges |
| --- | --- | --- |
| `json` | 465,790 | 2,457 |
| `page_server` | 62,495 | 3,651 |
| `web_door` | 7,692 | 4,799 |
| `sip` | 868,919 | 427 |

`web_door` pays a TLS handshake for each input, so that was a shallow search. libre is the system's build, so `sip` is neither guided nor checked inside it.

## What it does not cover
The config file, libre's transactions and RTP, and the answers to what a node dials are not fuzzed. At 14 inputs a second, ten minutes of `node` is a shallow search,
and it was still finding new edges at the end. `./dev test` runs only a few seconds of blind mutations for each target.
