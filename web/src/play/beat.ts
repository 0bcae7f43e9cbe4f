// A browser draws the whole stage again whenever any picture on it changes. So pictures change together, on a beat.

import { THUMBNAIL } from "../capture/video_plan";
import { contain } from "../signal";

/** The lengths of a beat. Every other quick one is also a slow one. */
export const BEAT_MS = { slow: 1000 / THUMBNAIL.fps, quick: 500 / THUMBNAIL.fps };

/** It is told the time of its beat. */
type Listener = (beatAt: number) => void;

/** By the number of a quick beat. */
const waiting = new Map<number, Set<Listener>>();
let latest = 0;

/** Calls it once, on the next beat of that length, however often it is asked to meanwhile. */
export function onNextBeat(lengthMs: number, listener: Listener): void {
  const stride = Math.round(lengthMs / BEAT_MS.quick);
  // A timer may be a little early.
  const passed = Math.max(latest, performance.now() / BEAT_MS.quick);
  const beat = stride * (Math.floor(passed / stride) + 1);
  if (!waiting.has(beat)) {
    waiting.set(beat, new Set());
    setTimeout(() => strike(beat), beat * BEAT_MS.quick - performance.now());
  }
  waiting.get(beat)!.add(listener);
}

function strike(beat: number): void {
  const listeners = waiting.get(beat)!;
  waiting.delete(beat);
  latest = Math.max(latest, beat);
  for (const listener of listeners) contain(() => listener(beat * BEAT_MS.quick));
}
