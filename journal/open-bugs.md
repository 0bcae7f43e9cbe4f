# The open bugs, with their figures

Each bug's figures, seeds and entry, as they stood when [the manual's list](../docs/known-issues.md) was cut to tables. That list says which are still open.

## The meeting's record

- `cp -al`, `chmod -R` or `tar --atime-preserve` on the folder of a node that has crashed makes it pass for a copy, so that it is no keeper until it has met a majority. Nothing is lost. `known.links-after-a-crash`
- A vote that is changed from an old backup, with a slow clock and nobody in reach, loses to the earlier one if the node restarts before it meets anybody. [A mend did more harm](bug-change-of-mind-lost.md#a-mend-that-was-undone). Vote again. `known.change-of-mind-lost`
- A build of 561f9996 refuses `host` and plain `join` in a newer folder, but not `join LINK`. It then counts a ballot that was cast before a close and came too late for it. [Nothing harmless stops it](bug-older-build-miscounts.md#by-the-link). Go back only with a copy from before the upgrade. `known.older-build-by-link`, which runs only where that program is in `build/releases/561f9996/build`
- A backup is not known for one if it is a snapshot of a whole disk, or is put back over the original on Windows, or is of a run that then crashed and is put back with new times, as by `rsync -rc`. If it is a keeper's, and makes a majority only with keepers who have missed the same, answers can lack what was saved. Move the state folder aside before you restore it. `known.disk-snapshot`, `known.backup-restored-in-place`
- Only the organiser's key can [carry on](../docs/keepers.md), or name the first keepers after an upgrade. If it is lost along with a majority, writes stay pending for good. Back it up with `chair export-key`.
- What a call with no majority left pending stays so while most of the keepers [may not read it](../docs/keepers.md). Only `close-vote` says so. Admit those keepers.
- If the only chair misses a meeting's second call, and no relay is there, that call has no majority.
- A message that a clock has dated over half an hour back can pass for one of [an earlier call](../docs/security.md), at a member who missed it as it was sent and whom no chair has admitted. Admit that member. `TIDEMESH_DRAWN_SEEDS=5006,1 test_meeting --gtest_filter='Seeds/DrawnWithAFlood.*'`
- What a node dated by a wrong clock stays wrong and unmarked if that run meets no other node, or if its clock is set forward after its only company has gone and none of those was a guest with a right clock. `known.run-that-met-nobody`
- A copied folder and its original displace each other for some seconds before one stops, and commands there can fail meanwhile. `./dev bugs twins-chat` checks that no whole answer lacks a message.
- A node that wakes after a night can list somebody who left meanwhile for half a minute, while it says that its list is partial. The attendance is right. `known.waker-lists-a-leaver`
- With a long history, `attendance` or an order by name holds up frames for over 100 ms. `bench/cost/commands.py`
- `record` exits 0, and only names them, if two muted members drop out over 3 s apart, find only each other, and talk. [Nothing tells that](speech-at-its-source.md#two-who-find-each-other) from two closed lids.
- After an upgrade with some 100,000 rows, the organiser's node takes over a minute to save them, and answers exit 3 meanwhile.
- `tidemesh transcript` does not read the `captions` folder that unreleased builds up to bf8af86d kept in the state folder. Its files stay there, as lines of JSON. Print those transcripts with that build.
- A dismissal that undoes an admission also takes the vouched name from that person's past visits and messages, [and from ballots if it undoes over 256](bug-void-close-opens-vote.md#three-more-from-a-dismissal). Dismiss a chair only once your node has heard of its orders. `known.names-of-a-dismissed-chair`
- A former chair with a changed program can close or dispute a question that an earlier build asked.
- A caller's vote that the bridge hands in again has no name if their visit was lost with the node's disk.
- During a call on lines of 1 Mbit/s, `chat` and `attendance` can [exit 1 for many minutes](promises-check.md) while several nodes keep asking, even once all rows have come. Let one ask at a time, or ask after the call. `check/probes.py small-side`
- When 29 joined at once through a host with 1.5 Mbit/s, [it stayed the only keeper](promises-check.md#saving-stalled-behind-a-thin-host), and messages were pending for up to 135 s. That was one of five stories.
- Hands that are raised on two sides of a long cut can be listed some seconds out of order, where clocks are wrong.
- `chair report` exits 0 without the start of a call that began beyond a cut, if the chair still had company. It exits 3 for nothing if its only company crashed before the call and speaks at once on coming back. `known.report-beyond-a-cut`, `known.report-after-a-lone-crash`
- If 600 vote within 5 s, [two ballots](large-votes.md) take over a second to be saved. If all ask at once, two answers take over 2 s. `bench_record_in_a_call`
- In a vote of thousands, members' counts can be half a minute behind where many have thin uplinks. [The trial](votes.md#measured)
- After a rush into a meeting of thousands, the head count can be a seventh too high, while the page says *about*, and names can take half a minute or more to come. [The trial](state-of-thousands.md#the-head-count)
- While a node hears no chair, it cannot always tell whose date is right. With a slow clock, and alone with a holder who lies, it honours an expired certificate. And if most of the regulars around it have dates far ahead, it takes good ones for expired. `tidemesh chair` then says that no chair has confirmed the date. Set the clocks right. `known.slow-clock-and-liar`, `known.outvoted-date`
- While a chair whose clock is wrong is alone with one member, the attendance dates both by that clock, since nothing shows which of the two is right. A visit that ends before a third member comes stays so, and `tidemesh attendance` warns of it. Set the chair's clock right. [The trial](record-review.md#on-real-nodes)
- A visit can be `last heard` at a sleep or a cut that its node came back from, if everybody who knew better then crashes and loses their folder. What is left on the disks is then [just as if it had never come back](bug-ends-of-crashed-visits.md#left).
- During a call on thin lines a long history comes slowly: at 600 kbit/s, a newcomer takes two minutes to fetch 1,200 visits, and `tidemesh leave` a minute to hand them over. Both say so meanwhile. `check/probes.py handover-in-a-call`

## Security

- A node with an old or empty folder that reaches only others as ignorant serves somebody who is out. `known.only-the-ignorant`, `known.ignorant-chair`
- Somebody who is out can still get media: from a guest whose host missed the order, or by posing as the host of a guest who reaches no honest node. See [security](../docs/security.md). `known.host-missed-a-removal`, `known.removed-host`
- A changed node can make up voters, keep back its guests' ballots, show its guests false chat and results, give false receipts, say falsely as a keeper what is saved, or lie in a probe so that frames are late. It can also hold up nodes that reach no witness, until a chair removes it. `known.lying-probe-peers` `known.false-receipts` `known.false-chat`
- A changed node that was in can date a badge back, and so pass a stranger through a lock, until a chair has heard it out. So can a slow clock that a deputy and most of a member's links share, across a cut and a restart. The chairs are shown by whose word that person is in: remove that member. `known.slow-clocks-pass-a-lock`
- In a meeting of over 256, a changed node can raise the head count for the second or two that its lie takes to reach a host that it is about. From then on all go by signed words alone, so the count lags in a rush. Lists and the attendance stay right. [Why](bug-false-head-count.md)
- A dismissed chair's removal is lost if the organiser had not heard of it, nor of any other member who holds it: those could be that chair's own keys. The chairs are shown it once such a member is back: remove that person again. `known.unknown-witness`
- A member who was in before a chair was dismissed can help it to remove somebody afterwards: nobody can tell that from a removal made just before, across a cut. The chairs are shown whose word it is. Dismiss that chair a second time, which ends it, and then admit them again. `known.false-witness`
- A changed node that claims more blocks, and lets entries trickle, can keep a page saying that more chat is on its way. Answers are not held up.
- A former captioner with a changed program can add lines to the transcript, or alter its own, by dating them within its time as captioner. `tidemesh chair remove --hide` strikes all of its lines. [Why](captions.md#who-may-add-a-line). `known.backdated-caption`
- A stranger who can see a guest's packets, and forge its address or outrun them, can spoil its handshake and so keep that guest from connecting. Browsers have no defence against that, but the page tries TCP too, and says that handshakes are failing. One who is connected is safe. `known.forged-handshake`
- A changed node that has spent some hours of a processor's time on one meeting can race the news of a guest who begins to send. Where it wins, that guest is unseen and unheard for up to 10 s, until its host has sent it on under a new run, and the cheat can then try again. It gains no frame and no name. Remove that member. `EqualClaims.AGuestIsListedThoughAnEqualClaimToItsRunCameFirst` plays one round.
- A changed node that passes streams on can withhold them, and lie about why. Its viewers lose up to a second or so before they go elsewhere, or a few seconds if it says that it lacks them, is overloaded or gets them across a cut, and can be caught again after half a minute. They stay if it keeps back under one frame in twenty, or if nobody else can get those streams. Remove that member. `known.false-pause`
- A program that sends `say` with no `audience` writes to the room that its node is in by then. See [working groups](../docs/rooms.md).
- While Tidemesh is stopped, another user of the same computer can take its page's port. If you then reload the page or open its address, their page runs with your page's camera permission and stored drafts. It can later use your node in two cases: on Windows, by a program of theirs; and in Firefox, if their tab stays open and you click in it. On a shared computer open the page only while Tidemesh runs. `known.squatter-popup-in-firefox`

## Late or wrong frames

- Without `--prove-deadline`, frames can be played late on a path that is slower one way, if the wall clocks at its ends are wrong or were set over that same path. The same holds for a right clock that no time daemon holds, as on Windows, if three or more members near it have wrong ones. A guest's last hop is part of that path. [No design can mend that](../docs/promises.md) and still serve far viewers. `known.lopsided-and-wrong-clocks`, `known.remote-viewer`, `known.outvoted-clock`
- If a guest's wall clock or its host's is wrong, far viewers can [lose that guest's camera and voice](bug-guest-behind-still-upload.md), above all from a mobile network. Set both clocks right. `known.far-guest-with-wrong-clock`
- A probe can still pass a line by luck. In one drawn meeting of 500, with downloads behind short buffers, [a frame could have been 0.6 ms late](freezes.md#where-it-ended). Pause the download, or host with `--prove-deadline`. `tidemesh-lab chaos --lines --seed 700491 --count 1`, on some timings
- A computer whose own clock [runs over 0.5% off](clock-interval.md#one-link-200-seeds), five times as far as any crystal, can cause late frames until that is noticed: for seconds under heavy jitter, for longer if it begins to while an upload fills its line, and for a moment if it leaps by 10% or more. `known.fast-runaway`
- If a time daemon holds your wall clock some 70 ms wrong, you can lose far cameras, or far viewers can lose yours; 40 ms costs nothing. [Nothing tells that](bug-outvoted-clocks.md) from a path on which frames would be late. Give the daemon a better source. `known.daemon-holds-it-wrong`
- Somebody whose wall clock was wrong by tens of milliseconds, and is set right during the call, does not get back a far picture that it had cost, unless three members are near. Restart the node. [Nothing tells that](bug-stepped-wall-clock.md) from a step that would make frames late. `known.clock-set-right`
- On a path of 70 ms with 8 ms of jitter, a voice is poorly heard for 10 s or more after joining in a third of runs on real nodes. [The cause is not known](bug-runaway-clock.md).
- Where every uplink is thin, somebody who has just joined drops frames rather than risk playing them late, and can fall just short of 98%. `nasty/three-people`

## Getting through, and being heard

- [The telephone bridge](../docs/telephone.md) has met no commercial provider. It has no RTCP, ICE or DTLS-SRTP. Its voice is synthetic, and no person has judged it. A caller's own line is outside the deadline, and outside the chair's overview.
- [The chair's overview](../docs/overview.md) can list a poor speaker's viewers under *Much is lost on the way there*: for a second or two before it names the speaker, or for good if under a fifth of a large meeting get that speaker badly.
- On a [field line](../docs/field-line.md), Firefox passes the 40 kbit/s by up to an eighth, for 2 s, if it dials a node while you speak. Any browser passes it while no bridge answers. Firefox once did not get in there, for no known cause; 50 later tries all did. `BROWSER=firefox web/isolated bench/field_line.ts`
- *Invite* does not warn if every web door is down, and a guest's *Invite* names the one that its own page came from. A web door that the host's `--door` does not name is only in the links that it makes itself. [The rollout page](../docs/rollout.md) says what to do.
- A guest in Firefox cannot use the DNS names in a standing link, so it does not get in once the addresses in that link are old, unless the link has a web door. The page says so. Use Chrome or Edge, or a fresh link. `known.firefox-guest-by-name`
- The first two key frames of a guest's camera at each host can [wait a round trip](guest-camera-carrier.md#what-stands-in-the-way) in its browser.
- A guest whose UDP is blocked can lose several seconds when its address changes, and under loss [its camera stalls with its one TCP connection](guest-camera-carrier.md#what-stands-in-the-way). A guest with a camera and an uplink of about 1 Mbit/s sends little repair, so its viewers miss more, and it can overrun that line by a few per cent for a second.
- In a meeting that is nearly full, a guest who moves to a better host can find its last place just taken, and is then without a host for some seconds.
- Telephone callers may not be back after their bridge's node has left and joined again behind a lock.
- Once captions have ended, a new tab offers no transcript on a field line, or an hour later. Use `tidemesh transcript`.
- A latecomer can be told that it missed the earlier speech of somebody who had been given up before it came.
- An office can take up to a minute to leave a gateway whose Wi-Fi loses much but is not slow.
- When no member with an open port is left, somebody whose address changes is not found again, and if the last such member moves, those behind NATs lose it. Keep one at a fixed address. `known.moved-with-no-door`
- Once every member that a link names has left, and all who are left are behind NATs, nobody else can join. Keep one member with an open port. `tidemesh-lab chaos --lines --seed 880051 --count 1`
- Somebody in the waiting room whose link names only one live door is stranded if that goes within about 2 s of their coming, or if they are behind a symmetric NAT and no other member has an open port. Send them a fresh link. `known.door-goes-at-once`
- If a small meeting restarts all at once, and everybody's firewall lets out only Tidemesh's own port, a member with a forwarded port can take itself for one behind a NAT. It is rare.
- Behind a NAT that lets in any port of a host that it knows, a node that restarts quickly and is linked to most members cannot tell that from a forwarded port. It says "open, but unconfirmed", and invitations name it after the confirmed doors.

## Meetings of thousands

- Among 2,000 people, pairs can stay [short of 97%](../docs/large-meetings.md) after the busiest hosts die, and some guests play under 98%. `scenarios/surge-2000.toml --seed 52`
- Among 5,000, far guests' cameras lose key frames, so [some pairs play under 98%](../docs/large-meetings.md), and a few viewers take 3 s to recover from the failure. `scenarios/surge-call.toml --seed 71`
- When the spotlight moves, some viewers can wait over a second for the large picture. `scenarios/surge-call.toml --seed 71`
- Past 7,936 nodes nobody is refused, and lists of people fall short. [The chairs are warned.](../docs/large-meetings.md)
- A node's memory grows by about 2.5 kB with each visit.

## Guests

- In 1 to 4% of drawn meetings a guest plays nothing for over 5 s, though a member within its reach has room. [Mostly](guests-head-start.md#dark-guests) it is far away and comes by TCP, or there is heavy jitter, or its hosts have restarted. In [half of all drawn meetings with guests](freezes.md#counted-again-with-guests) promise 3 or 4 is broken, and in a fifth a pair freezes for over 3 s, often one that comes by TCP over a lossy path. `known.dark-guest`
- `browser-call` serves 98.1 to 99.9% of its pairs on three seeds. Far and mobile guests' cameras [pay for keeping the deadline](bug-gates-left-open.md#what-the-calls-serve).
- With 10 ms of jitter on every hop, 99.2 to 99.7% of pairs are served, and with 20 ms [only 49 to 59%](lone-trunks.md#what-stands-in-the-way-at-20-ms), though 97% of eligible frames are played. `limits/jitter-beyond-10`, `limits/jitter-beyond-20`
- In a third to a half of simulated calls with 450 guests, a few play under 98% of a far camera or voice: for seconds after they join, or after their town's hosts die. Key frames from a mobile uplink of 2 to 4 Mbit/s can come late for far viewers. `scenarios/browser-call.toml`; [the journal](guests-head-start.md#the-browser-call) has the seeds
- A guest whose nearest host is across an ocean misses far cameras. Behind a symmetric NAT, that follows when its continent's only open member dies. A guest's camera whose host is on a home line loses key frames across an ocean. `scenarios/browser-small.toml --seed 42`
- In 2 to 4% of drawn meetings a guest overruns an uplink of under 2 Mbit/s for a second at a time, mostly by under a fifth and at worst by 78%. On Windows, TCP's acknowledgements to guests are not counted against the cap. `tidemesh-lab chaos --guests --seed 17151 --count 1`, and seed 17080

## Full machines and shared bottlenecks

- Where a few machines or networks that many members share stay overloaded, others miss frames too, and a large call can still [collapse as it starts](real-start.md). `tidemesh-lab run scenarios/daily-call.toml` on many hosts
- After a cut has healed, spares take up to three times their usual bytes, and are a fifth too many 20 s later. `scenarios/daily-call-jolted.toml`
- Where many nodes share a bottleneck that the healthy call fills to 90%, up to 2% of frames are still missed 10 s after an abrupt start or a shock. Where a third of the machines turn too slow, up to 12% are missed. `overload/start-90`, `overload/shock-90`, `overload/late-hosts`
- A full machine loses frames as well as rate: 200 real nodes on 32 cores play 88%. With `--share-memory` they keep every promise, but 6% of coded bytes are useless, where 5% are allowed. These take too long for `./dev test`: `./dev agreed 1 301`, and `tidemesh-lab run scenarios/call-200.toml`
- When most members' processors run short at a stroke, most frames and up to two thirds of the speech are missed for 2 s. While they stay short, rates wander, and [more tiles can go than need to](local-health.md#what-is-next). `overload/short-of-cores`
- A machine that stalls for a third of its time loses a few per cent of speech, and so do its listeners, [mostly to doubt of its clock](speech-first.md). `slow/most-stall`

## Another program fills your line

- If a download already fills your line when you join, others can miss a few per cent of your camera's frames, and all of them if it keeps about 200 ms queued: the nodes cannot prove that they are in time. Pause the download. `lines/download-first`
- If an upload already fills your line when you join, a picture can freeze for some seconds until your downlink has been probed. If it keeps several hundred milliseconds queued, you can [miss all frames](clear-way.md#what-freezes). Pause the upload. `tidemesh-lab chaos --lines --seed 880050 --count 1`
- While a download fills your line, a picture can freeze for 2 to 3 s when two relays die at once, and a relay that keeps back frames costs a camera up to a tenth of them before it is left. Pause the download. `lines/download-failover`, `lines/download-skimmer`
- Behind an upload and heavy loss, the members of one office can [lose their links](freezes.md#a-stricter-and-sharper-probe-not-merged), and stay cut off for over 10 s after it has ended. `tidemesh-lab chaos --lines --seed 700289 --count 1`
- When you begin an upload on a line with a deep buffer, pictures can freeze for about a second. `lines/upload-deep`
- While another program's upload fills your line, your camera's rate can dip by up to two fifths for some seconds. `lines/upload-bloated`
- While another program uploads on a member's line, a little under the 99.8% of frames that its scenario asks for are played, and now and then just under 98% for two seconds. If it began before the call, the others have played 99.2%. `lines/upload`, `check/kernel.py build/tidemesh upload-first`
- With no cap, a node on a very fast path can take its uplink for about 3 Mbit/s, and then [sends files slowly](../docs/files.md). It has been seen only on loopback. Give a cap.
- On a thin downlink, fetching a file [costs a few frames](../docs/files.md).

## A line that is hard to measure

- In harsh meetings, a node on a thin line behind a deep token bucket can overrun it for seconds, typically sixfold and at worst 25-fold, above all if it gets in late or restarts again and again, after a passing delay has made it cut its rate, or when it takes over an office's line from a colleague. `chaos/23000153`, `limits/deep-bucket-false-cut`
- A line can still be overrun after the 10 s that are promised: for two seconds by a node that has lost its state folder and restarts behind one that has shrunk to a trickle, by up to a third and for long where a thin line has hardly any buffer and much jitter or loss, and for a second when many lines shrink at once. `limits/own-queue`, `limits/new-on-a-trickle`, `limits/jittery-policer`, `limits/shallow-lines`, `limits/restart-overrun`
- A cap that you give is kept by each run of a node. But if one is killed in the moment of a long probe, before it has noted that on its disk, or loses its state folder just after one, and is back within a second, the two runs together can exceed a thin cap in that second. Wait a second before you restart it. `limits/quick-restarts`
- An uplink whose shaper lets a second's worth through at once cannot be measured without overfilling it, and one with two thirds of that is overfilled too. If it shrinks for over 8 s, a node does that once after 40 s and then ever more rarely, up to every 2 minutes, and its camera stays low until then. `outages/bucket-stays-short`, `outages/bucket-long-dip`
- After your uplink has dipped to about 300 kbit/s for 9 s or more, your camera can [go on losing frames](bug-starved-after-a-dip.md), or stay off, until 40 s after the dip began. That takes a shaper that lets bursts through, and mostly one of over 10 kB. `known.starved-after-a-dip`
- Behind such a shaper, a line that stays at 200 to 300 kbit/s loses more of its camera's frames while the node looks for a better rate, and about one in 200 is [overrun by up to 44%](bug-starved-after-a-dip.md). `known.overrun-after-a-dip`
- With no cap, an uplink that buffers 5 ms or less cannot be measured, and after a dip your camera can stay low although the line is back. Give a cap. `known.shallow-stays-low`
- If you are far away and the cameras take over half of your downlink, you can miss much or all of them, speech too, for up to 20 s after you join. Watch fewer cameras. `limits/crowded-shaped-downlinks`
- If your link loses half of what it sends but not of what it receives, or loses half before a node with no cap has measured it, your camera is cut as if the line were full, until a few seconds after that ends. `known.half-lost-one-way`
- One voice and the meeting's own traffic fill about 95% of a satellite line of 128 kbit/s in its busiest second, and now and then up to 103%. While its member joins, the line is overrun, and nothing may be heard for 10 s. `field-line`
- A camera's rate can still move long after the 10 s in which it should come to rest, if what it can bear moves far by itself. That happens mostly on thin uplinks. `limits/restless`, `known.wandering-uplink`, `limits/jittery-policer`
- On thin lines whose shaper lets bursts through, rates drift by up to a fifth with no change at all. Only real processes on quiet cores have shown that. `check/kernel.py build/tidemesh thin-bursty`
- A fast camera on a thin uplink, on a path that loses in runs, plays 96 to 98%. `limits/drowned-in-parity`
- A member whose uplink falls under 100 kbit/s misses up to half of the frames that it watches. `outages/starved-bucket`

## Too little upload in the meeting

- Some viewers who have the capacity miss up to a fifth of a camera's frames, and in the harshest meetings up to five sixths: when its own uplink is full, when a few public members carry many behind strict NATs, or when they are far away and their line cannot be shown idle. `limits/full-source`, `limits/rationed`, `limits/charge`, `limits/starved`
- Where a few open members carry many behind strict NATs, pairs can play as little as 69%, and rates can move late. `limits/spread-crossing`, `limits/thin-bottlenecks`, `nasty/mostly-walled`
- When a whole meeting has no room for its cameras even at their lowest rate, about 3% of speech is lost too, and some viewers get next to nothing of a camera. `known.speech-with-no-room`, `limits/quick-restarts`
- Where the relays stay a little overfull with every camera at its lowest rate, a viewer who has once shed a camera can go on to [shed more](bug-shed-too-soon.md), and stay without them while the others see all. `limits/rationed`, on some timings
- After half of a harsh meeting has left, some who have the capacity can lose a speaker altogether. In other drawn meetings a few pairs play 86 to 97%. `chaos/70109`, `chaos/60335`, `chaos/25`, `chaos/2`
- Where every uplink is nearly full and busy relays keep dying, viewers play 96 to 98% of frames. `limits/failover-when-full`
- With only thin relays in a region, cameras stay up to a sixth under their full rate, though the upload is there. A rush of repairs, or a few viewers for whom even the lowest rate is too much, can cut a camera too. `limits/thin-relays`, `known.rush-of-repairs`, `known.hopeless-minority`
- With a third of the usual upload, a pinned tile can take over a second to turn sharp. Among 600, a slow viewer played 92% of a thumbnail, and downloads were 5% over their 5 Mbit/s. `quick/gallery-thin`, and `tidemesh-lab sim scenarios/gallery-thin.toml`
- When the strongest members' lines all shrink untold, some viewers still play only 96 to 98% for 2 s after the 5 s that are allowed. In a small meeting under a storm of faults, recovery can take 1.3 s, where its scenario allows 1. `limits/untold-shrink`, `quick/storm`
- In the agreed `rate-swing` phones and other slow viewers can play a little under 98% just after an untold shortage. `rate-swing-onset`

## Starts and rushes

- If every node loses its state folder at the same time, nobody is seen or heard for half a minute, while they look for somebody who still has the meeting's orders. Start a new meeting, which is quicker. `chaos/24000133`
- When every node is restarted at once, nobody is seen or heard for 2 s, while they make sure that they lack no order. Many frames are lost for 2 to 4 s more. `limits/blackout`
- When everybody starts at once, a meeting's first two seconds lose most frames. `limits/cold-start`
- When a crowd joins at once, some viewers, and far phones most, drop frames for their first 4 to 5 s, not 3. With real processes a camera that was cut in that rush has also stayed at half its rate for 9 s. `outages/thin-host`
- When 30 real nodes join at once, a fifth to a half of the pairs miss over 2% of their first 16 s, and the worst a fifth. After the two busiest relays are capped, cameras have dipped by a quarter later than the 10 s that are allowed. `check/check.py --seed 92203 --judges mass-join`, `./dev audit`
- With real nodes, a few pairs have missed up to 17 frames in the 2 s in which they should have recovered: after relays turned thin or were cut off one way, after phones' guardians were killed, and after many or all had restarted. [The last check](promises-check.md#the-breaches)

## Slow or failing relays

- Guests in a [pod](../docs/pods.md) on busy computers missed 4 to 30% of their frames. [The mend](pods-in-the-page.md#jitter-is-what-pods-cannot-bear) has been measured only in the simulator. `web/isolated bench/pods.ts`
- One or two viewers whose path from a camera turns slow, while the way back stays quick, can [be dark for about 11 s](bug-lone-viewer-on-a-slow-path.md#with-other-viewers-or-a-dead-go-between). Only real processes have shown that. A path of 90 to 150 ms is not always gone round, and can lose up to 2%.
- In 7% of drawn meetings a pair that has the capacity [freezes for over 3 s](freezes.md), and 18% break promise 3 or 4. `tidemesh-lab chaos --seed 640005 --count 1`
- In the agreed `slow-tail` the worst receiver misses over 1% of its frames, and on some runs a member whose line has turned slow [loses a camera](bug-slowed-relay-freezes.md) for up to 7 s, and plays only 84% of it. In the daily call up to 7% of the coded bytes are useless, where 5% are allowed, and on one seed a phone [plays just under 98%](bug-lucky-runs.md) of one far camera, which freezes for a second. `slow-tail`, `daily-call`
- Small regions that keep losing their best relay, or whose only open member is slow, worldwide calls, and guests across an ocean play under 98%. `quick/churn`, `quick/slow-tail`, `nasty/worldwide`, `quick/gallery-guests`
- When the busiest relays are cut off in one direction, a few thin viewers take over 3 s to be back at 98%, not 2. `check/check.py --seed 32102 --judges recovery,recovery-pair`
- After its relay has been slow, a phone can be [without its extra protection](bug-phone-without-guardians.md): for a second or two in the simulator, and once for some seconds with real nodes. `known.phone-without-guardians`, `./dev audit`

## Near misses with no one cause

- [On some timings](bug-three-unlucky-calls.md), a camera whose link loses half of its datagrams slows down for nothing, one whose token bucket has shrunk three times stays slow for 20 s, and a town behind symmetric NATs with one near anchor gets 96% of its pairs served. `known.half-lost`, `known.bucket-relapse`, `known.one-near-anchor`
- [On some timings](bug-seven-unlucky-timings.md), a phone plays 97% and not 98 when many cameras come on in a shortage, and a camera on a very poor line stops after its 10 s to settle. `known.cameras-together`, `known.chaos-9`
- With a 720p speaker, 30 installs [do not carry 1,000 people](failing-hosts.md) once the busiest hosts die, nor on real processes at all. Add relays. `real-call`
- Two scenarios are just [under their floors](bug-under-the-floors.md), one in frames played and one in rate. `known.floors/chaos/23000153`, `known.floors/nasty/worldwide`
- With many bottlenecks, long round trips, losses in runs, another program's upload, members who swallow what they should relay, or an encoder that is late or deaf, a few pairs now and then [just miss](bug-lucky-runs.md) 98%, or rates are uneven, slow to settle or cut less than expected. After an untold shortage, 96 to 98% of some frames are played on a quarter to a half of all timings. `quick/many-bottlenecks`, `quick/long-loop`, `nasty/bursty-loss`, `nasty/phone-cameras`, `known.forging-gateway`, `known.three-swallowers`, `known.uneven-shortage`, `known.parity-fills-downlink`, `known.late-encoder`, `known.shallow-cut`, `known.shallow-cut-for-loss`, `./dev shake -R 'Cheats|Rates'`
- With no fault at all, one run of 30 real nodes had 20 of 290 pairs just under 98%, for a reason that was not found. `check/kernel.py build/tidemesh control`
- [An earlier check](promises-check.md#earlier-runs) with real nodes showed three more misses, once each. They are not traced, and have only the tests of their nearest kin: one pair played 97.7% on thin, bursty lines; three cameras' rates moved by up to a fifth, 10 to 16 s after two relays were capped; and a viewer missed 9 frames just after twelve others had restarted with empty folders. `limits/restless`, `outages/thin-host`
- On one timing in about sixteen, a camera on a thin uplink falls to its lowest rate beside viewers with short downlinks, and stays there. The cause has not been found. `./dev shake -R padding-beside`
- Four more scenarios are [under their floors](bug-under-the-floors.md). `known.floors/limits/rationed`, `limits/starved`, `limits/jittery-policer`, `nasty/bursty-loss`
- With long round trips, rates take about 6 s to settle after uplinks shrink, and now and then just over. `known.floors/quick/long-loop`
- In a rush of guests, a few on mobile networks [miss a frame or two](bug-lucky-runs.md) in their first seconds, so that on some timings just under 98% of pairs are served. `quick/door-rush`
- A gallery can take slightly more download than the 3.3 Mbit/s that its scenario allows. `quick/gallery`
