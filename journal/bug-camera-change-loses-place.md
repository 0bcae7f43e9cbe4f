# Choosing another camera lost one's camera place

**How it showed.** All places were taken, and Ben waited. Ada chose another camera, and found herself in the line behind him.

**Cause.** The page lets go of one device before it opens the next, and told the node meanwhile that the camera was off. A place goes by when it was asked for.

**Fix.** A camera that was sending counts as on until the next one has started or has failed, or it is turned off. The same holds when a camera is unplugged and another stands in.

**Test.** The second in `chairing.test.ts`.

**Cost.** While the next camera starts, the others see the last picture stand still, and no longer a tile with no camera.

**Found by** a tester.
