# Signing every frame, and blaming only those who lie

**The problem.** A frame's key came from the meeting's secret, so any member could seal frames in another's name. We had judged signatures too dear. Then one
hostile member was let loose in a call of 31. Each of these is now a test in `tests/sim/forgery_test.cpp`, and the figures are from the code before the mend.

| the cheat | what happened |
| --- | --- |
| sends well-formed frames with the next numbers | 68,613 wrong frames were played in 9 s, and no true video |
| also far-off numbers, half frames and replays | nothing played again |
| has the sources pass one symbol on 42 times | each source went from 2 Mbit/s to its cap of 10 |
| sends rubbish through honest relays | 177 members were shunned |

## The signature

A viewer of 40 cameras checks 1,400 frames a second, and the budget was 0.03 of a core: 21 µs a frame, hashing included.

| one check, on a 2.3 GHz Xeon | µs |
| --- | --- |
| OpenSSL, Ed25519 | 110 |
| OpenSSL, ECDSA on P-256 | 76 |
| libdecaf, Ed25519 | 55 |
| libsodium, Ed25519 | 49 |
| libsecp256k1, Schnorr | 36 |
| libdecaf's own tables: two multiplications at 16.8, and 5.0 to encode | 39, by adding up |
| OpenSSL's P-256 tables: two at 8.9, and two inversions | 35, by adding up |
| our tables over libdecaf's addition: 69 at 0.16, and 5.0 to encode | 16, by adding up, with tables twice the size |
| our tables and arithmetic, with digits of 5 bits for the key and 8 for the base | 13.9 |

The libraries' tables hide which entry they read, which a verifier has no need of. So we wrote the additions ourselves, from RFC 8032: 300 lines that see no secret.
libsodium still signs, validates keys and reduces scalars, and the signatures are ordinary Ed25519, which a browser can check.

| opening a 1,600-byte frame (`bench_frame_path`) | tables in the cache | out of it | of a core, in a real node |
| --- | --- | --- | --- |
| the first version | 17.4 µs | 21.4 µs | 0.031 |
| **digits of 6 and 10 bits, and GMP's inversion (1.8 µs for our 3.9)** | **13.2 µs** | **17.4 µs** | about 0.025 |

We had expected the first to fit. The last column is from `perf` on four of 41 real nodes that all watch 40 cameras, on a busy machine, and there a check costs what it does with
cold caches. It includes the node's own signing. The second figure is the first, scaled by the benchmark: its own run gave 0.023, but on cores so crowded that frames were lost.
A later run measured the second directly: **0.0275 of a core,** by `perf` on a real node that played all of 39 cameras and three speakers, and signed its own.
The tables take 180 kB for each stream and 1.7 MB once. `-O3` and BMI2 gained nothing.

The signature makes the cipher's 16-byte tag needless, so a frame grows by 48 bytes and not 64. With the 4 bytes below, `call-200` went from 1.190 to 1.231 bytes sent for each useful one (3.4%),
and `small-call` from 1.252 to 1.298. In the simulator a verdict on identical bytes is shared, so each frame is checked once.

Where upload sets the rate, the bytes come off the picture. `nasty/mostly-walled` fell from a mean of 248 kbit/s to 220 on eight seeds, and gave 234 on sixteen a few commits later.
The share of one distributor, below, plays no part in that: without it the sixteen also gave 234.

## A signature is not enough

It stops wrong frames, but only whole ones can be checked, and a relay must not wait for that. So a false symbol can still spoil a true frame, or get an honest relay blamed.

- **The header is only a claim.** The old receiver kept one assembly for each number, and after a conflict believed only its upstream. So one false symbol cost a round trip.
  Now each claim is assembled by itself (`relay/unchecked`). A frame must match its header, its signed time must be of now, since a stamp repeats every 33 s, and its padding must be zero, since that
  goes into every fresh combination. Numbers rise with time, so the next true frame refutes a far-off claim.
- **Relays say whose symbol it is,** in 4 bytes. Anybody could make a relay of anybody, and a viewer could not tell that from its gateway's work. Now it takes only what comes in an upstream's name, and
  *declines* the rest, which also ends the amplifying. For seats that are accomplices, a distributor's work beyond a quarter of the relay's uplink waits for all other.
  We did not drop that work: where upload is short, an honest distributor needs it.
- **The distributor judges its relays** (`route/trust`). A viewer cannot tell a lying relay from a lying gateway, or from a gateway that was fooled. The gateway can. We thought of a flag for
  "I have checked this", but a lying relay would clear it. So the viewer complains, and the gateway bars the relay for that viewer unless it has just been fooled itself.
- **A gateway that was fooled checks first for ten seconds.** So it cannot be made to pass rubbish on for long, and an upstream that does can safely be shunned.
- **Nobody is dropped on two subscribers' word,** as a source's relays were: two cheats could have taken them all.

We first let a bar hold for one gateway only. That failed the old test of a relay that spoils everything: 14 s on, a new gateway recruited it, and its viewers had to learn again.
Now a relay that two upstreams have barred is believed in nobody's name. An upstream that has barred more than four is no witness, which is where a lying one soon ends up.

## What it comes to

`forgers`: 200 peers, of whom three forge and one invents a crowd. Two of the forgers are the busiest gateways. No wrong or late frame was played.

| seed | pairs served | on time | speech on time | rate, kbit/s | upload per useful byte |
| --- | --- | --- | --- | --- | --- |
| 1 | 100% | 99.950% | 99.993% | 396 | 1.312 |
| 2 | 100% | 99.955% | 99.975% | 398 | 1.317 |
| 3 | 99.99% | 99.931% | 99.991% | 398 | 1.332 |

Most of the harm is in the first second, while the lying gateways are found out.

**Still open.** An upstream can lie about its clock, and no signature helps: the signed time is on the source's clock. A guardian that spoils its mixes is not traced.
A relay that is not yet barred can skew a viewer's idea of when frames are overdue. And each new identity starts with a clean record.
