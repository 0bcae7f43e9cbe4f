# The journal

Why Tidemesh is as it is. Each entry gives a problem, what was tried with its measured figures, what was chosen, and what we guessed wrong.
Figures are from the commit of their day; the current ones are in [the README](../README.md#how-well-it-works).
The entries take [the architecture](../docs/architecture.md) and its [words](../docs/glossary.md) as read. Where they speak of *the design study*, that is
the sketch on paper from which we began, and which is not kept here.

## The story

**The job** is 600 people watching 40 cameras within 150 ms, with no server and 2% loss on every hop. We judge it by [one number](the-job.md) that is hard to
buy cheaply: the share of camera-and-viewer pairs that are served, which means 98% of frames on time at full rate.

**The obvious designs fail.** [A server](servers.md) on the best member's line serves 0.5% of pairs. [Network coding by the textbook](baseline.md), with parents
chosen at random, serves 51%: every hop crosses the country, and three bytes in ten tell their receiver nothing. And a live frame is only
[two datagrams](generation-size.md), so one spare with each costs half as much again.

**So routes follow the map.** Each stream crosses to a region once, through [a gateway](gateways.md) that its viewers agree on without a vote. Inside the region
[every symbol takes a tree of its own](spreading.md), so there are no standing trees to balance or mend. The first full run served 99.6%.

**Then came the viewers with no time to spare.** [Spares are sent only where they pay](repair.md). We took the remaining misses for a lack of upload, until a trace showed
that most had [never been asked for](last-moment.md). For those who really cannot ask, [coding across all their streams](guardians.md) worked, though we had dismissed it on paper.

**One mistake kept coming back.** Lateness brings protection, and protection brings lateness. It [buried gateways and relays](overload.md), then
[downlinks](parity-budget.md), then [processors](late-nodes.md). Each now has a signal that makes protection give way.

**When upload is short,** cameras must slow down without swinging. Of [three rules](rates.md), the two classic ones swung or settled slowly. The one that was kept measures
what the relays can bear, in a way that hardly depends on what the cameras are sending, so a late encoder cannot unsettle it.

**Never late** is an absolute promise, and there is no common clock. So each link keeps [bounds on its clock offset](time.md), not an estimate of it.

**The simulator was wrong in ways that mattered.** A call that played 99.97% in it played 24.8% [on real processes](real-runs.md), because simulated nodes always woke on time.
We fixed the node, and then taught the simulator. [Meetings that nobody tuned for](unseen-meetings.md), [random ones](chaos.md) and [an independent audit](audit.md) each found faults
that the agreed scenarios never showed. Those three entries also say what still falls short.

**Gains in one place kept costing a promise in another.** Full rate on [thin relays](thin-relays.md) and a [kinder clock](time.md) were both built, measured and taken back. What lasted came from
[tracing pairs that starved with nothing wrong](starved-pairs.md).

**Then we looked only for bugs,** and found lost orders, open doors and late frames. [Each has an entry, in an index of their own](bugs.md).
[The testers' leads](leads.md) are answered one by one, as are [those about gates](leads-of-the-gates.md).

All the other entries follow, by subject.

## The job, and other ways to do it

- [the-job](the-job.md): the call that must work, the number that judges it, and the limits on that number.
- [baseline](baseline.md): network coding by the textbook, and why it is not enough.
- [servers](servers.md): what a forwarding server would do, on the best member's link and in a data centre.
- [older-results](older-results.md): sweeps of upload, loss and size, and each idea turned off, on older code.
- [janus](janus.md): one small call through a real WebRTC server, and through Tidemesh.

## Routes and repair

- [gateways](gateways.md): who brings a stream into a region, with nobody in charge.
- [crowded-gateways](crowded-gateways.md): what happens when a gateway is full, or going.
- [detours](detours.md): going round a slow or broken way to the source.
- [narrow-crossings](narrow-crossings.md): two sides that meet only through a few uplinks, and members who report a shortage that is not there.
- [spreading](spreading.md): a tree of relays for every symbol.
- [flows](flows.md): steady trees and full datagrams, which were built and lost.
- [datagrams](datagrams.md): wide datagrams, collectors, and what keeps a node's datagrams, processor time and upload from their goals.
- [order-and-spares](order-and-spares.md): whom a source sends to first, and what earlier spares would buy.
- [first-pictures](first-pictures.md): why a camera that comes on takes over a second to be seen far away.
- [distance-to-the-limits](distance-to-the-limits.md): datagrams, delay, the start and upload, each against its goal, and what stands in the way.
- [lone-trunks](lone-trunks.md): viewers who all turn to the source, among 2,000 members and under jitter.
- [probes-between-stalls](probes-between-stalls.md): showing a line idle on a machine that stalls, or whose uplink is busy.
- [generation-size](generation-size.md): why a generation is one frame.
- [repair](repair.md): parity, requests and mixes, and who gets which.
- [last-moment](last-moment.md): why a late request beats parity, and how a gateway tells a false alarm.
- [wasted-rounds](wasted-rounds.md): viewers who had time to ask and did not use it, and what else the audit was missing frames to.
- [guardians](guardians.md): coding across all of a viewer's streams, for those with no time to ask.
- [parity-budget](parity-budget.md): who gets parity when uplinks or downlinks are short.
- [downlink-budget](downlink-budget.md): the receiver measures its line by its busiest moments, and deals out what is left for spares.
- [one-allocator](one-allocator.md): one rule for repair symbols, mixes and early requests, in place of nine loops.
- [far-and-thin](far-and-thin.md): six knobs that gained nothing in thin regions, and four faults of routing that were really there.
- [past the anchor](past-the-anchor.md): one open member that carried a town, and what else freezes drawn meetings.
- [uploading viewers](uploading-viewers.md): why half the round trip is not the way there.
- [overload](overload.md): three ways in which repair ate the network.
- [a full bottleneck](full-bottleneck.md): what keeps a call at 90% of its hosts from tipping, and what still does.
- [transfers first](transfers-first.md): proving a slow line sooner, and a first try at a queue on the way back.
- [crowded-probes](crowded-probes.md): crowded probes, the clear way again, a deaf encoder and slow paths: tried, and left out
- [untested lines](untested-lines.md): a still queue under heavy jitter, and how much a tally of probes leaves to luck.
- [the clear way](clear-way.md): a transfer on the way back, on the third try, and what still freezes.
- [long freezes](freezes.md): their causes, quieter links on thin lines, a site's probes, and seven remedies that showed no gain.
- [one detector less](one-detector-less.md): older rules against overload, turned off one at a time.
- [local-health](local-health.md): one reading of a full machine, and the order in which it sheds work.
- [speech-first](speech-first.md): where speech is lost on hosts that stall, and its shorter ways.
- [peer-health](peer-health.md): one table for all that is held against a peer, and what could not be merged.
- [sound-pairs](sound-pairs.md): a trace of missed frames on 600 real processes, and rules that were drawn within one run.
- [short-together](short-together.md): why a call on too few cores loses 3% of its speech, and six settings against that.
- [daily-call-goals](daily-call-goals.md): each goal for busy, late and jittery machines, its result, and what stands in the way.
- [stragglers](stragglers.md): who is late while others are not; the surcharge again, idle links, and why verdicts stay long.
- [governor](governor.md): one place that grants every remedy, and the surcharge that won in the simulator and lost on real machines.
- [corruption](corruption.md): what a relay that lies can do, and for how long.

## Rates

- [rates](rates.md): how cameras learn what the meeting can bear.
- [one-price](one-price.md): one price for routes and rates, which serves uneven maps.
- [target](target.md): a limit that dips and then creeps up, and when a camera should stop following it.
- [shortage](shortage.md): the first seconds after upload falls short, narrow crossings, and how full relays may run.
- [steadiness](steadiness.md): why a target rests, and what wakes it.
- [weak sources](weak-sources.md): cameras on a megabit send their stream once.
- [thin relays](thin-relays.md): full rate where relays are no stronger than their gateway, and where few are open.
- [line-estimator](line-estimator.md): how a node finds out what its own line carries. [gauges](gauges.md) is how it used to.

## Members, links and time

- [membership](membership.md): knowing everybody, and finding who is near.
- [floods](floods.md): budgets for whatever others can ask, and keeping made-up members out.
- [reachability](reachability.md): getting through NATs.
- [own-addresses](own-addresses.md): answering from the address that was asked, a LAN beside a VPN, and NAT64.
- [router-leases](router-leases.md): one remembered mapping, at routers that lose, refuse or move it.
- [pasted-invitations](pasted-invitations.md): letting the checksum find an invitation in a mail.
- [real-lines-days](real-lines-days.md): what 600 people on real lines showed, mostly about sites.
- [sites](sites.md): many people behind one line, and why one of them fetches for all.
- [stalls](stalls.md): Wi-Fi and busy laptops, and the three rules that mistook them.
- [small-mtus](small-mtus.md): why every datagram was made to fit a path of 1,280 bytes, and what that cost.
- [versions](versions.md): refusing a program that could not obey the orders.
- [sealing](sealing.md): handshakes and ciphers that need no clock and no disk.
- [signed-frames](signed-frames.md): signing every frame at a quarter of the usual cost, and blaming only those who lie.
- [earlier-calls](earlier-calls.md): withholding a call from those who were not in it, while all nodes still hold the same ids.
- [socket-buffers](socket-buffers.md): a dead neighbour fills the node's one socket at Linux's usual limits.
- [speech-at-its-source](speech-at-its-source.md): every source counts its own speech, and a recording marks what no count covers.
- [link-keys](link-keys.md): renewing a link's keys by its counter, with no message.
- [media-keys](media-keys.md): frames that a removed member cannot read, under keys that relays do not need.
- [time](time.md): never late, with no common clock.
- [clock-interval](clock-interval.md): a timing on every datagram, one interval for a clock, and what jitter still costs.
- [standing queues](standing-queues.md): never late, behind a queue that is older than the node, even one that keeps still.
- [playout](playout.md): keeping frames in order across restarts.

## Chairing

- [shared-state](shared-state.md): orders, chat and attendance that everybody agrees on, with no leader.
- [audiences](audiences.md): working groups, interpreters and private words, by keys that the sender chooses.
- [spanish](spanish.md): one typed catalogue, keyed by the English, for the page and for what nodes tell it.
- [captions](captions.md): finished lines in the history, the 64 slots that lost them, and a speech engine that is run for each utterance.
- [chairs-overview](chairs-overview.md): who is in trouble and why, summed up along a tree.
- [will-it-work](will-it-work.md): a verdict before the call, checked on drawn days.
- [removal](removal.md): shutting somebody out without a new secret, and a link that lasts.
- [orders-in-full](orders-in-full.md), [history-in-full](history-in-full.md): every rule on orders, closings, the chat and the attendance, of which the manual has the gist.
- [orders-by-name](orders-by-name.md): orders that name what they replace, so that no date ranks them, and the move of old state folders.
- [state-of-thousands](state-of-thousands.md): outlines for pages, and a head count that runs ahead of the names.
- [badges](badges.md): who was in when the door closed, and why doubt lets nobody in.
- [keepers-offers](keepers-offers.md): a block lists only what a majority holds, and stands in for receipts.
- [lines-of-the-record](lines-of-the-record.md): what each part of the record is for, what was deleted, and why it is not smaller than at 374181e1.
- [large-votes](large-votes.md): among hundreds of nodes, ballots and their blocks are pushed past the gossip.
- [keepers](keepers.md): a few named nodes decide by majority what is saved. It replaces [whole-by-evidence](whole-by-evidence.md), in which an answer was whole only on the word of every known run.
- [record-review](record-review.md): a second reader tries the new record on real nodes, and checks which tests cover it.

## The daemon and the page

- [daemon](daemon.md): the choices made between the protocol and the machine.
- [files](files.md): handing a file to 600 people in what the call leaves of their lines.
- [ports](ports.md): Windows and arm64, and a fault of the estimator that a slow sender showed.
- [cpu](cpu.md): what a node costs to run, and the tests on two cores.
- [node-cost](node-cost.md): signatures in vector lanes, a build from a profile, and a guest's cost beside Janus.
- [long-history-waits](long-history-waits.md): each command, timed after 30 calls of 5,000.
- [interfaces](interfaces.md): all that users ask of a node, and the frames that it holds up; the attendance in slices.
- [node-rules](node-rules.md): when a node sends what, and how long it waits, which the protocol's page leaves out.
- [lab-cost](lab-cost.md): datagrams through shared memory, and how many real nodes fit on one machine.
- [frame-rate](frame-rate.md): cameras step down, in rate and then in frames a second, while most viewers wait for a core and miss frames.
- [late-nodes](late-nodes.md): when the processor runs short.
- [first-seconds](first-seconds.md): why real calls sent more parity than simulated ones, for minutes after one bad second.
- [false-verdicts](false-verdicts.md): how late answers set off a storm of rerouting, and what stops it.
- [failure-detector](failure-detector.md): one test for the dead, the mute and the lying, the overload after a failover, and what still breaks in chaos.
- [bytes](bytes.md): headers, control traffic and packing.
- [page-tiles](page-tiles.md): forty tiles at thirty frames a second.
- [page-fit](page-fit.md): where a browser's time goes, what a busy page sheds, and speaker view.
- [page-buffer](page-buffer.md): going back to the small audio buffer, what that costs, and the page's latest figures.
- [sharp-speaker](sharp-speaker.md): 720 lines for whoever has the floor, VP9, and clips.
- [state-folder](state-folder.md): every file that a node keeps, and what is lost without it.
- [speech-thread](speech-thread.md): how speech reaches the loudspeaker without the page's thread.
- [page-effects](page-effects.md): noise suppression and background blur, fetched from the meeting itself.
- [many-microphones](many-microphones.md): sources flood their levels, and only the loudest send.
- [bounded-control](bounded-control.md): relays by need, steady subscriptions and a limit on links; hours of churn.
- [thumbnails](thumbnails.md): a small picture beside each camera, and one key frame for 600 who switch.
- [page-playout](page-playout.md): when the page plays a frame, and lip sync.
- [mouth-to-ear](mouth-to-ear.md): from 198 ms to 141, without touching the overlay.
- [page-truth](page-truth.md): saying only what was measured, and lists that hold still under the pointer.
- [specifications](specifications.md): each mismatch with a specification, and its mend or its reason.
- [audio-only-upload](audio-only-upload.md): why one voice took 1 Mbit/s, and the cap that the page offers.
- [page-devices](page-devices.md): turned cameras, one-sided microphones, screens without WebP, and a phone's layout.
- [pasted-text](pasted-text.md): tabs, direction marks, long names and where a link ends.
- [screen](screen.md): a shared screen as blocks that stand alone, and not as video.
- [guests](guests.md): a browser in the meeting, with no signalling server, and an SCTP that random loss does not slow.
- [coding-for-guests](coding-for-guests.md): bundles and mixes on the last hop, decoded in WebAssembly, and why guests do not ask by rank.
- [guest-dialling](guest-dialling.md): browsers' growing packets, trying another way, and remembering the way in.
- [web-doors](web-doors.md): one link, SCTP on a WebSocket, a tunnel for nodes, and what a stranger may cost.
- [guests-who-chair](guests-who-chair.md): the host drafts an order, and the page checks and signs it. And the Record button.
- [guests-through-nats](guests-through-nats.md): hosts behind cone NATs, with no signalling and no amplification.
- [guest-failover](guest-failover.md): one choice of host for the page and the lab, and what a quick failover mistakes for death.
- [guest-camera-carrier](guest-camera-carrier.md): lanes, RTP or a window that the host keeps open, and its fairness to TCP.
- [largest-frame](largest-frame.md): telling encoders what crosses in time.
- [guest-camera-lanes](guest-camera-lanes.md): thin connections and repair, of which neither is enough alone.
- [feed-framing](feed-framing.md): where a feed's picture ends, and what a burst of sound is.
- [field-line](field-line.md): a guest's host as its bridge over a satellite, and a recorder that is held up.
- [telephone](telephone.md): callers as guests of a node, and a PIN that follows from the link.
- [recorder](recorder.md): a film that outlives its recorder.
- [votes](votes.md): signed ballots that every node counts, and what a close means across a cut.
- [minutes](minutes.md): one file for a day, made by a client so that it can show no more than the reads do.
- [streams](streams.md): RTSP, RTMP, SRT and HLS, and how to know that a server has it all.
- [api-corners](api-corners.md): what the local API does in cases that few clients meet.
- [far-partners](far-partners.md): a longer, labelled deadline on one guest's last hop, and a chair's change of the meeting's.
- [history-that-only-grows](history-that-only-grows.md): chat and visits that are never dropped, and how thin lines fetch them.
- [observed-visits](observed-visits.md): an attendance of intervals that somebody heard, and guests whom only their host knows.

## How we know

- [test-time](test-time.md): two lanes for the tests. [lint](lint.md): what the linters check.
- [judge](judge.md): a judge that is hard to flatter. [judge-small-print](judge-small-print.md): the corners that it decides.
- [lab-in-detail](lab-in-detail.md): what stands in for what in the lab. [inner-words](inner-words.md): the code's own words.
- [lab-network](lab-network.md): one model of links, loss and NATs for both kinds of run.
- [real-lines-lab](real-lines-lab.md): sites, shapers, Wi-Fi and file transfers in the lab, checked against the kernel.
- [shared-hosts](shared-hosts.md): hosts that peers share and datagrams in clumps, which made the simulator collapse as real processes did.
- [unfinished](unfinished.md): designs that are built and not in use, and what each lacks.
- [real-start](real-start.md): every run of the daily call's start on 600 real processes.
- [guests-on-many-machines](guests-on-many-machines.md): 2,000 people, and 1,000 on thirty installs, on real processes.
- [host-cost](host-cost.md): a wide host ran out of its one core; a record layer of our own, and two threads.
- [host-loop](host-loop.md): what is left on a host's loop, a packet with one allocation, and why a third was not reached.
- [failing-hosts](failing-hosts.md): where guests go when the busiest hosts die, and what a short host gives up.
- [slow-hosts](slow-hosts.md): how much of real-call's loss on real processes is the machines, and three prices for a strained host.
- [harder-target](harder-target.md): every goal for 1,000 people on 30 installs, against today's figure.
- [where-the-time-goes](where-the-time-goes.md): the daily call on 600 real processes, phase by phase, beside its limit.
- [simulator](simulator.md): 600 peers on many threads, with the same result on any number.
- [real-guests-in-the-lab](real-guests-in-the-lab.md): a browser's window in the simulator, real WebRTC guests in `run`, and what chaos finds with guests.
- [simulated-guests](simulated-guests.md): how many guests a call bears, and five faults that cost them half of their pairs.
- [guest-camera-failover](guest-camera-failover.md): the first whole runs of 5,000, and why a guest's camera stayed poor after its host died.
- [surge](surge.md): what failed only at 5,000 people, and why guests' cameras were dark.
- [seats](seats.md): what a seat costs, how a guest finds a near host, and what else the browser call lacked.
- [short-hosts](short-hosts.md): why real-call misses, a price that moved everybody, and the least that a useful byte can cost.
- [large-tiles](large-tiles.md): eight reasons why guests missed the speaker, and a probe of their uplinks.
- [pods](pods.md): guests who relay, as first built in the lab.
- [pods-in-the-page](pods-in-the-page.md): the same in real browsers: consent, links with no server, thin lines, and what few-hosts still lacks.
- [guests-clocks](guests-clocks.md): why guests no longer always prove their last hop, and a plateau that passed for an idle line.
- [guests-probe](guests-probe.md): loading a guest's downlink to tell a far guest from a queued one.
- [browser-call](browser-call.md): what still failed among 450 guests, what TCP hid from the cap, and the sweep of who installs.
- [guests-late-and-dark](guests-late-and-dark.md): a guest's frames that were routed as if new, one host's word for another's path, and a probe that outgrows noise.
- [guests-traced](guests-traced.md): a camera left in the wrong town, single lost thumbnails, and key frames from mobile lines.
- [guests-head-start](guests-head-start.md): key frames passed on as they come, quotes that rested on no frame, and why guests were dark.
- [guests-under-faults](guests-under-faults.md): orders, chat and recordings while real guests lose their hosts.
- [real-lab](real-lab.md): the same scenarios on real processes.
- [real-runs](real-runs.md): the large real runs up to 1148763, the bad ones too. Later ones did worse.
- [unseen-meetings](unseen-meetings.md): meetings that nobody tuned for.
- [chaos](chaos.md): meetings and accidents drawn at random, and the faults that they found.
- [starved-pairs](starved-pairs.md): eight faults of design that showed once the accidents were taken out.
- [two-viewers](two-viewers.md): a relay for one viewer, which saved nothing.
- [fuzzing](fuzzing.md): fuzzing a whole call from inside it.
- [eased-tests](eased-tests.md): what became of each test that was eased, and each promise that was narrowed.
- [open-bugs](open-bugs.md): the figures and seeds behind the manual's known issues.
- [threat-model](threat-model.md): each attack, what stops it, and its test.
- [bug-phone-takes-a-far-gateway](bug-phone-takes-a-far-gateway.md): the end of an overload convicted honest gateways.
- [bug-seven-unlucky-timings](bug-seven-unlucky-timings.md): seven tests that a change of timing turned red, and a probe that played frames late.
- [lowered-figures](lowered-figures.md): each mean that was lowered in the scoreboard's table, with its cause.
- [scoreboard](scoreboard.md): a table of figures over several seeds, in place of marks on the wording of reports.
- [build-time](build-time.md): where a build's time went, and why files are compiled in units.
- [test-time](test-time.md): where the time of the tests went, and the two lanes that they run in.
- [lint](lint.md): linting only what is new, with no git history.
- [audit](audit.md): the promises, checked by code written from the documents alone.
- [drawn-meetings](drawn-meetings.md): orders, chat and visits among faults, drawn from a seed.
- [one-checker](one-checker.md): the three outside checkers become one.
- [marginal-tests](marginal-tests.md): four tests that failed now and then, and what each showed.
- [promises-check](promises-check.md): the last check of every promise with real processes, row by row.
