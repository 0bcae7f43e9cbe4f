// These follow src/field/terms.h and src/coding/parity_stream.h.

export const [CONTROL_CHANNEL, VOICE_CHANNEL, POST_CHANNEL] = [8, 9, 10];
export const [ASK, MAKE_ROOM] = [0, 1];
export const STALLED = 1;
export const FRAME_MS = 120;
export const VOICE_BITRATE = 7000;
/** A frame that was lost is whole again this much later than it would have come. */
export const REPAIR_MS = 2 * FRAME_MS;
/** A bridge sends no speech on a line with such a round trip. */
export const TOO_LONG_MS = 2000;
/** From when a frame of the mix is due until it is heard: time for repair, and for jitter and the loudspeaker. */
export const RESERVE_MS = REPAIR_MS + 100;
