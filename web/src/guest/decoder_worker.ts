// The decoder on a thread of its own. inbox.ts is the page's side.

import type { Frame, PeerId } from "../node/model";
import { ThreadClock } from "../thread_clock";
import { Decoder, type Tally, type Terms } from "./decoder";
import { Feed, type ToFeed } from "./feed";
import type { Bytes } from "./keys";
import { type FromMember, Member, type ToMember } from "./pod/member";
import { SleepWatch } from "./sleep_watch";

const TALLY_MS = 100;
// Each message wakes the page's thread, and that its decoders'. So thumbnails wait for the next news of the host,
// which comes about every 20 ms, unless one is short of time.
const GATHERS_MS = 30;
const HURRIES_WITHIN_MS = 60;

export interface Received {
  line: number;
  at: number;
  relayedBytes: number;
}

export type ToDecoder =
  | { type: "start"; at: number; terms: Terms }
  | { type: "deadline"; meetingMs: number; extensionMs: number }
  | { type: "speech"; port: MessagePort }
  | { type: "feed"; at: number; line: number; told: ToFeed }
  | { type: "key"; source: PeerId; key: Bytes }
  | { type: "expect"; tracks: Set<string> }
  | { type: "pod"; at: number; line: number; told: ToMember };

export type FromDecoder =
  | { type: "frames"; frames: Frame[]; received?: Received }
  | { type: "tallies"; tallies: Map<string, Tally>; forged: number; takesChannels: boolean }
  | { type: "pod"; line: number; told: FromMember };

const takesChannels = "RTCDataChannel" in globalThis;

const tell = (message: FromDecoder): void => postMessage(message);

const clock = new ThreadClock();
let sleep: SleepWatch;
let speech: MessagePort | undefined;

const gathered: Frame[] = [];
let gathering: ReturnType<typeof setTimeout> | undefined;

function passGathered(received?: Received): void {
  clearTimeout(gathering);
  tell({ type: "frames", frames: gathered.splice(0), received });
}

function pass(frame: Frame): void {
  sleep.note(clock.read());
  if (frame.track === "speech") return sleep.isStale(frame) ? undefined : speech?.postMessage(frame);
  gathered.push(frame);
  if (frame.track === "video" || frame.playBy - clock.now() < HURRIES_WITHIN_MS) passGathered();
  else if (gathered.length === 1) gathering = setTimeout(() => passGathered(), GATHERS_MS);
}

async function start(terms: Terms): Promise<Decoder> {
  sleep = new SleepWatch(terms.deadlineMs, clock.read());
  const decoder = await Decoder.start(terms, clock.now, pass);
  setInterval(
    () => tell({ type: "tallies", tallies: decoder.takeTallies(), forged: decoder.forged, takesChannels }),
    TALLY_MS,
  );
  return decoder;
}

let started: Promise<Decoder>;
/** By line. */
const feeds = new Map<number, Feed>();

function tellFeed(decoder: Decoder, line: number, message: ToFeed): void {
  const received = (at: number, relayedBytes: number): void => {
    sleep.note(clock.read());
    passGathered({ line, at, relayedBytes });
  };
  if (!feeds.has(line)) feeds.set(line, new Feed(decoder, line, clock, received));
  feeds.get(line)!.handle(message);
  if (message.type === "end") feeds.delete(line);
}

function tellMember(decoder: Decoder, line: number, message: ToMember): void {
  const feed = feeds.get(line);
  if (!feed) return;
  const answer = (told: FromMember): void => tell({ type: "pod", line, told });
  if (message.type === "begin") feed.member = new Member(decoder, feed, answer, message.kbps);
  feed.member?.handle(message);
  if (message.type === "end") feed.member = null;
}

async function handle(message: ToDecoder): Promise<void> {
  if ("at" in message) clock.learn(message.at);
  if (message.type === "start") started = start(message.terms);
  const decoder = await started;
  if (message.type === "deadline") {
    decoder.setDeadline(message.meetingMs, message.extensionMs);
    sleep.deadlineMs = message.meetingMs + message.extensionMs;
  }
  if (message.type === "speech") speech = message.port;
  if (message.type === "feed") tellFeed(decoder, message.line, message.told);
  if (message.type === "key") await decoder.keys.add(message.source, message.key);
  if (message.type === "expect") decoder.expectOnly(message.tracks);
  if (message.type === "pod") tellMember(decoder, message.line, message.told);
}

addEventListener("message", ({ data }: MessageEvent<ToDecoder>) => void handle(data));
