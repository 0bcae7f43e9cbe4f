# The journal

Why Tidemesh is as it is. Each entry gives a problem, what was tried with its measured figures, what was chosen, and what we guessed wrong.
Figures are from the commit of their day; the current ones are in [docs/results](../docs/results/README.md).
Start with [the job](the-job.md), then [gateways](gateways.md), [spreading](spreading.md), [last-moment](last-moment.md) and [guardians](guardians.md).

## The job, and other ways to do it

- [the-job](the-job.md): the call that must work, the number that judges it, and the limits on that number.
- [baseline](baseline.md): network coding by the textbook, and why it is not enough.
- [servers](servers.md): what a forwarding server would do, on the best member's link and in a data centre.
- [janus](janus.md): one small call through a real WebRTC server, and through Tidemesh.

## Routes and repair

- [gateways](gateways.md): who brings a stream into a region, with nobody in charge.
- [crowded-gateways](crowded-gateways.md): what happens when a gateway is full, or going.
- [detours](detours.md): going round a slow or broken way to the source.
- [spreading](spreading.md): a tree of relays for every symbol.
- [generation-size](generation-size.md): why a generation is one frame.
- [repair](repair.md): parity, requests and mixes, and who gets which.
- [last-moment](last-moment.md): why a late request beats parity, and how a gateway tells a false alarm.
- [guardians](guardians.md): coding across all of a viewer's streams, for those with no time to ask.
- [parity-budget](parity-budget.md): who gets parity when uplinks or downlinks are short.
- [overload](overload.md): three ways in which repair ate the network.
- [corruption](corruption.md): what a relay that lies can do, and for how long.

## Rates

- [rates](rates.md): how cameras learn what the meeting can bear.
- [shortage](shortage.md): the first seconds after upload falls short, narrow crossings, and how full relays may run.
- [gauges](gauges.md): how a node finds out what its own links carry.

## Members, links and time

- [membership](membership.md): knowing everybody, and finding who is near.
- [reachability](reachability.md): getting through NATs.
- [sealing](sealing.md): handshakes and ciphers that need no clock and no disk.
- [time](time.md): never late, with no common clock.
- [playout](playout.md): keeping frames in order across restarts.

## The daemon and the page

- [daemon](daemon.md): the choices made between the protocol and the machine.
- [cpu](cpu.md): what a node costs to run.
- [late-nodes](late-nodes.md): when the processor runs short.
- [bytes](bytes.md): headers, control traffic and packing.
- [page-tiles](page-tiles.md): forty tiles at thirty frames a second.
- [page-playout](page-playout.md): when the page plays a frame, and lip sync.

## How we know

- [judge](judge.md): a judge that is hard to flatter.
- [lab-network](lab-network.md): one model of links, loss and NATs for both kinds of run.
- [simulator](simulator.md): 600 peers on many threads, with the same result on any number.
- [real-lab](real-lab.md): the same scenarios on real processes.
- [real-runs](real-runs.md): every large real run, the bad ones too.
- [unseen-meetings](unseen-meetings.md): meetings that nobody tuned for.
- [chaos](chaos.md): meetings and accidents drawn at random, and the faults that they found.
- [fuzzing](fuzzing.md): fuzzing a whole call from inside it.
- [audit](audit.md): the promises, checked by code written from the documents alone.
