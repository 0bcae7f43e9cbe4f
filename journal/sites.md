# A site is one line

Ten members in one office, on a line of 10 Mbit/s up and 20 down, each measured their upload over the LAN and together offered the line 35 to 58 Mbit/s. With a cap each, they spent
it on the LAN, and every stream came in about twenty times. [docs/sites.md](../docs/sites.md) says how it works now. This is why.

## Who brings a stream in

| option | what speaks against it |
| --- | --- |
| Leave it to the path's cost: a LAN hop is free, and a site's downlink has a price | Viewers move to a cheaper path by chance, over seconds, and start outside. Ten viewers of ten cameras are 44 Mbit/s on a line of 20 until then. The answer is known in advance, so there is nothing to search for. |
| Hash each stream to one colleague | It spreads the LAN's work. But then all ten are viewers and relays to the outside, with ten times the links and reports. A relayed symbol is of use to its relay one time in ten. Mixes need six streams at one node. Each has a tenth of the line to pace a burst at, and no node sees the whole downlink. |
| **One gateway for all streams** | One machine sends every copy on the LAN, and its failure touches every stream. |

We built the last; the other two were weighed on paper only. Its merit is that nothing outside has to know of sites. The gateway is an ordinary viewer and relay, and its colleagues
are kept in a list of their own, which prices, parity and relay choice never see.

The gateway is chosen by following the majority. The highest run tag alone would hand over about three times while ten people arrive.

## Figures

`scenarios/lines/office*.toml`, simulated, before and after:

| | pairs served | copies down the line | seconds over the line's rate | late frames |
| --- | --- | --- | --- | --- |
| office | 83%, 100% | 2.4, 1.24 | 46, 0 | 2,682, 0 |
| office-wide | 87%, 100% | 2.5, 1.28 | 46, 0 | 3,763, 0 |
| office-capped | 0, 100% | 21, 1.24 | 0, 0 | 17,965, 0 |
| office-viewers | 96%, 100% | 2.1, 1.22 | 33, 0 | 0, 0 |

"Before" is d212eee. With the new estimator and no sites it was worse still: 6 to 8 copies, and 66% served on the narrow lines, because the false capacity had been what kept streams on the LAN.
Two people on lines of their own would take about 2.4 copies. On kernel networks the office took 1.2 copies and sent 2.2 Mbit/s up, for cameras of 0.8.

| what befalls the office | |
| --- | --- |
| its gateway leaves, five times | 99.99% on time |
| it crashes, pauses or is cut off, four or five times | 99.66%; all pairs served. About 0.15 s of every stream is lost each time |
| it loses the outside but not the LAN, four times | 99.2%, and the site's pairs are not served. It was 98.3% before the gateway began to probe when in doubt |
| a symmetric NAT, no NAT, a new address, an outage of 15 s | all served |
| six offices of ten, and twenty homes | all served, for 0.38 bytes of upload for each useful one |
| ten cameras in the office | **298 kbit/s each.** Fixed parts of 0.75 Mbit/s leave each too little for its key frames, though the line could carry more |
| the downlink falls to 2.5 Mbit/s for 20 s | cameras are shed for all alike. **In 2 runs of 8 they stayed shed for over 15 s after it came back** |

## What we guessed wrong

- **That colleagues could each shed for themselves.** Each dropped other cameras, so the line carried their union. And with nine tiles each, nobody's own list was too long. Reports now carry the lists.
- **That byte counters would do for the others' traffic.** Added every 50 ms in a lump, they looked like a surge, which is how a downlink's estimator learns that it has grown. Leaving them out
  made the estimate too low, and then its own probes were surges. The estimate is now of what the others leave, and a surge must exceed the two together. That took 1 run of 8 that recovered at once to 6.
- **That the same outside address means the same site.** It also means the same mobile carrier, or the same VPN. Only a short round trip settles it.

## A member that is not the gateway sends outsiders away

With eight members each told the whole line, one seed in 24 starved a camera's viewers for ten seconds. Viewers outside had chosen two of its colleagues as their gateways when it started.
Those had only a small part of the line, so frames arrived late, but the viewers stayed. Now such a member counts as closed while it serves outsiders.
On the same 24 seeds the worst pair plays 99.8%, where it played 93.9%. Scored from 2 s after the cameras start, it plays 99.7%, where it played 35.6%.

## The rules in detail

As they stood when [the manual](../docs/sites.md) was shortened.

### Finding each other (`mesh/site_finder`)

Members that the meeting sees at one IPv4 address, or in one IPv6 /64, knock at each other's private addresses. That works behind any NAT, and needs no loopback through it.
A link is **on the site** once its round trip has been under 8 ms, or under 1.5 ms if it goes by way of the NAT's own address. The test keeps out strangers behind a carrier's NAT
or a company's VPN. A member could announce any address and overstate how long it held a timing, so two things are also required that do not rest on its word. The link goes to a private
address, or into the site's own network. And the member has returned a random token from there within that round trip and 6 ms. Such a link is never a neighbour's, and none of its delays or losses count as the line's.

A LAN of public IPv4 addresses is not a site, and nor is a meeting that has no member outside its LAN. Those members are ordinary peers, and their caps count all that they send.

### The gateway (`relay/site`)

Each member reports to the others twenty times a second. It votes for the member that is fit, then quick, then [does not stall](stalls.md), then has the most votes, then has the highest run tag. A member is fit if it can reach
the outside and is not leaving, and is out of the running after 250 ms of silence. A link's *handicap* is its round trip, with 3 ms for each per cent that it loses.
A member is not quick if its best link on the LAN has over 25 ms, and that link or its best to the outside is 25 ms worse than a colleague's. A newcomer follows the majority, and any member can take over with what the reports have told it.

The gateway:

- **takes every stream** that anybody on the site wants, as one ordinary viewer. It passes each frame on as soon as that has passed its check. A camera on the site serves the others itself;
- **measures the line.** It alone probes, and its estimator counts what the others say that they send. They use its figures;
- **sheds for all.** If the downlink is short, it ranks the cameras by the sum of 1 / place over the members' lists, and the others leave out what it leaves out;
- **relays** for the meeting, with the upload that the others do not need.

Any other member that is asked from outside for a stream that is not its own serves it, but tells the asker to go elsewhere, as a swamped node does.

### The budget

The capacity *C* is the gateway's figure for the whole line. If every member has a cap, their sum caps the site. Each of the *n* members may send

> *u* + (*C* − *n u*) × its weight / all weights, and never more than its own cap,

where *u* = min(450 kbit/s, 0.3 *C* / *n*) keeps up its links and its gossip. Nothing that stays on the LAN counts. A camera weighs 1, a microphone 0.15, and being the gateway 1. The parts add up to *C*, and all members work them out alike.
