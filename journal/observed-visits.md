# Visits that somebody heard, and guests whom only their host knows

## The problem

A visit was its owner's word, by its owner's clock, for as long as the program ran or the page was loaded. Witnesses added departures, and the owner denied them by a later stamp.

- A clock that was three hours slow listed its owner before the meeting began.
- Somebody who crashed during a cut was shown as leaving when the cut began, with nothing to say that this was a guess.
- Somebody who waited 45 s in the lobby, joined for 10 s and left had a row that began 45 s early and never ended. One who never joined had a row too, and could be admitted under a name that they were still typing.
- A guest wrote a visit, and its host a hosting entry, a sighting and a departure, each pushed to every partner. That was about 5 kB for each member, and the whole list was rebuilt for each letter: 66% of the processor with 4,500 guests arriving.

## The attendance

Entries now only add intervals, and the rows are a function of the set: all 720 orders of six entries give the same. Three rules were kept from the old code because its tests showed that a plain union is wrong without them.

- A laptop that is cut off alone for an hour, and then says goodbye, did not attend for that hour. But the last person in a call whose company crashed did. Its own word cannot tell them apart, so it writes *alone since*, and the reader believes a watcher only then.
- A member who was removed beyond a cut goes on noting that it is in. A watcher's word that it was shut out caps that.
- An old announcement can list a run that ended long ago. The watcher's checks for such ghosts are unchanged.

A message could also count as a sign of life. It was not taken: somebody who writes while cut off alone would prolong their visit by it.

With two members the middle date is a tie, and each took its own. For the history a chair's settles it. At first that was whichever chair had been heard longest ago. With two chairs 90 days apart the date then swung, and members corrected their arrival twice a second for ever; a drawn meeting found that. It is now always the same chair's, and corrections come ever more seldom.

That tie made a slow chair's only companion three hours early. Either rule is wrong half the time, so the visit now says that its date was disputed, and `attendance` warns.
A node that came back from a power cut with a backup published the note in it, and so left too early. No node can know that its folder is a copy. But each note now names some company, who correct it.

## Guests

| option | bytes for each guest, to each member | |
| --- | --- | --- |
| A count that each host pushes, and names on demand | about 700 for the count alone | Estimated. A push crosses each line about six times, and with four guests to a host nearly every arrival changes a count. Every page would also need a link to every host. |
| A host's page of names, replaced at each change | about 600, and the visits on top | Estimated. |
| **One batch that is the visit, the name and the count, announced by its id** | 755, of which a third is badges | Measured: 1,000 guests at 50 a second on 20 hosts, in virtual time. All had all 2.5 s after the last came. |

So batching was the smaller part. At 50 arrivals a second a host seldom has two to put in one batch. What paid was to send ids instead of entries, and to write one entry instead of four.
With 4,900 guests on 100 hosts it first missed both aims, which were 1,000 bytes and 5 s until every node has every name. Before, the median member had 2,025 of 5,000 after 18 s, though that was in the simulator, with 500 members and media. One run of each, in virtual time:

| a batch of seats fills for | guests are badged | bytes | all listed after |
| --- | --- | --- | --- |
| 2.5 s | within 2 s | 1,175 | 6.2 s |
| 1 s | within 2 s | 1,171 | 3.8 s |
| 2.5 s | within 25 s | 798 | 5.6 s |
| **1 s** | **within 25 s** | **796** | **3.1 s** |

The first row had been 1,025 bytes and 6.6 s on earlier code; the rise was not traced. The guess that badges were a third was wrong at this size. They were 620 bytes: each guest made a new version of its host's entry, too many to push, so comparisons had to find them.
A lock in a rush would now call for a late badge from every host at once, so a fresh seat at a rooted host stands in on the roll. With many more hosts the batches are smaller, and the gain will be too.

The guest's signature stays in the batch, at 64 of its 130 bytes. Without it any host could list an absent key, with the name that a chair has vouched for.

The page used to signal *present* at Join, which would have made every guest known to all. A guest is now present by definition.

The list of these guests was rebuilt whole, at most once in 50 µs for each name. It now follows each batch, at the cost of that one host's seats. Behind a closing every badge, and after a new link every signal, had all members judged again. Only a late badge does so now, or a ticket or goodbye that changes its author's standing.

## Join and Leave

A node says in its announcement whether anybody has joined at it, because one that waits at the door can publish nothing else. A client that sends, watches or chats joins by doing so: programs that know nothing of `join` go on working, and nobody watches unlisted.

A stay first lasted as long as the program, so somebody who had pressed *Leave*, or had only sat in the lobby, passed a later lock. It now runs from *Join* to *Leave* too. Such a node still gets a badge, for no stay, since the guests that it hosts must be rooted.

Somebody who restarted as the door was locked was turned away, unseen. To let them in would let in whoever stops with Ctrl-C, whom 0.2.0 put out. So a goodbye says whether anybody pressed *Leave*. If nobody did, and the lock follows within five minutes, they wait at the door and the chairs are told why.

A relay needed no new word in its announcement to be seen at the door: it passes for a person until it is admitted.

## Left

- A guest's ticket is still an entry of its own, which all members get.

## What a row of the attendance says
The column `end` says `left` if that time is exact: after a goodbye, or for a guest who closed the page or was removed. It says `last heard` if a member saw that node fall silent: after a crash that is up to half a minute late, and beyond a cut it may be much earlier. It says `roughly` if only a member with no link to it missed it, which can be later still. It says `or later` if nobody saw it go. The time is then the last that a disk shows, which is up to 15 s early, or by any amount if that folder is an old copy. Somebody who sleeps, or is shut out, for over 5 minutes gets a new row on coming back. So does somebody who was removed for over 5 s. `admitted` is `no` if an order kept that person out, and a member who had missed it served them. If a chair then lets them in, that row ends with `admitted`, and another has the rest. If some guests' visits are known never to have left their host, it prints what there is, names that host and exits 1, until the host has been back or a chair has removed it.

You are at the door and in the attendance only from then, until *Leave* or the closing of your last tab. That begins when the program starts only with `--name` or `--no-page`, or when plain `tidemesh join` goes back under a name that `--name` gave, and you have not come through the lobby since. If you then open the page before you have written, voted, sent, watched or given an order by a command, or kept one running for 30 s, a visit that began in the last six hours is withdrawn, and you attend from *Join*.
