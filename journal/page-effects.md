# Noise suppression and background blur

**Decision:** GTCRN for noise, and MediaPipe's selfie model on LiteRT for the blur, both on the processor. Every node has their files built in, and a page fetches one only when it is turned on.

## Noise
The browser's own suppression fades a steady rumble, and passed clatter at its full level. Both candidates come from `@sapphi-red/web-noise-suppressor`.
We ran their worklets in Node.js over 8 s of each sound, once. The clatter is made up: bursts of noise, five a second.

| | clatter | rumble | speech | cores | delay |
| --- | --- | --- | --- | --- | --- |
| RNNoise | -21.6 dB | -46.8 | -0.2 | 0.02 | 21 ms |
| **GTCRN** | **-57.6** | -23.7 | -3.1 | 0.08 to 0.13 | 32 ms |

The goal was 20 dB of clatter, which RNNoise met with too little to spare, and rumble is already dealt with. GTCRN works at 16 kHz, so a voice loses what is above 8.
Clatter *during* speech was not measured, and nobody has listened to either. If it fails, the microphone goes on without it and the page says so: silence would be worse.

## Blur
MediaPipe's own web packages need WebGL, which an old laptop or a remote desktop may only emulate. LiteRT runs the same 250 KB model in WebAssembly. Its runtime is 9.3 MB, and 2.8 compressed.
People are found 15 times a second at 256x144, and the blurred background is laid over every picture.

With both effects on, a member in speaker view among forty cameras took 1.04 cores of two, of which the blur's worker took 0.17. That was one run, in which the page had gone down to 15 frames a second.

The first version shrank the background with `imageSmoothingQuality`. In Firefox that left the stripes of the test's wall visible, so it is now averaged by hand.
The model also keeps parts of what is not a person: in our clip, a dog's ear. No test has a real person in it.

No picture passes while the blur is fetched, starts or is busy, the previews included. An error, or 10 s without an answer, turns the camera off.

## Getting 3 MB to a guest
The guests' page is one file that may contact nothing but its hosts. Inside it, the effects would have made it ten times as large for everybody.
So a host offers them as it does the chat's files, in what the call leaves of its line. The page is built with their ids, which are hashes, so a host cannot slip in a program of its own.
A guest fetches them again after each reload, and a host of another version may not have them.

They come from npm at build time, pinned by a lock file, which makes npm a need of the build. The other way was to commit 3 MB of other people's binaries.
