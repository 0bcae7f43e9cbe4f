# Where the bytes go

**Problem.** The daily call uploads about 1.19 bytes for each useful one, against an aim of 1.15. And control traffic, which should barely grow with the meeting,
went from 142 kbit/s a peer at 200 people to 426 at 3,000. **Neither aim is met.**

## For each useful byte
The simulated daily call from 15 to 25 s, seed 1, from `--detail`:

| symbols | IP, UDP and link sealing | parity and mixes | repair | control | in all |
| --- | --- | --- | --- | --- | --- |
| 1.038 | 0.067 | 0.049 | 0.033 | 0.010 | 1.198 |

Symbols and headers are 1.105, and 2% loss on each of one or two hops needs about 0.03 more. So 1.15 would leave almost nothing for parity. Each byte of header
is worth 0.0013. I reckoned that shorter tags, counters and names could save 0.015 together, half of it by weakening the tags, and built none of them.

**Packing was built after all.** [cpu.md](cpu.md) had turned it down because it would put parity in the datagram that it protects. Now two parcels for one peer share a
datagram if one is an ordinary symbol and neither is parity. Nothing waits for company, so it costs no delay. With 100 peers:

| | datagrams a second | upload per useful byte | p99 ms |
| --- | --- | --- | --- |
| waking every 1 ms | 2,813 to 2,735 | 1.191 to 1.189 | 123.8 both |
| as a daemon wakes | 2,854 to 2,745 | 1.206 to 1.199 | 130.3 to 129.4 |

## Control
What grows is the region, so the test is two regions of 250 people, from 22 to 26 s. The figures are kbit/s a peer, with the headers of a datagram counted
against the record that leads it. The second column also has all that changed elsewhere meanwhile: longer subscriptions, guardians, and half as many requests.

| | before | after | the daily call, after |
| --- | --- | --- | --- |
| rosters and seat delays | 83 | 18 | 2 |
| offers | 121 | 98 | 37 |
| keep-alives and probes | 77 | 76 | 33 |
| subscriptions and feeds | 68 | 93 | 69 |
| adverts | 37 | 39 | 10 |
| **all control** | **400** | **343** | **163** |

- **Rosters** were repeated every 2 s to show that the distributor still wanted the relay. But a relay's offer already draws a dismissal if it does not. They now go on a change.
- **Offers** go ten times a second to every distributor. A relay that has had no symbol from one now dozes towards it, and offers a third as often.
  The price is that its death is noticed only after it has been given work. At first all relays dozed. That gave 195 kbit/s against 261 in regions of 100, but a small storm
  took 4 s to recover against 2 (one seed). Next those with over 16 distributors did, and in a meeting of 24 the cameras' targets spread by 1.17 against 1.13 without dozing
  (means of 12 seeds). So only the relays of audiences over 64 doze.
- **Keep-alives** looked like the largest item, at 131 kbit/s, until I counted their causes: two thirds were young links still learning their clocks.

What is left follows the number of links: 67 in the daily call and 209 here, though a cell holds at most 128. My guess is that gateways with different audiences cut
them into different cells. `thousand.toml` had 202 kbit/s from 15 to 20 s. The meeting of 3,000 was not run again.
