// Receives, decodes and places all speech, as speech.js, and hands it straight to the mixer. Nothing that holds
// the page's thread up can be heard. thread.ts is the page's side.

import { RESERVE_MS } from "../field/terms";
import type { Frame } from "../node/model";
import { ThreadClock } from "../thread_clock";
import { BRIDGED, type Heard, type Terms, type ToSpeech } from "./messages";
import { NodeInlet } from "./node_inlet";
import { type Outlet, SpeechPlayer } from "./player";
import { SpeechTimeline } from "./timeline";

const TELLS_EVERY_MS = 100;

const clock = new ThreadClock();
const inlet = new NodeInlet(clock, take);
const players = new Map<string, SpeechPlayer>();
/** Of each source that the page has yet to be told of, how many frames were dropped. */
const untold = new Map<string, number>();
let toldAt = -Infinity;
let terms: Terms | undefined;
let mixer: MessagePort | undefined;

const outlet: Outlet = {
  now: clock.now,
  clock: () => terms?.mixerClock ?? null,
  play(sound) {
    const gain = terms!.sources.get(sound.source)?.gain ?? terms!.gain;
    if (gain !== 1) sound.samples.forEach((sample, at) => (sound.samples[at] = sample * gain));
    mixer?.postMessage(sound, [sound.samples.buffer]);
  },
};

function tell(): void {
  const news = [...untold].flatMap(([source, dropped]): Heard[] => {
    const player = players.get(source);
    return player ? [{ source, dropped, spokeAt: player.lastSpokeAt, speech: player.timeline.speech }] : [];
  });
  postMessage(news);
  untold.clear();
  toldAt = clock.now();
}

function take(frame: Frame): void {
  const { source } = frame;
  if (!terms?.listening) return;
  if (!players.has(source))
    players.set(
      source,
      new SpeechPlayer(new SpeechTimeline(source === BRIDGED ? RESERVE_MS : -Infinity), outlet),
    );
  const player = players.get(source)!;
  player.timeline.neededByPictures = terms.sources.get(source)?.neededByPictures ?? 0;
  // The first news after a pause waits only for this frame's sound.
  if (untold.size === 0)
    setTimeout(tell, Math.max(toldAt + TELLS_EVERY_MS - clock.now(), TELLS_EVERY_MS / 10));
  untold.set(source, untold.get(source) ?? 0);
  if (!player.take(frame)) untold.set(source, untold.get(source)! + 1);
}

function follow(next: Terms): void {
  clock.learn(next.at);
  terms = next;
  if (next.mixer) mixer?.close();
  mixer = next.mixer ?? mixer;
  inlet.follow(next.listening ? next.node : undefined);
}

addEventListener("message", ({ data: message }: MessageEvent<ToSpeech>) => {
  if (message.type === "terms") follow(message);
  if (message.type === "frame") take(message.frame);
  if (message.type === "inlet") message.port.onmessage = ({ data }: MessageEvent<Frame>): void => take(data);
  if (message.type !== "forget") return;
  players.get(message.source)?.close();
  players.delete(message.source);
});
