# The keepers on real processes

Only their author had checked [the keepers](../docs/keepers.md), and only in virtual time. This is a check from outside, by the documents, of 08790707.
[The list](../check/LIST.md#the-keepers) has what they promise, as P154 and P169 to P179. All ran on four cores of a machine whose load was 45 to 90 on 32.

## What broke

| finding | shortest steps | case |
| --- | --- | --- |
| **A ballot is confirmed and not counted, with no fault.** | Seven members vote in the 2 s after `close-vote`. 5 of 49 were told "Your vote is saved" with exit 0, and are `late`. By the API 6 of 50 got `done` with no `pending`. | `vote-during-close`, `vote-during-close-by-api` |
| **After an upgrade, a vote that stood 1 to 4 closes 1 to 0,** with exit 0 and no mark. | On 374181e1 the chair and one other leave, and four vote. Those two upgrade first, and the chair closes. 374181e1 itself refuses that close. | `upgrade-closes-short` |
| `attendance` gives 105 of 1,200 visits with exit 0 and no warning. | Their host's `leave` is cut short. The rest are pending, so keepers.md allows it. usage.md and history.md promise exit 1. | probe `broken-handover` |
| A quarter of ballots take over a second among 40. | See below. | probe `keepers-time-40` prints it, and judges only medians |
| `record` exits 3 on an ordinary day. | A member with no microphone closes the lid. usage.md says so. | |
| The page shows a pending ballot as "Sending…". | Cut a guest's host off. | |

The first seems to be a ballot that is saved in a block after the stop. The simulator's oracle misses it, since it takes a ballot for confirmed by its `state`, and the command does not.
**An oracle must take its confirmations from what the user is told.**

## The oracle

`check/probes.py --seed N keepers-oracle` takes three minutes. Five or eight nodes watch three cameras and two voices at 2% loss. Each chats, votes and reads all the time, half by commands and half by the API, and two chairs race to ask and close.
The seed orders twelve faults, three in four of them at keepers: power cuts of up to five nodes, pauses, cuts with another fault inside, a cut one way, old, copied, emptied and new folders, and a night with people leaving and coming one by one. Even seeds have clocks up to ten minutes off.

| seed | nodes | writes confirmed | whole answers | breaches |
| --- | --- | --- | --- | --- |
| 101 | 5 | 335 of 457 | 473 of 628 | 208 |
| 103 | 8 | 745 of 860 | 840 of 1,146 | 16 |
| 104 | 5 | 310 of 408 | 406 of 601 | 200 |
| 105 | 8 | 742 of 884 | 860 of 1,139 | 210 |
| 106 | 8 | 590 of 730 | 635 of 922 | 12 |
| 107 | 5 | 371 of 487 | 502 of 633 | 14 |
| 108 | 5 | 301 of 381 | 411 of 562 | 54 |
| 109 | 8 | 605 of 752 | 802 of 1,066 | 257 |
| 110 | 8 | 595 of 734 | 710 of 954 | 147 |

**Every seed broke, and every breach is of ballots.** One lost ballot is a breach in each later answer. No whole chat or attendance lacked anything, and no two results of a vote differed.
Seeds 104 to 110 were judged again without the ballots that were confirmed after a close had first been given, and then had none. That leaves out about half of the ballots, so **it must run again once the race is mended.**

The judge can fail. With one row taken from each whole answer of seed 105 it finds 234 breaches in the chat, 247 in the attendance and 290 in the votes. With every answer taken for whole it finds 20,889.

It is weaker than the promise in four ways. No interface confirms a visit, so it asks only for a row for each run that had a confirmed write. The command names a call's end to the minute, and wrong clocks take ten more off.
It does not ask that this moment be the latest. And it has no guests, captions or snapshots of disks.

These held too: copies of a running, stopped and crashed keeper beyond a cut; a leader whose disk is full; `carry-on`; the storms of votes (224 confirmed), captions and files; and the judges of the record in `--audit --chaired` (1,015 messages) and `--seed 41 --power-cuts` (530).
The machine was too slow for those two runs' timing to count, and seed 41 played only 81% of its frames. The first audit and `known-small-side` (100 nodes) were not run.

## An ordinary week

In the three days on which people close their lids, none of the chair's 48 reads failed, where 39 had, and none of the six downloads was named incomplete. That is one run, with a test picture for a camera.
The recorder was there only on the third day. One member who closed the lid 25 s before the chair's last read has the end `unknown` for good.

## How long it takes

Commands from start to exit, 25 of each, in a call with three cameras, 25 ms apart and with 1% loss. Each cell has the median and the longest, in seconds.

| among | a message | a ballot | `chat` | `attendance` | `vote` |
| --- | --- | --- | --- | --- | --- |
| 5 | 0.22, 0.37 | 0.21, 0.42 | 0.15, 0.22 | 0.16, 0.23 | 0.16, 0.79 |
| 40 | 0.29, 0.73 | **0.72, 2.01** | 0.22, 0.29 | 0.22, 0.83 | 0.20, 0.88 |
| 40, again | 0.27, 0.40 | **0.70, 1.98** | 0.22, 0.83 | 0.19, 0.89 | 0.21, 0.84 |

Among 40, 8 and then 6 of 25 ballots took over a second. So did 3 of 26 in the ordinary days, with no loss: 1.39, 2.03 and 2.06 s. That looks like a timer, and was not traced. More than 40 were not tried.

## Folders of earlier releases

Each program was built from git, and five of its nodes held a call with a crash and an organiser who left early. Those that have votes also had a late ballot, an open vote and a caption.
After the upgrade all five gave every row with exit 0: 13 from b8965d0 and 5079439, and 16 from 561f9996 and 374181e1. The closed vote kept its result, and the open one closed with all its ballots. All four were played again once the keepers were finished, with the same result.

The fixtures in `tests/daemon/old_folders` fit their labels, which is no proof of who wrote them. Each was committed once, after its version. Each version opens its own and prints the stored attendance, and the later two the stored chat and votes. `561f9996-again` was not tried. That of 374181e1 was written later, by `write_call` with that program.
5079439 crashes when it is built with `-O0`, which cost ten minutes: build old programs with their own flags.

## The lobby and earlier calls

In Chromium, somebody who sits in the lobby through a lock, a waiting room or a new link stays out, and reads nothing. A newcomer and a guest on the second day find nothing of the first day's chat, file or captions, in commands, on the page or on the disk, until they are admitted.
`lobby-passes-lock` and `newcomer-reads-earlier-call` both fail at 374181e1. Earlier calls' named ballots, the page's token and the renewal of keys were not tried.

## Checks that went by the old promise

| check | now |
| --- | --- |
| `vote-storm` | Stricter: a confirmed ballot counts even if its folder is lost at once. A pending one may count. |
| `vote-cut`, `vote-closed-twice`, `vote-power`, `vote-old-alone`, `vote-changes-silently` | Ballots beyond the cut are pending, and a close there needs `--now`. The first three fail if one is confirmed. |
| `healed-attendance`, `healed-transcript`, the probe `vote-part-as-whole` | The readers are cut off, and not the writers, so that all is saved and no answer has an excuse. The case of that name played the same, and is deleted. |
| `small-side`, `known-small-side` | **Eased with the promise:** a whole chat has what its writer was told is saved. In the first, all must still come. |
| `silent-host`, `known-silent-host` | **Eased with the promise:** the host is not named. Its visits must come when it is back. |
| `both-missed-a-day`, `both-missed-a-vote`, `lone-witness` | The two who meet are chairs and leave last, so that they are a majority. |
| `caption-days` | The newcomer must not get the first day until it is admitted. |
| `reload-forgets-ballot`, `reload-hides-gap`, `all-saved-falsely` | Their setups take a pending write. Their verdicts are the same. |

## The rewritten tests, read by a second reader

These in [the table](eased-tests.md#with-the-keepers) are weaker than the new promise allows:

- `DrawnAnswers` no longer judges any visit. It knows that an entry is saved only while its writer runs, and no longer plays a snapshot. Neither it nor `oracle.h` would mind an `as_of` of 0.
- `Series::expect(n, whole)` takes an answer with `as_of` though a majority is there, and returns only the transcript's verdict. So do the ends of `DrawnAnswers`, `AVoteAmidFaults` and `AnOldCall`.
- `IsPartialFromADamagedFolder…` asks of its newcomer only that the chat is not whole, and refills from two members, where one sound member must do.
- `upgraded_test` compares only the number of rows, loops over a range that may be empty, and does not assert that writes are pending before the first block.
- `AVoteAmidFaults` waits 60 s for 10, with no reason given.
- The daemon's tests do not check the moment that is named, and `saving_test` and `store_test` do not ask who must come.
- With `crowded_canvass_test` gone, no test that runs has a crowd ask at once.

The table leaves out the changes to `own_crash_test`, `visits_test`, `assembly.h` and two closes in `votes_test`. They follow the new promise. The closes with `--now`, `Leaving`, the two limits in bytes and the further seeds are sound.

## Again, with the keepers' offers

By somebody who wrote none of them, at b0bc1c82 and, for the seeds from 7331, on the code that followed it. The load was 20 to 140 on 32 cores. **No answer was wrong.**

| seed | nodes | writes confirmed | ballots among them | whole answers |
| --- | --- | --- | --- | --- |
| 7301 | 8 | 711 of 917 | 328 | 888 of 1,144 |
| 7302 | 5 | 300 of 406 | 134 | 468 of 588 |
| 7303 | 8 | 709 of 852 | 329 | 803 of 1,072 |
| 7304 | 8 | 569 of 834 | 262 | 715 of 1,061 |
| 7331 | 8 | 896 of 1,210 | 444 | 891 of 1,217 |
| 7342 | 5 | 438 of 539 | 209 | 424 of 583 |
| 7343 | 5 | 399 of 545 | 196 | 443 of 619 |
| 7344 | 8 | 855 of 1,053 | 435 | 742 of 1,012 |

From 7331 on the oracle also has a captioner, transcripts, and a caller at each node who dials, votes and hangs up. It still has no browsers and no snapshots of disks.
Seed 7342 first showed 26 breaches, all of the transcript. They were the oracle's: `caption` exits 0 for a line that is pending and says "Pending", and we had looked for "pending". `chat` and `vote` do not exit 0 there, and neither should `caption`.

- `broken-handover`, which had broken, and `carry-on` held on seed 7311.
- **The ordinary days:** none of the chair's 48 reads failed, nor any of the three recordings, and none of the six downloads was named incomplete. The longest command took 0.86 s. A second run, once the keepers were finished, gave the same.
- **A majority** lacks on 0.9 and 1.0% of 20,000 drawn days. That is the author's test, read and run again: it plays the choice of keepers, and no nodes.
- **Among 5** real nodes a message or a ballot took 0.23 s and an answer 0.17 s, and none of 125 over 0.32 s. [Among 600](large-votes.md) the goal was missed.

**One false alarm, now mended.** In a meeting of four, one crashes. The chair gives an order, which the other two confirm, and they leave. The chair's `leave` then exited 1, and said that nobody had confirmed it.
Only those who were present counted, and whoever had crashed might have been beyond a cut. It now goes by the rule that the chat has: whether a majority of the keepers may be going on.

### Recordings, with counted speech

`recorded-speech` and `recorded-speech-cut` play twelve stories, in which somebody unmutes for 2 s and a witness counts what it hears. All held, once each.
The four ordinary ones exit 0 with all the speech: no fault, a crash afterwards, a listener's closed lid, and a leaver. The eight others exit 1 or 3, and name the time: cuts with restarts, a leaver, a caller and a newcomer, and a recorder that is deaf or paused.
With a closed lid the command still says, as it goes, that it has lost touch with some members. Not tried: pages, feeds, and a recording that ends during the cut.
