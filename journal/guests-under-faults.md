# Guests whose hosts fail: orders, chat and recordings

A guest keeps a second host ready. The question was whether a move can lose or double what it wrote, or take it past an order.

The trials used real nodes and Chromium, built at about c879844b, in the network of `web/isolated`, with `--deadline-ms 2000`, no loss and a busy machine.
The chair had `--guests 0`, and two or three members hosted. To *cut off* a member, nftables dropped all between it and the other members, and nothing to or from the browsers.
Firefox, TCP, NATs and large calls were not tried.

## What held, in one run each

| trial | result |
| --- | --- |
| 24 messages while the host was paused twice, killed, stopped, cut off, and cut off and killed | Each was there once, in order, on all four nodes and the page. The guest was listed once and had one row, which ended at Leave. |
| a guest waits while each host is killed in turn; another meets a lock while one host is paused and the other killed | Neither played a frame while it was out. Those who were in stayed in. |
| a mute while the second host is paused, and then the first is killed | It held. |
| a guest is removed while others watch | Two guests and a member played every frame. |
| a guest's host is removed; its next is killed at a removal | It played 97% and 93% of those 7 s, and nothing wrong or late. |
| the page of 0.2.0 and a new node, and the reverse | Each says which is too old, and nobody is listed. |

## A host that missed the order

Let a guest join and unmute, and read its host from *Health*. Cut off the other host, and at once run `tidemesh chair remove NAME`.
The page says that it is removed. In some runs it goes over to the other host about 1.3 s later, says "A chair says that you may speak", and plays that member's camera.

| | runs | in again until the cut healed | in again for 2 s |
| --- | --- | --- | --- |
| three nodes | 9 | 4 | 2 |
| three nodes, 0.2.0 | 7 | 3 | 0 |
| eight nodes | 4 | 0 | 0 |
| eight nodes, 0.2.0 | 1 | 0 | 0 |

A mute was lifted on the page in the same way, in one run of one. We first took this for a fault of the new failover, but 0.2.0 has it too.
The likely cause, which was not traced: the good host notes the loss of one of its two peers before the other notes the loss of both, so `Choice::is_stranded` picks the wrong one.

If the good host is killed, no race is needed. A removed guest, two at a locked door and two who waited all got in at the host that was cut off. Two of those pages had already shown the order.
None played a frame from the chair's side, and all were out again once the cut had healed, as [the limits](../docs/security.md) say of a partition.
But the chair's attendance kept ordinary rows for the four whom nobody had admitted, and a message that the removed guest wrote meanwhile reached the chair's chat.

## The recorder

The chair records, a guest speaks, and all of the browser's packets are dropped for a while. 0.2.0 warns, and fails to, in the same cases.

| cut | silence in the file | warning |
| --- | --- | --- |
| none | none | none |
| 3 s | 2.5 s | yes |
| 5 s, twice | 5.3 and 5.7 s | **none** |
| 8 s | 8.4 s | **none** |
| 15 s | 15.4 s | **none** |

After the longer cuts `tidemesh status` counts the guest's speech from zero, with no frame missed, as if it had left and come again.

**Cause.** A host gives a guest up after 5 s. The guest comes back under a new run, whose frames are numbered from zero, so no gap shows.

**Fix.** The page counts the frames of speech since its host last answered, and the next run skips as many numbers. Listeners report those as missed, like any first words, and a move to a better host costs only the few that were really not sent.
That needs the guest to come back and speak. So a host that gives up a guest whose microphone was on says so in its last word on it, and every node counts that in `links_lost`.
To warn at every change of run would have been simpler, but every move would then have brought a warning. The tests are `page.guest_recorded` and `Guests.OneWhoFallsSilent...`.

While the cores were overfull, the recorder said three times, with no fault, that more of a guest's speech came at once than there was time for. Whether that was true was not checked.

## The guest carries its orders

| option | result |
| --- | --- |
| A removed guest no longer leaves a host for being cut off | Three runs of three stayed removed, against three of nine. But it did nothing if the host died, and a muted guest must still be able to leave the small side of a cut. Deleted. |
| The page takes no host that lacks an order which it has seen | On paper: a muted guest would have no host at all, and the cut-off side learns nothing. |
| **The page keeps its signed orders, and shows them to each host** | That host obeys, and tells its side. It needs no rule in the page, and also carries an admission across. `AHostThatIsCutOff`, `page.guest_faults` |

A newcomer who only ever meets the cut-off side, or a changed page, still gets in there, as a member would. So that is marked afterwards.
Working the mark out from the closings at each query was rejected on paper: rolls and tickets are let go, so it would come and go. The node that gave the badge writes it into the history instead.
A message is dated by its author, so none can be shown to precede a removal. All of a removed author's messages are marked.
