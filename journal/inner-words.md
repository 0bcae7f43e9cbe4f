# The code's own words

Each has one meaning in the code and its comments. [The glossary](../docs/glossary.md) has those that users meet.

| word | meaning |
| --- | --- |
| certificate | a chair's signed word, until a date, that a member may come in and has that name |
| credit | how far a key is known to be somebody. It decides that key's share of a log that is full. |
| roll | a list of members in an order: those who pass a door or need no new link. A dismissal's also names orders. |
| pod, copy | guests of one host who [relay for each other](../docs/pods.md); and a symbol as one of them passes it on |
| seat, room | what a host sends one guest; and the part of its upload that all its guests may have |
| pass | a guest's signed word that it has come to a host |
| lane | a guest's second connection to its host, which carries its frames |
| stub | what a node holds in place of an entry of [a call that it was not in](../docs/security.md) |
| tally (of speech) | a source's word on how many frames it has sent, and until when its microphone has accounted for itself. What none **covers** is **unknown**. |
| outsider | a member who is waiting, locked out or removed |
| knock | the first datagram from one node to another. It opens a way through routers, and times the round trip. |
| announcement | what a member says of itself to the whole meeting, signed: its name, addresses, strength and tracks |
| wide, narrow | a link that has been found to carry datagrams of 1,444 bytes, and one that has not |
| spell | a run of a link's timings in which its path has not been seen to change |
| utilisation | the share of its capacity that a node is asked to send |
| neighbour | one of the near, strong members to which a node keeps links |
| seal | encryption that also proves that nothing was changed. Each datagram has one. Each frame has another, in which the proof is its source's signature. |
| generation | the pieces that are combined with each other: one frame, unless it is very large |
| rank | how many independent symbols of a generation a node holds. With as many as there were pieces, it has the frame. |
| bundle | one datagram of symbols, of any streams, from a host to a guest, or in a flow |
| flow | a gateway's bundles, on their way down a steady tree. Only the lab switches flows on. |
| media key | what a source encrypts its frames under once somebody has been shut out. It draws another at each such order. |
| slack | the time that a frame has to spare after reaching its viewer and being repaired once |
| loss weight | how much one more missed frame matters to a viewer. It rises with the share that it has lately missed. |
| nominee | the neighbour that a viewer would pick as a stream's gateway, if it has none yet |
| distributor | a source or a gateway: whoever has subscribers |
| dependents | all who play what a subscriber gets, itself included |
| roster, seat | the subscribers that a relay may be asked to serve, and one's place among them |
| cell | a part of an audience that is too large for one roster |
| offer | a relay's report of its capacity, load and queue |
| advert | a gateway's notice, to those near it, of the streams that it brings in |
| strain | how much work a node [sheds for its own machine](../docs/overload.md) |
| straggler | a member that is [late or stalls while others near it do not](../docs/overload.md) |
| mark | what a node [holds against a peer](../docs/overload.md), and which bars it from some roles |
| governor, grant | the part of a node that [allows its remedies](../docs/overload.md), and its leave for one |
| stand-in | a member that serves a source's trunks for it, because they cannot reach the source |
| deputy | a gateway that stands in for a source whose uplink is too thin for several trunks |
| shun | to refuse all links to a member for a minute, because as an upstream it went on sending false symbols |
| ledger | a distributor's note of when each symbol that it sent should arrive |
| parcel | a record that waits in the uplink's queue, with the time by which it must leave |
| quote | a gateway's word on how old its frames are, and on its load and its relays' |
| fair rate | the rate that every camera through some uplinks could have, if all had the same |
| ration | the share of its cameras that a viewer takes when even their floors are too much for the meeting |
| load probe | timings before, under and after a light load, which show whether a line holds a standing queue |
| probe | a short burst of padding, whose spread on arrival shows what a line carries |
| judge | the part of the lab that holds what happened against the [promises](../docs/promises.md) |
| agreed scenarios | the [eleven](../docs/scenarios.md) that were fixed as the goal before any code was written |
| chaos | scenarios drawn at random from a seed |
| audit | two fixed stories that [check the promises](../check/audit.md), on real nodes |
| a pair's floor | the least delay that any design could give its largest frame |
| grace | the 2 to 5 s after a fault, in which the promise of 98% is excused |
| eligible | a frame that the network had the capacity to bring in time, whatever the nodes did. Only these are promised. |
| watchable | a frame that was played along with every frame back to its key frame |
| useless bytes | symbols that told their receiver nothing new |
| guardian, ward | the sender of mixes, and the viewer that gets them |
| anchor | a near, strong, open member through which another can be reached |
| thinned, shed | a camera that a viewer takes without its top layers, and one that it goes without |
