# Only 128 microphones were heard, and nobody was told

**How it showed.** With 135 on, each member fetched 128 of the other 134. The rest were not in `status`. Cameras stopped at 256 in the same way.

**Cause.** A limit, which keeps made-up microphones from making a node work without end, was set too low and dropped the rest in silence.

**Fix.** A node fetches 256 microphones and 256 cameras. `status` lists what is beyond that as `shed`. The meeting of 135 now plays all speech on time.

**Tests.** `ManyStreams.UpTo256OfEachKindAreFetchedAndTheRestAreListedAsShed`. The test of who keeps a place still runs with a limit of 128, which it now names.

**Cost.** Each member of that meeting takes in 11.8 Mbit/s.

**Still open.** Beyond 256 microphones some are not heard, and their speakers are not told: `known.every-microphone`. A guest is sent 256 streams in all. A higher limit only moves this.
To end it, a speaker's node would have to announce whether it is speaking, and not only that its microphone is on.

**Attacked.** By reading. The crowd test has the same crowd and limit as before, and the new test holds the node to 256. Nothing was done for the microphones beyond that.
A guest was not told of the streams beyond its 256. Now they are listed as shed, speech too: `Guests.AreToldOfTheStreamsThatAreBeyondTheirLimit`.
