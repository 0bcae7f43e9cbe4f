# The judge

Every decision in this journal rests on the judge's figures, so it has to be right, hard to flatter, and quick enough to run after every
change. [docs/promises.md](../docs/promises.md) says what it checks.

## Judge afterwards, from a plain record

A judge that scored frames as they were played would need almost no memory. But whether a frame is scored depends on what happens *next*: a
crash within one deadline unscores it. And real processes on several hosts cannot share a live judge. So the lab only writes down what
happened, in one log for each peer, and the judge is a pure function of that record. That also lets a test spoil a record by hand, and lets
someone else's judge read [the same files](../lab/record/README.md).

The price is 24 bytes for each played frame: about 1 GB for the daily call's 40 million. Sixteen bytes would do with 32-bit times and hashes, but
would end a run at 71 minutes, and the memory was not needed.

A frame's hash takes in its source's identity and its description as well as its bytes. Otherwise a frame played intact under the wrong name,
or with its key flag lost, would pass.

## Floors for 3,000 peers

A floor needs the shortest path from each of 40 sources, again after every fault. Among 3,000 peers that is 360 million steps each time, and
`churn.toml` changes the network 46 times. But peers with the same region, NAT and side of every cut have the same neighbours, so only the one
with the quickest last mile can ever be the best relay. The search runs over those few dozen *sites*. The answer is exact: a test compares it
with Floyd and Warshall's over all peers, on 500 random networks with cuts.

## Speed

A record of the daily call's size, with 39.6 million played frames, is judged in 2.85 s on one thread and 0.41 s on eight. Receivers are
scored apart and only whole numbers are summed across them, so the verdict is the same on any number of threads.

## The stricter reading, every time

Where the agreed words allow two readings, passing only under the kinder one would prove little. The readings are listed at the end of
docs/promises.md. Two cost something:

- **The cap's window slides by 5 ms**, although the record's agreed grain is 100 ms. A node that sends its whole allowance at the end of one
  second and again at the start of the next keeps to a cap measured by clock seconds, and doubles it on the wire.
- **Promise 3 covers speech.** A receiver hears 400 speech frames in a 2 s window, so nine misses fail it, whatever its video did.

## Showing that it can fail

`tests/judge` builds the record of a flawless call with no node in it, and spoils it in one way for each test: a flipped bit, a swap, a repeat,
a frame 1 ms late, a silent miss, one starved pair, slow recovery, one byte over the cap, a drifting rate. Each test demands that breach and no
other. Where there is a threshold it checks both sides: 19 misses in 997 pass and 20 fail, and a frame exactly at its deadline passes.

Its first real subject was a throwaway full-mesh node with no sealing, pacing or repair, in a 52-peer storm. It found 1,368 wrong frames (the
network corrupts 0.1% of datagrams), frames played 4.9 s late by peers waking from a pause, starved pairs behind symmetric NATs, and uplinks at
four times their cap.
