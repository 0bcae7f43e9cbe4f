# Only 128 microphones were heard, and nobody was told

**How it showed.** With 135 on, each member fetched 128 of the other 134. The rest were not in `status`. Cameras stopped at 256 in the same way.

**Cause.** A limit, which keeps made-up microphones from making a node work without end, was set too low and dropped the rest in silence.

**Fix.** A node fetches 256 microphones and 256 cameras. `status` lists what is beyond that as `shed`. The meeting of 135 now plays all speech on time.

The test of who keeps a place still runs with a limit of 128, which it now names.

**Cost.** Each member of that meeting takes in 11.8 Mbit/s.

**Beyond 256** some were still not heard, and their speakers were not told. Now a node fetches up to 640, so everybody in the largest call can be heard. But each costs a subscription even while it sends nothing.
So among more than 256, a node announces its microphone as silent after 20 s without a frame, and takes that back with its next frame. The silent are fetched only while there are under 256 in all, and a guest is sent them last, after its cameras. At first they went before the cameras, and left none: `Guests.LoseNoCameraOrSpeakerToSilentMicrophones`.

**Tests.** `ManyStreams.*`. The one that held a node to 256 microphones now holds it to 640.

**Cost.** A bit in the announcement. Whoever speaks after a silence in such a meeting loses the first moments, until the news has spread and others have subscribed.
Made-up microphones can make a node subscribe to 640 streams, not 256. A guest's microphone is never announced as silent.
No call with 600 microphones was played.

**Guests** were still sent 256 streams at most, speech first. So where 256 microphones sent, they saw no camera and did not hear the rest. Now they have a node's two limits, 640 microphones and 256 cameras.
Cameras still give way to speech where the host's uplink or the guest's line has no room for both. No browser was tried with so many.
The test is `Guests.AreSentAllOfThreeHundredMicrophonesAndACamera`. It now lets the host measure the streams for 2 s, since by their usual rate they would not fit its uplink. `Guests.AreToldOfTheStreamsThatAreBeyondTheirLimit` holds to the new limit.

**Found by** the review of b8965d0, in its part on the core.
