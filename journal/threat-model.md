# The threat model, attack by attack

What stops each attack, the test that shows it, and each corner that is left, as they stood when [the manual's page](../docs/security.md) was cut to what a user needs.

## Somebody without the invitation

| cannot | because |
| --- | --- |
| join, read or inject | Every datagram is authenticated by keys that come from the meeting's secret. Links use a Noise handshake and AES-256-GCM ([the protocol](../docs/protocol.md)). `Stranger.CannotJoinWithAnotherSecret`, `SealedLink.RefusesEveryFlippedBitAndEveryCut`, `.AddsTwentyTwoBytesAndHidesTheRest` |
| read a recorded meeting with an invitation or identity stolen later | Each link's keys also come from key pairs that are thrown away. So does the key that hides a hello, with its name and identity. The seed of those keys is not kept. `Handshake.GivesKeysThatNoLaterThiefCanMakeAgain`, `Stranger.CannotReadRecordedHellosWithTheInvitation`, `Node.DoesNotKeepTheSeedOfItsKeys` |
| replay to any effect | A sealed datagram is accepted once. A hello needs a cookie, which works from one address for 3 s, once. `Stranger.ChangesNothingByReplayingFromTheTrueAddresses`, `ReplayWindow.AcceptsEachCounterOnceHoweverTheyJump` |
| make a node keep state or do public-key work | Both come only after the cookie, but for one key pair every 10 s, and a table of fixed size that remembers greetings. Refusing a datagram costs one hash or one decryption, under a microsecond. `ACookie.LetsAHelloInOnceFromOneAddressForThreeSeconds`, `Stranger.GetsNoReplyToRubbish`, `.GetsATrickleForAFloodOfReplays`, `.DrawsNoHelloWithCopiesOfAnswersThatHaveArrived` |
| use a node as an amplifier | Rubbish gets no reply. A recorded knock gets an answer that is no longer than itself; repeats of one that it remembers get ten a second at most. Whoever holds the link can have three DTLS hellos of 131 bytes sent to a forged address, for each handshake that the node has room to open. `Greeting.AnAnswerIsNeverLongerThanItsKnock`, `Stranger.GetsATrickleForAFloodOfReplays` |
| crowd out media with recorded knocks | Answers to all addresses together take at most an eighth of the uplink (or of 2 Mbit/s, if that is more), and one host gets little more than half of that ([budgets](../docs/protocol.md)). `Stranger.WithMoreKnocksThanAnybodyRemembersGetsASmallShareAndKeepsNobodyOut` |
| pose as the router from another address on the LAN | UPnP, NAT-PMP and PCP are believed only from the default gateway. `NatTest.ADeviceThatIsNotTheDefaultGatewayIsNotTakenForTheRouter` |
| steal a link by racing copies from elsewhere | A link moves only if the new address answers a check while the old one stays silent. `Stranger.CannotStealALinkByRacingItsDatagrams`, `.CannotStealALinkWhenSomeOriginalsAreLost` |

It **can** still:
- See who talks to whom, when and how much, and so guess who is speaking. Greetings show run tags, a clock reading and an address in the clear; names and keys are hidden.
- Fill a node's downlink. Nothing at the node can prevent that.
- If it sits on the path, drop or delay datagrams. Delaying one direction of a link from its first moment shifts that link's clock offset by half as much,
  and frames may then be played that much late, unless both ends' wall clocks are right or the meeting has `--prove-deadline`.
- With thousands of recorded knocks and dozens of addresses, real or forged, slow down those who join at the node that it floods.
- If it can get copies in ahead of the real datagrams, slow the opening of new links, and draw a few path checks and hellos a second to an address of its choice.

## A member

| cannot | because |
| --- | --- |
| speak as another on a link, or change another's announcement | Handshakes prove the identity key, and announcements are signed with it. `Handshake.AMemberCannotPassForAnother`, `HostileMember.CanNeitherChangeAnothersAnnouncementNorHaveItGivenUp` |
| get a frame played in another's name, or altered | Every frame, speech too, is [signed by its source](../docs/protocol.md), with its meeting, run, track, number and times (`FrameSeal`). Only one that passes is played, or moves a stream's sequence, and only in the name of the key that it was checked against (`ClaimedRuns.TheLastHolderOfARunCannotSpeakForTheNextOrSilenceIt`). |
| hide another node by claiming its run tag | A node [earns its run](bug-run-claimed-first.md) by work on its own key, and that beats any claim, whichever is heard first. To earn a given one takes 2^47 hashes. `ClaimedRuns.ANewcomerIsSeenAndHeardWhateverWasClaimedOfItsRunBeforehand` |
| strip `--prove-deadline` from a link | It is marked in the secret itself, [in meetings that this version began](bug-link-without-proof.md). `ProvenCall.ANewcomerWhoseLinkLacksTheFlagLearnsOfIt` |
| be watched in another's place by taking its id for a name | A whole id means only that key, and the start of one that fits two members is refused (`Watch.AnIdNeverMeansOnlySomebodyWhoHasTakenItForAName`). |
| replay a source's frames | One that is older than the deadline is refused by its signed time, and one from before a restart by its run. `Forgery.FarOffNumbersHalfFramesAndReplaysStopNoStream`, `FrameSeal.AFrameCannotPassForAnotherNumberTrackRunSourceOrMeeting` |
| stop a stream with false numbers or half frames | Each claim to a number is assembled by itself. In a stream that is full, whoever has begun the most frames loses them. `Unchecked`, `Forgery.FarOffNumbersHalfFramesAndReplaysStopNoStream` |
| go on spoiling what it relays | The frame is fetched again and the false symbols are traced. The relay is barred between that upstream and that viewer, and for all of a viewer's upstreams once two have barred it (`ARelayThatCorruptsSymbols`). Such viewers tell their links, who give it no more work on the word of two (`WordOfASpoiler`). An upstream that goes on lying is shunned within a second or so. Where the source could be the cheat, it is given up for that stream. `Trusting`, `FalseBlame`. Viewers lose some frames first (`known.forging-gateway`). |
| get an honest member shunned | At most it can have a gateway passed over for a while (see below). Relays are never shunned, and each says in whose name it acts. A gateway that has been fooled passes on nothing unchecked for ten seconds, and holds no relay to blame (`Forgery.NobodyIsShunnedForRubbishThatItPassedOnInGoodFaith`). A source's odd times prove nothing against those who carry them (`Forgery.NobodyIsShunnedForCarryingFramesThatTheirSourceBackdated`). Nor is an upstream shunned for holding a run under another key (`Forgery.NobodyIsShunnedForHoldingARunUnderAnotherKey`, `.NobodyIsShunnedWhileARunGoesBackAndForthBetweenTwoKeys`), or for carrying one of two frames that their source gave one number (`FalseBlame`). |
| have others flood a third member for it | A relay passes a symbol once to each seat, and a seat that takes nothing from that distributor declines it for 30 s. Beyond a quarter of its uplink, one distributor's work waits for all other. `Forgery.ASourceSoonStopsPassingOnWhatNobodyAskedFor`, `Relaying` |
| make a node work or send without limit | Every kind of control message has a [budget](../docs/protocol.md) on each link, and beyond a quarter of the uplink the mesh waits for media. A datagram of mixes is solved three times at most: `MixFlood.ADatagramOfAHundredMixesIsSolvedThreeTimesAtMost`. `HostileMember.EndlessRequestsCostAFewHundredthsOfAnUplink`, `.AnnouncingItselfWithoutEndCostsTheOthersLittle`. Each key that really joins adds to the meeting's record, which [has a bound](bug-memory-with-newcomers.md). |
| fill the directory with made-up members, or keep a newcomer out | Unknown members are [believed on credit](../docs/protocol.md), which only their answers earn. A crowd gets 128 places for about two seconds. A full directory still lets a newcomer in. `HostileMember.ACrowdThatItMakesUpIsSoonGoneAndKeepsNoNewcomerOut`, `.ADoorWhoseDirectoryItHasFilledStillLetsANewcomerIn` |
| pose as a colleague from afar, to shed a member's streams or draw more than its cap | A colleague must return a token quickly, from an address on the LAN (`FalseColleague`). Even a real one cannot shed speech (`SiteReport.CannotShedSpeech`). |
| cut cameras by reporting a shortage | It takes [a quorum of viewers](#false-shortages), each under a key that only it and the source share. `Shortage.NoOneMembersWordCutsACamera` |
| answer everything and pass nothing on, or boast of its upload | It is [judged by what arrives](failure-detector.md). Its viewers leave within about half a second, nobody moves to it until it delivers, and it is tried as a relay less and less often. A gateway that says its source has paused, or that it lacks the stream, or that lets only some frames through, is left once two others say that they are getting it (`Cheats.AGatewayThatSaysItsSourcesHavePausedIsLeft`, `.SoIsOneThatSaysItIsNotGettingTheStreams`, `.SoIsOneThatLetsAFewFramesThrough`, `.SoIsOneThatKeepsBackAQuarter`). Saying that it is overloaded or late excuses it for 3 s (`Cheats.SoIsOneThatSkimsAndPleadsAnOverload`, `.SoIsOneThatSkimsAndSaysThatFramesReachItLate`). `Cheats.ThoseWhoAnswerEverythingAndDeliverNothingAreSoonLeft`, `AQuietStream` |
| silence speakers with made-up microphones | Only those who say that they are speaking take places from others, and only their own node can say so: `ManyMicrophones.NobodySpeaksForAnothersMicrophone`. Six that claim to be loud do drown all but the chairs, as real noise would, until a chair mutes everybody. |
| freeze a recording | Each stream is decoded on its own thread, and one that falls behind loses only its own picture: `RecordingTest.ACameraThatIsTooMuchToDecodeHoldsUpNobodyElseAndIsAskedToBeginAgain`. |
| change a node's outside address | That takes two peers at two addresses, unless no other peer can be heard. `HostileMember.ItsWordAloneChangesNobodysAddress` |
| put control characters on a terminal through its name | Such an announcement is refused. `Names.OneThatATerminalWouldObeyIsRefused` |
| remove a living member for good | Suspicion is only a rumour, which its subject refutes. `HostileMember.CanNeitherChangeAnothersAnnouncementNorHaveItGivenUp`, `Meeting.AMemberGivenUpForDeadComesBack` |
| displace a living member with its old announcements | A run gives way only to one that names it, which no earlier one can (`OldAnnouncements`). They can hide a restart, or the end of a pause or a sleep, for a few seconds (`HostileMember.AFloodOfOldRunsHidesAMemberThatRestartsOnlyUntilItsLastRunIsSuspected`, `.AMemberThatAnOldRunDisplacedWhileItWasPausedIsSoonBack`). |
| crash a node by making it send a record that is too long, or take its routes | The largest of every record fits a datagram (`LargestRecords`), and what a node watches needs none of the routes that others may ask for. When those run out, or its advert is full, the greediest subscriber gives way (`AGreedySubscriber`). |
| make a page lose what its node tells it, or decode a huge picture | A fault in one notice costs no other. Every frame of video is read for sizes over 4096x2304 before a decoder sees it. `page.odd_frames`, `page.picture_size` |
| crash a node, as far as fuzzing has shown | See [the journal](fuzzing.md). `fuzz.node`, `fuzz.mesh`, `fuzz.records`, `fuzz.meeting`, `fuzz.largest_call` |

It **can**:
- **Watch and hear everything**, and learn every member's name and IP address.
- Sign what it likes in its own name, times included, even different frames for different viewers, and make its viewers check as many frames as it can send them.
  Each viewer plays at most one frame for a number, and that one as it was signed (`ClaimedRuns.OfTwoFramesThatASourceGivesOneNumberAViewerPlaysOneAndThatWhole`).
- Spoil a few frames at each viewer before it is barred, and again after each restart. Others are [warned of it](bug-late-spoiler.md) only once it has spoilt for two upstreams, and heed that only if they can spare it. Those with no time to ask again lose them. A guardian that spoils its mixes is not traced: they are merely of no use.
- As an upstream, keep its own viewers from using a relay for its streams. Two upstreams together can keep their common viewers from using up to four relays at all.
- With an accomplice, keep work from an honest relay, or from up to four if both are upstreams. However many lie, a distributor rests only a quarter of its relays, or one of a few, and over a quarter of their upload only if the rest stay under half load. `DenouncedRelays`, `TwentySlanderers`
- With accomplices as seats, fill what a relay has to spare, which raises prices.
- As a gateway, withhold a stream for a second or a few, every half minute (`known.false-pause`). It can go on if it keeps back under one frame in twenty, or if nobody else gets the stream.
  With an accomplice, or as their source, move a viewer's paused streams to another gateway, and keep it from moving others to the first: four gateways at most, and one for each source.
- Claim any name, and pass the invitation on. Only a name that a chair has vouched for means anything.
- Be many members, if it answers for each from a port of its own, or forges source addresses. Nothing tells those from an office behind one NAT. Each has its own budgets,
  and two of them can mislead a node about its address.
- Delay the news of each newcomer by a round trip at every step of gossip, for as long as it makes up members.
- Spread false suspicions, each of which costs its subject one announcement.
- Hand out a link with another deadline. A newcomer goes by its link.
- With two accomplices, dispute the wall clock of a node that has under thirty links and no time daemon, so that it is no [witness](../docs/promises.md). Frames can then be late on a lopsided path.
- Lie about its upload, its delays, its clock or its prices: so attract streams and drop them, or make those below it play late.
- As the peer in a node's load probe, make that pass or fail. The node's other links must still be level before it believes its line idle, unless a second peer's probe passes too. It asks another peer after a failure.
- Have members send small greetings to an address of its choice, by announcing it as its own.

### False shortages

The lab's `beg` cheat tells every lie about rates that the protocol has a field for. This is what meets each. `Shortage.NoOneMembersWordCutsACamera` plays it, and `PooledLoad.OneFalseReportMovesItLittle` tests a relay's lie by itself.

| it says | and |
| --- | --- |
| to a source, that it speaks for 65,535 viewers who have no room | That can hasten a cut that others ask for, but never start or deepen one. |
| that other viewers say so | A source counts each viewer once, checks its tag, and takes none older than 3 s. It goes by the lowest rate that one viewer in fifty reports, and at least two. |
| as a relay, that it is huge and overloaded | No relay weighs more than the next largest or than ten typical ones, and none counts as more than twice as loaded as the median. |
| as a gateway, that its relays have no room | A viewer believes no upstream below what another says, or, if it has no other, below what its own uplink shows. That holds for reporting a rate and for shedding a camera. |
| that the stream comes over a narrow bridge | A viewer believes that only once it has itself failed to reach such a source. |
| as a weak source's deputy, that it can bear nothing | The source takes another, or does without. |

What remains: a few relays in one region that lie together can raise its load enough to trim the cameras. And a quorum of cheats can cut every camera, and under 100 people that is two. Two gateways can mislead the viewers that they share, and so can one that is
the only upstream of viewers who cannot relay. Behind a real crossing, one gateway can cut the streams that it carries. An anchor can cut the camera that it stands in for.

## Chairs, and those whom they shut out

Orders are signed with Ed25519, and every node checks and enforces them by itself ([the rules](../docs/orders.md)). Changing one's own node gains nothing against these:

| nobody can | because |
| --- | --- |
| give an order without being a chair, or appoint one without the organiser's key | The meeting's secret is a hash of that key, so every link pins it. `Log.OnlyTheKeyBehindTheSecretFoundsAndOnlyItAppoints`, `Chairing.AForgedOrReplayedOrderDoesNothing` |
| replay an order, or bring one from another meeting | An order names those that it replaces, and signatures cover the meeting. `Log.ASignatureHoldsForOneMeetingAndOneWording`, `Chairing.AForgedOrReplayedOrderDoesNothing` |
| undo a removal, a lock or a mute without having heard of it, whatever its clock says | Of two orders that have crossed the stricter holds, and the chairs are told. `Doors.ADeputyWhoAdmitsAllUndoesNoRemovalThatItHadMissed`, `Model` |
| give orders after being dismissed, even with an earlier date | A [dismissal](../docs/orders.md) names the orders that stand, and voids all others. Neither that chair nor a key that it makes up later can be the witness of a removal (`Dismissing.ADismissedChairCanAddNoRemovalByAnOldDateOrAnOldDiskOrANewKey`). But a member who was in before the dismissal can (`known.false-witness`). |
| get back in because the chair who removed them is dismissed | The removal is named, or else countersigned by a member who had accepted it (`Dismissing.ARemovalThatTheOrganiserHadYetToHearOfStaysAndNeverLapses`). It is lost if the organiser knew of none who holds it (`known.unknown-witness`). |
| pass a lock or a new link with a key that never came, or only ever waited | A roll holds only those whom a member has served, and the word of one who was removed does not count. `Rolls.AKeyThatNeverCameIsOnNoneWhateverARemovedMemberSignedForIt`, `Rolls.SomebodyWhoOnlyEverWaitedIsOnNone`, `AFreshGhost` |
| pass a later lock, waiting room or new link by sitting in the lobby | Only *Join* begins a [stay](../docs/orders.md). `InTheLobby` |
| stay in by coming beyond a cut after a closing | The member who served it withdraws its badge, and failing that the badge's date sends it to the waiting room. `UnseenMembers.DoNotIncludeAStrangerWhateverOneClockSays`, `.DoNotIncludeAStrangerWhoseIssuerHasRestarted` |
| be made a chair by taking somebody's name | A name that two keys bear, or only one that is not admitted, is refused, and the organiser is asked for an id (`Naming.AStrangerIsNotTakenForSomebodyWhoIsAway`). |
| be heard while muted, or seen without a camera place | The listeners' nodes do not fetch or play it. `Chairing.ListenersEnforceMutesAndCameraPlacesOnThoseWhoIgnoreThem`, `Guests.CannotIgnoreAChair` |
| send or get media, chat or the list of members while removed, locked out or waiting | Every honest node refuses them on its own links. A node that has just started, or has been paused or cut off, serves nobody until it has [caught up](../docs/orders.md). No timer ends its wait for orders that a member has claimed (`LostOrders`). Chat and visits go only to a member that has been seen to have the same orders. A roll shows them no ids, unless an older program signed it (`Rolls.NoneShowsAnId`, `Evidence.ShowsNobodyWhoIsLockedOutTheIdsOfThoseInside`). `ChairingSeed.SomebodyWhoIsRemovedAndIgnoresItSendsAndGetsNothingAfterTwoSeconds`, `.ANodeWithAnOldOrEmptyDiskServesNobodyWhoWasRemoved`, `ChairingTest.SomebodyWhoWaitsIsToldNothingUntilAChairVouchesForThem`, `ACrowdAtOverrunDoors` |
| read frames after being removed or shut out, though a relay that missed the order still sends them | Each source draws a new [media key](../docs/protocol.md), and uses it within 0.75 s of hearing. A node that lacks the order passes that key to nobody. `MediaKeysSeed.SomebodyWhoIsRemovedOpensNothingThatRelaysWhoMissedItStillSend`, `Removals` |
| come in by the old link with a new key, once the link is replaced | They land in the waiting room. The new link's key is never sent to members: only the chair who made it, and those given it, have it. `ChairingTest.ANewLinkStopsSomebodyWhoWasRemovedAndStrandsNobodyElse`, `RulesTest.OnlyTheNewestLinksTicketCounts` |
| stop the chat, or put out guests, tickets, hands or the recording flag, with a flood | No date is refused, and a message sorts after the one that it answers. What those who are present have signed is spared. `remove --hide` takes a flood out of sight. `Flood`, `WrongClock`, `AHostsGuests` |
| push out others' chat or visits | Nothing is ever dropped, and keys that one member alone let in share one [quota](../docs/history.md). `TheChat` |
| hold up orders or media with chat | Chat has a bounded store of its own, and all of the log takes at most 4% of the uplink of any node that sends or receives media (16 kbit/s of one under 400), orders first. Made-up badges hold up no frame, but slow a chair's lock by some tens of milliseconds (`Badges.MadeUpOnesHoldUpNoFrameAndHideNoneOfAChairs`, `Rolls.MadeUpBadgesDoNotMakeALockSlow`). `Chairing.AFloodOfChatFromMadeUpAuthorsHoldsUpNeitherOrdersNorMedia` |

**What is still not protected:**
- **Somebody who is kept out still meets a few members.** Their node learns the name, id and address of each member that links to it: its door, two more, and those that stand in after a departure or a cut. Over a long wait in a small meeting that can be most of them.
  Coming again, under the same key or a new one, shows it the same ones. But every 16 keys that it has at the door at once meet two more. And after some 128 runs in a row with no member's among them, it can draw the knocks by which members check that a newcomer is real.
- **A keeper can spoil a verdict.** A block and a head bear only their leader's signature. So a changed node that is or was [a keeper](../docs/keepers.md) can call something saved or whole that is not, or keep anything from being so, until it is removed and the organiser carries on. Any other member can only hold up an answer that passes through it.
- **A relay is on the roll, like a person.** Its user has to clear the door before joining, but not a new link, and only its own node enforces that. `tidemesh chair show` lists the relays: remove any that you do not know.
- **Removal shuts out a key, not a person.** While the door is open and the link is the same, they can come back as somebody new. Follow `remove` with `new-link`, or use the waiting room.
  A second key that they brought in *before* that is on the roll like anybody's, so look over the names that are only claimed.
  A changed node that the chair has not heard out can date a badge back, which gains it what it could have had before. The chairs are shown the holder with that member's name, and to remove the member ends it.
- **The meeting's secret never changes.** Those who are shut out can still shake hands with members, and so learn the names and addresses of those that they reach, and whether the meeting is on.
  A member who is still inside can hand them the media keys on purpose, and carry chat in for them. Of frames that reach them with no key they see the size, the time and the codec. They keep what they had already.
- **A source changes its key only once it has heard,** and a guest hears from its host. A guest whose host has missed the order is given no new key until that host has it. Somebody whose certificate expires keeps the keys for about 5 s. One who is put out by a goodbye or a late page keeps them for up to a minute, and is given more by a node that still takes it to be in.
- **A gateway can pass frames on and silently keep back their key.** Its viewers fetch the key from others, and can lose the frames of a round trip or two to the source at each change.
- **An order works only where it has arrived.** The far side of a partition obeys it when that heals, or a guest brings it. A node with an old disk that can reach only the removed, or only others as ignorant, cannot know better.
  Two members who lie together, or a chair whose dismissal it has missed, can make it start serving a second early, until it hears from an honest one.
  Somebody who left beyond a cut before the door closed can come back until that heals.
  A stranger who comes beyond a cut after a closing stays in, and is shown to the chairs, if the member who served it dates its badge first by a slow clock that a chair and most of its links shared, never had a link to a chair with another, and has restarted since.
  A member who lies about a closing's age can send to the door those whom its roll lacks.
- **Whoever has the organiser's key owns the meeting, for good.** Handing it over is copying it. It cannot be revoked, and if every copy is lost the chairs cannot be changed.
- **A chair is trusted until dismissed.** It can remove everybody but the other chairs. What it ordered where the organiser had yet to hear of it is undone by its dismissal, removals excepted.
  Those stay on the word of any member whom the organiser's node knew to have been in before the dismissal, and are lost if only others hold them. So such a member can help a dismissed chair to add one, until the organiser dismisses that chair a second time.
  If a deputy is dismissed and appointed again while away, its orders of that time count, but for those that let somebody in or on the air.
- **Nodes wait while orders keep coming.** So a rogue chair can hold up newcomers until it is dismissed. Any member who only claims to have more can hold up those who reach no witness, until a chair removes it.
- **A certificate is a chair's word.** `admit --all` vouches for whatever names are waiting. It expires by each node's own wall clock, unless a chair and most other members agree on another date, or most regulars on a later one.
  So a node that hears no chair can honour an expired one, or refuse a good one (`known.slow-clock-and-liar`, `known.outvoted-date`).
- **Members date their own entries.** A changed node can jump the line of hands or of cameras (never ahead of a presenter), put its message higher or lower in the chat, and lie about its own visits or another's departure.
  A wrong date holds up nobody's chat or signals. A host can lie about when its own guests came and went, but not about who they were.
- **Receipts are members' word.** A message is safe against three losses, not against three liars. Each key that two members or a chair have let in has a quota of its own, so through an open door a flooder can still fill the disks.
  Close the door and use `remove --hide`, which also frees the quota that the flood had used.
- **The recording flag is a courtesy.** Any member can record without raising it.
- **The DNS is not trusted,** and need not be: a false answer leads to a machine that cannot shake hands. It can keep newcomers from finding the meeting, and the resolver sees who asks.

## Earlier calls

A chair, and anybody whom a chair has admitted, is given the chat, files, named ballots and captions of every call. Any other member, relay or guest is given those of the present call and of the calls that they were in. The node that serves an entry decides that, by one rule (`meeting/history/readers`). `EarlierCalls`, `ANewcomerWithTheLink`, `AGuestWhoMissedALongChat`, `Files.OfAnEarlierCall…`

| question | answer |
| --- | --- |
| Where does a call end? | At a half hour of the clock in which nobody was in, and 6 hours from the reader's own visit at most. A break of under 30 minutes never ends a call, and one of an hour always does. |
| What shows that somebody was in it? | Their visit in the attendance, but only from when a chain of badges first led to their key from a chair. So a newcomer gains nothing by dating visits back. |
| What about a message between two calls? | It is a call of its own, for those who were in then. Post an agenda within half an hour of the call, or stay in until it begins. |
| What does the reader see? | The commands exit 0, and say that they cover the reader's own calls. A closed vote shows the chair's counts. An open vote with ballots from another call makes `tidemesh vote` exit 1. |
| How does somebody get the rest? | `tidemesh chair admit WHO`. It lasts until they are removed, even if the admission runs out. |

**What is not protected:**
- Every member gets the attendance, the questions and the closed votes' counts of all calls. In place of each withheld entry it gets a **stub**, which shows its date, and for a message which run wrote it.
- A changed node can claim the calls that it has missed since it first came.
- A guest is given only what its host has. Admit the relays, so that they hold everything for their guests and for members who come late.
- Nobody signs a stub, and one counts only for an id that the keepers have saved. But a changed node can tell a member whom no chair has admitted that it may not read something that it may.
- What a node already has stays on its disk, and its user can read that.

## Guests

A [guest](../docs/guests.md) has a key of its own, which never leaves its browser. All that is said above of chairs holds for it: its host enforces their orders, and so does every node that its streams reach.

| | cannot | because |
| --- | --- | --- |
| a stranger | get an answer by UDP, or make a node keep state or run DTLS, but by copying a guest's checks (see below) | Every check needs a password from the meeting's secret, and a bare STUN request is answered only at an IP address that has sent one. By TCP it gets one of 256 places, for 3 s or until its first packet, and the network that holds the most gives way to a newcomer. `AnEndpoint.NeitherAnswersNorRemembersAStranger`, `GuestsByTcp`. |
| a stranger | take over or end a connection with copies or forgeries | A connection moves only for an authentic record, and once it is open no other can end it (a handshake can still be spoilt: `known.forged-handshake`): `AnEndpoint.MovesAConnectionOnlyForAnAuthenticPacket`, `.OutlastsForgedRecordsOfEveryKindAndLength`, `.OutlastsAForgedRecordThatIsHiddenInOneOfAnotherVersion`. |
| a stranger | freeze a node, or keep guests out, with copied checks | A copy opens one connection in 5 s, and some openings are kept for new checks from quiet networks. That connection learns nothing without the secret, is closed after 16 kB, and gives way to others: `AnEndpoint.EndsAConnectionThatSaysMuchBeforeItHasProvedItself`, `.ConnectionsThatHaveProvedNothingGiveWayHoweverFarTheyHaveCome`, `.OpensOnlySoManyConnectionsInASecondAndOneForCopiesOfACheck`, `.KeepsOpeningsForGuestsThoughAStrangerHasThousandsOfChecks`. |
| anybody with a link | keep guests out with checks from forged addresses | When openings run short, they go to those who return a cookie. `AnEndpoint.OpensEveryGuestsConnectionThroughAFloodOfForgedChecksAndHellos` |
| a member, or anybody with a link | aim a node's packets at others by posing as a guest | To open its NAT a node sends one zero byte: once a second to an address, 8 times to one network and 64 in all. It sends none to a port under 1024, and none from outside into its own LAN or machine. `AHolePuncher` |
| a guest | make its host work without limit | Each connection's work is counted, and beyond its share its packets are dropped: `AnEndpoint.StopsReadingAConnectionThatMakesItGoThroughAllThatItHolds`, `.CountsTheWorkOfManyChunksThoughFewFragmentsAreHeld`, `.ReadsOnlySoManyMessagesInASecond`, `.GivesAFullShareOfWorkOnlyToGuestsWithASeat`, `Guests.AFloodOfWatchesMakesItsHostWorkOutWhatToSendOnlyAFewTimes`. |
| a guest | use its host's node, name or link | It may set only its own tracks and watch. It is never sent the host's invitation. `GuestSession.AGuestCannotUseItsHostsNodeNameOrLink` |
| a guest | have a forged, late or repeated frame passed on, or take its host's uplink | Each frame is checked at the host before its last symbol goes on (`AGuestsLargeFrame`), its camera is held to 3 Mbit/s (`Guests.AreHeldToThreeMegabitsHoweverOftenTheyTurnTheirCamerasOffAndOn`), and all guests together get 78% of the uplink. `Guests.GetNothingForgedLateOrRepeatedPlayed`, `SimulatedGuests.BreakNoCapWhenTheCamerasLeaveTooLittleRoomForThoseWhoAreIn` |
| a host | get a frame played at its guest that the source did not sign, or sign in a guest's name | The page checks every signature, and signs only what it has written itself. Its host chooses only the run, and its messages' dates. `page.guest_units` |
| a host | keep a guest from other hosts | The browser numbers its own passes, so it can always sign a later one. `AGuestWithALaterPass` |
| a guest | get anything by having the run tag of one who is admitted | Its host goes by its key, and draws runs in secret (`AnyClaims.SomebodyWhoIsLockedOutGetsNothingUnderTheRunOfOneWhoIsIn`, `ClaimedRuns.AGuestsRunDoesNotFollowFromItsHosts`). |
| a guest | learn where the members are while it is shut out | It is told of no other node. If it may wait for a chair, a node with no room names the same few as any other would (`Guests.AreToldWhereTheMembersAreOnlyIfTheyMayComeIn`). |
| a member | put a guest out by claiming its run tag | A host owns the runs that begin like its own earned one, and its word beats any claim, whichever is heard first (`ClaimedRuns.AGuestIsListedThoughAClaimToItsRunCameFirst`, `.AGuestIsListedThoughEverybodyHadHeardOfAnotherGuestWithItsRun`, `.AMadeUpGuestPutsOutNoRealOne`). To make an equal claim takes 2^35 hashes. If such a claim may have outrun the news of the guest, or a node joins later, the guest moves to a new run, at most every 10 s (`EqualClaims.AGuestIsListedThoughAnEqualClaimToItsRunCameFirst`, `EqualClaims.AGuestMovesToAnotherRunForANodeThatCameTooLateToKnowWhoseItWas`). |
| a member | come in on a guest's pass, or from the middle of its connection | The guest also signs its own DTLS certificate. `Guests.CannotComeInOnAnothersPass` |
| a removed member | pose as a host to a guest who has a line to an honest node, or can reach an honest door of its link | A node signs each connection with its key, and the guest asks the others whether that key is admitted: before it takes a host, and for as long as it stays. `page.guest_faults`, `page.guest_units` |
| a node | keep a guest from an honest host by speaking against that | A charge counts only if the signed orders bear it out, together with those that the host shows. `page.guest_slander`, `page.guest_faults` |
| a host | give an order in the name of a guest who chairs | It only drafts them. The page signs none unless its user has just asked for one of that kind, about that key. `page.drafts`, `AGuestWhoChairs` |
| a guest | learn the address of one who has not agreed to [pods](../docs/pods.md), or alter what it relays | A page makes no link without its user's consent, whatever its host says, and none to a private address. Each copy has the host's tag. `page.guest_pods`, `page.pod_signal`, `APod` |
| another web site | put a guest on the air | Devices stay on only through a reload, with the same link, within a minute. `page.guest_faults` |

**What is not protected:**
- **A guest believes its host about all but frames:** who is there and by what name, the chat, the orders, and the clocks. A dishonest host can withhold anything, show false chat, put a wrong name to a key,
  and, like any upstream, make frames play late. With a pass that it has kept back it can put a former guest out once, until that reloads. A guest whose clock is fast it can keep out for as long as that is fast by.
- **A guest on a [field line](../docs/field-line.md) believes its host about speech and screens too,** since a mix bears no signature. It asks other nodes about its host only every 10 s. Its own speech is still signed.
- **A guest who chairs relies on its host.** That can withhold an order, choose its date, make an admission last up to a year longer, and put whom it likes on the roll of a lock or a new link. A removal that it has drafted also goes by the page's other lines.
  Only a chair with a node [hears members out](../docs/orders.md) after a closing, so until one comes, a member who is in can let others in by badges that are dated back. The chairs see by whose word.
- **Every node shows the same certificate, which follows from the secret.** So a removed member can still see and hear a guest who reaches no honest node that knows of the removal, as when it sits on the guest's path.
  So can one whose door the page has kept from an earlier visit by the same link, while none of the link's own doors answers.
  One that hosted a guest and had also put a node of its own in the standby's place keeps that guest until the next visit to an honest door of the link, one door every 20 s, or up to 2 minutes in the largest meetings.
- **Whoever serves the page can change it,** and so take the invitation and the guest's key. So can any other page on the same site, or for a file, in some browsers any other file that is opened from the disk.
  The link stays in the browser's history.
- **An admitted guest can learn the addresses of members behind home routers,** as every member can.
- **Guests in a pod learn each other's IP addresses,** though not whose each is, and can keep them after a removal. A relay sees the sizes and times of frames that it cannot decrypt. A host or a guest can aim a few of another's checks at any public address.
- **Guests cannot be knocked at,** so a member can make up 128, and anybody with the invitation can fill a host's places. Use the waiting room, and `--guests`.
- A stranger who opens TCP connections faster than a browser can speak, from the guest's own network or from hundreds of others, keeps that guest from coming by TCP.
- STUN, SCTP, DTLS's records after OpenSSL's handshake, and the SipHash of [pods](../docs/pods.md) are ours. The first three have fuzz targets. The records are tested against OpenSSL's, and SipHash against libsodium's. The page's BLAKE2b and public keys are by the noble libraries.

## Working groups and private words

A working group's frames and chat, and a private word, are under keys that only their audience is given. [Who can see what](../docs/rooms.md) has the terms, and what a guest's host holds. `Audiences`, `page.rooms`

## Files

- Only admitted members and guests are sent a [file](../docs/files.md). Those of [earlier calls](#earlier-calls) go only to those who are given their messages. Members' nodes keep copies unencrypted, and a removal takes none back.
- Its author signs its hash. A node checks each piece against that, and a guest's page the whole, so neither a member nor a host can change one.
- The page saves a file as `application/octet-stream`, and shows its name as text. No name is used in the state folder.
- A changed node can say that it has saved a file and has not. Three of them can make a sender see *Sent*.
- Two keys can use up a node's 4 GB for that meeting. Nothing is lost, but it takes no more files until its user makes room.

## Web doors

A member that runs with `--https` faces the internet. Its server has no route to the local page or the API.

| | cannot | because |
| --- | --- | --- |
| a stranger | learn anything of the meeting, the local page or the API | There is one file, the same for every meeting. The invitation stays in the address's fragment, which a browser sends to nobody. A WebSocket gets a nonce, and is closed unless its first packet shows the secret. `page.https` |
| a stranger | take the door's processor, memory or upload | All strangers together get 384 places, 500 connections and 100 handshakes a second, and 28% of the upload, after all that the meeting sends. Each is read at 16 kB a second and for 48 kB in all, is sent at most 1 kB beyond its handshake and its answer, and has 10 s to ask and 2 minutes to fetch. The most crowded network is served last, and gives up its places first. The same 48 kB bound a request to the local page that lacks its token, and the answer of a door or proxy that a node dials. `page.https`, `Entrances` |
| a door | use a guest's or a node's words at another door | Both sign a name for the connection that follows from the door's DNS name. `AnOpening` |
| anybody with a link | reach anything but members through a tunnel | An address that has not answered gets only the meeting's greetings, at 100 kbit/s for each tunnel. None goes to a port under 1024 but 443, or into the door's own network unless the door has no public address. `ATunnelsPort` |
| a member | make others' links lead to a page of its own | A web door gets into a link only by the host's `--door`, or if the link comes from that door. A node leaves a door out of its links once the member that it knows to keep it is removed. A guest's page does not, so make the new link at a node, and restart `host` without that `--door`. |

**What is not protected:**
- A guest by WebSocket relies on the certificate authorities, as does every guest for the page itself. A proxy that inspects TLS can read all that such a guest gets. A node's datagrams stay sealed.
- A flood of over 500 connections a second, or slow downloads from hundreds of networks, keep newcomers from that door. Those who are in are not affected.
- The door of a tunnel sees whom that node sends to, and can drop or delay its datagrams, like its router.

## Telephones

[A caller](../docs/telephone.md) has no key. The bridge's node signs for them, so its owner could speak in their name. **The provider and the telephone network can hear all that an admitted caller does, and the PIN.**

| | cannot | because |
| --- | --- | --- |
| a caller | guess the PIN | It is one of a thousand million. After 20 wrong ones, all calls together get one verdict a second, so an even chance takes 15 years. A right one waits its turn too. `Calls.OnManyLines…` |
| a caller | hear or be heard before being admitted | The bridge sends the meeting's sound only to those whom the node calls admitted, and every node drops the others' speech. `page.telephone` |
| a caller | pass for an earlier one by forging a number | Each call gets a new key. The digits in a name prove nothing. |
| a member | learn a caller's number | At most three digits leave the bridge, in its log too. |
| a stranger | call the bridge directly | It takes calls only from the provider's address, or to a secret name that it has registered. |
| a stranger | use up the bridge's connections or upload | All strangers together get 32 connections of 5 s, and answers of about 10 kB a second. `SipEntrance` |
| a stranger on the way | listen, or pose as the provider | TLS with a checked certificate, and SRTP. With `--transport udp` or `tcp` there is neither. |

A stranger who knows the number can keep all 96 lines busy. SIP is read by a process of its own, but that runs as the node's user: use a machine that does not chair.

## On your own machine

- The state folder holds the identity, the invitations, the organiser's key, and the chat and attendance, none of them encrypted. Only its user can read it, or reach the local API's socket in it (`StateFolder.IsPrivateToItsUser`). Logs hold no secrets ([the audit](../check/audit.md)'s `secrets`).
- An invitation given as an argument shows in the process list. [Usage](../docs/usage.md) has three other ways to pass it.
- The page is served on loopback only, behind a token: see [who can open it](../docs/page.md). So is the start page, with a new token each time. `PageAccess`
  Whoever takes its port while the node is stopped can learn the address, and leave scripts in the page's origin. Neither opens the node: `page.squatter`, `page.squatter_reload`, `page.squatter_scripts`, `Entrances`. Two ways remain, on Windows and in Firefox: see [the known issues](../docs/known-issues.md). Such a script also has the camera permission and the stored drafts of that origin, until the page next opens and its tab is closed.
- Only a person turns a device on. A tab that is left open sends nothing to another meeting, or after a break of a minute, and every tab says what the others send. `page.on_air`
- On Windows the local API is a loopback port, [behind a password](../docs/api.md) in the state folder (`Platform.AListenerTakesNobodyWhoLacksItsPassword`). The program is not signed.
- Two nodes started from copies of one state folder are one member, and keep displacing each other.

## Choices that a reviewer should know of

- One key both signs (Ed25519) and, mapped to X25519, shakes hands. That saves 32 bytes in every announcement, and is analysed in [ePrint 2021/509](https://eprint.iacr.org/2021/509).
- A link's keys are [renewed](../docs/protocol.md) every 2^20 datagrams, which is 1/300 of TLS 1.3's limit for one AES-GCM key. Each is a hash of the last, so a thief of one can work out the later ones until the link shakes hands again. `ALinksKey`
- Nonces are never stored. Link keys are new for every session and frame keys for every run, so an old disk cannot repeat one. A virtual machine that is
  restored twice from one snapshot of its memory can, and so can a restart that draws an earlier run's 31-bit tag.
- Frames are checked by our own Ed25519 code (`wire/verifier`), since libsodium's takes four times as long. It handles no secret: libsodium signs. Tests hold it to libsodium's
  verdicts, and its arithmetic to big integers. [The journal](signed-frames.md) has the reasons.
- The Noise code is ours, on libsodium's primitives. A test holds it to the bytes of an independent implementation.
