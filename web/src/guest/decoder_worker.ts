// The decoder on a thread of its own. inbox.ts is the page's side.

import type { Frame, PeerId } from "../node/model";
import { type Arrival, Decoder, type Tally, type Terms } from "./decoder";
import type { Bytes } from "./keys";
import { type FromMember, Member, type ToMember } from "./pod/member";

const TALLY_MS = 100;
// Each message wakes the page's thread, and that a decoder's. So thumbnails go together, unless one is short of time.
const GATHERS_MS = 20;
const HURRIES_WITHIN_MS = 3 * GATHERS_MS;

export type ToDecoder =
  | { type: "start"; at: number; terms: Terms }
  | ({ type: "media" } & Arrival)
  | { type: "key"; source: PeerId; key: Bytes }
  | { type: "expect"; tracks: Set<string> }
  | { type: "pod"; at: number; line: number; told: ToMember };

export type FromDecoder =
  | { type: "frames"; frames: Frame[] }
  | { type: "tallies"; tallies: Map<string, Tally>; forged: number; takesChannels: boolean }
  | { type: "pod"; line: number; told: FromMember };

const takesChannels = "RTCDataChannel" in globalThis;

const tell = (message: FromDecoder): void => postMessage(message);

/** The page's clock is this thread's, from another start. No message comes before it was sent. */
let pageAheadMs = -Infinity;
const pageNow = (): number => performance.now() + pageAheadMs;

const gathered: Frame[] = [];
let gathering: ReturnType<typeof setTimeout> | undefined;

function passGathered(): void {
  clearTimeout(gathering);
  tell({ type: "frames", frames: gathered.splice(0) });
}

function pass(frame: Frame): void {
  // Speech goes ahead of what waits.
  if (frame.track === "speech") return tell({ type: "frames", frames: [frame] });
  gathered.push(frame);
  if (frame.track === "video" || frame.playBy - pageNow() < HURRIES_WITHIN_MS) passGathered();
  else if (gathered.length === 1) gathering = setTimeout(passGathered, GATHERS_MS);
}

async function start(terms: Terms): Promise<Decoder> {
  const decoder = await Decoder.start(terms, pageNow, pass);
  setInterval(
    () => tell({ type: "tallies", tallies: decoder.takeTallies(), forged: decoder.forged, takesChannels }),
    TALLY_MS,
  );
  return decoder;
}

let started: Promise<Decoder>;
/** By line. */
const members = new Map<number, Member>();

function tellMember(decoder: Decoder, line: number, message: ToMember): void {
  const answer = (told: FromMember): void => tell({ type: "pod", line, told });
  if (message.type === "begin") members.set(line, new Member(decoder, line, pageNow, answer, message));
  members.get(line)?.handle(message);
  if (message.type === "end") members.delete(line);
}

async function handle(message: ToDecoder): Promise<void> {
  if ("at" in message) pageAheadMs = Math.max(pageAheadMs, message.at - performance.now());
  if (message.type === "start") started = start(message.terms);
  const decoder = await started;
  if (message.type === "media") await decoder.take(message);
  if (message.type === "key") await decoder.keys.add(message.source, message.key);
  if (message.type === "expect") decoder.expectOnly(message.tracks);
  if (message.type === "pod") tellMember(decoder, message.line, message.told);
}

addEventListener("message", ({ data }: MessageEvent<ToDecoder>) => void handle(data));
