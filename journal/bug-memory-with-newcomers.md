# Memory grows in a meeting that newcomers keep passing through

**How it showed.** In `scenarios/hour.toml` 20 people see 360 more come and go. The heap of all nodes and the network together grew from 18 to 55 MB in the hour. [At aa7bb87](chaos.md#an-hour) it stayed near 10 MB.
`Memory.StaysFlatThroughMinutesOfChurn` plays the first six minutes. It passed or failed by luck: at 9563f32 it passed, and failed in both of two shakes. At bef54b1 it failed, and passed in both.

**Cause.** There is no leak. Heap profiles after six minutes and after some three quarters of an hour differ in two things, and in nothing else by more than 0.1 MB:

- The meeting's log, which is three quarters of the growth. After an hour the fullest held 2,118 entries: 497 visits, 435 departures, 1,118 sightings, 66 signals and 2 orders. With its indexes an entry takes about 780 bytes, so a visit costs 3.3 kB, and the hour 1.7 MB a node.
  Visits and departures are the attendance. Sightings are what a lock's roll goes by. Every node must keep both.
- The simulated machines' disks, which hold that log again. They are no node's memory.

**What bounds it.** `Log` keeps the latest 8,192 visits and departures, 4,096 sightings, 2,048 acquaintances and 16,384 signals, and spares at most as many older ones of each. One author has at most 1,024 of a kind.
At 780 bytes each that is 48 MB, beside the chat and the orders. Churn like this hour's fills the visits in about nine hours.

**Fix.** None in the node. The test was wrong: it took the record and the disks for growth. It now takes the disks off, and the entries at what a fresh log takes for them. The rest must stay within the same 10%, which is now of a smaller heap.
The record is held to 870 bytes for each entry, and for each visit to 3 kB after six minutes and 3.7 kB after an hour. The rest peaks at 13.6, 13.1, 13.9, 13.0, 13.5 and 13.0 MB in each ten minutes.

**Test.** `Memory.StaysFlatThroughMinutesOfChurn`, and `.StaysFlatThroughAnHourOfChurn`, which takes ten minutes and is run by hand.

**Reviewed.** At first only a visit had a bound, of 4 kB. A leak of 250 bytes in each `Log::insert` was then put down to the entries, and passed. Now one of 100 bytes fails.

**Found by** a fixer, who played the whole hour after the short test had failed.
