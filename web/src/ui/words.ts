// What the page says about the state of things, in words for someone who is not an engineer.

import type { Status, StreamState, StreamStatus } from "../node/model";
import type { PictureState } from "../play/video_player";

export type Tone = "good" | "warn" | "bad";

export const count = (n: number, one: string, many = `${one}s`): string =>
  `${n.toLocaleString("en")} ${n === 1 ? one : many}`;

export const rate = (kbps: number): string =>
  kbps < 1000 ? `${Math.round(kbps)} kbit/s` : `${Number((kbps / 1000).toFixed(1))} Mbit/s`;

/** A few words for a tile that is not showing a live picture; none for one that is. */
export function tileNote(picture: PictureState, stream: StreamState | undefined): string {
  if (picture === "live") return "";
  if (picture === "unplayable") return "This browser cannot show this video";
  if (stream === "shed") return "Off: not enough bandwidth";
  if (stream === "too_far") return "Too far away for the deadline";
  if (stream === "unreachable") return "Cannot be reached";
  return {
    waiting: "Connecting…",
    held: "Picture held: a frame was lost",
    stalled: "Picture held: nothing is arriving",
  }[picture];
}

/** Why a stream is not all that it should be; nothing if it is. */
export function explainStream({ state, track, delayMs }: StreamStatus, deadlineMs: number): string {
  const what = track === "video" ? "video" : "speech";
  switch (state) {
    case "playing":
      return "";
    case "connecting":
      return track === "video" ? "Finding a route for their video." : "";
    case "thinned":
      return "Shown with fewer frames a second, to fit your download.";
    case "shed":
      return `Their ${what} is off: your download, or the meeting's upload, cannot carry it now. Pinning them puts them first.`;
    case "too_far":
      return `Too far away: their ${what} takes ${Math.round(delayMs)} ms and the deadline is ${deadlineMs} ms. A meeting hosted with a longer deadline would include them.`;
    case "unreachable":
      return `No route brings their ${what} to you at present. Tidemesh keeps trying.`;
  }
}

export function describeConnection({ joined, links, reach }: Status): string {
  if (!joined) return "Tidemesh has not reached anybody in the meeting yet. It keeps trying.";
  if (links === 0) return "Nobody else is connected yet.";
  const reachable = {
    unknown: "",
    open: " Others can reach you directly.",
    cone: " You are behind a router, which most others can get through.",
    symmetric: " You are behind a strict router, so some people reach you through a relay.",
  }[reach];
  return `Linked to ${count(links, "other person", "other people")}.${reachable}`;
}

export function describeUpload({ uploadKbps, capKbps, capacityKbps, streamsRelayed }: Status): string {
  const cap = capKbps === null ? "with no cap" : `of your ${rate(capKbps)} cap`;
  const relaying =
    streamsRelayed > 0
      ? `That includes ${count(streamsRelayed, "stream")} that you bring in for people near you.`
      : "That includes whatever you pass on for others.";
  const slower =
    capKbps !== null && capacityKbps < 0.9 * capKbps
      ? ` Your line seems to carry only ${rate(capacityKbps)}.`
      : "";
  return `${rate(uploadKbps)} ${cap}. ${relaying}${slower}`;
}

export function describeCamera(on: boolean, targetKbps: number | null): string {
  if (!on) return "Your camera is off.";
  if (targetKbps === null) return "Your video is starting.";
  if (targetKbps === 0)
    return "The meeting has no room for your video now. It comes back by itself when there is.";
  return `Your video goes out at ${rate(targetKbps)}.`;
}

export function summarise(status: Status | null, connected: boolean): { tone: Tone; text: string } {
  if (!connected || !status) return { tone: "bad", text: "Not connected" };
  if (!status.joined) return { tone: "warn", text: "Looking for the meeting…" };
  const off = status.streams.filter(({ state }) => ["shed", "too_far", "unreachable"].includes(state));
  const sources = new Set(off.map(({ source }) => source)).size;
  if (sources > 0) return { tone: "warn", text: `${count(sources, "person", "people")} not coming through` };
  const delays = status.streams
    .filter(({ state, delayMs }) => state !== "connecting" && delayMs > 0)
    .map(({ delayMs }) => delayMs);
  if (delays.length === 0) return { tone: "good", text: "Connected" };
  return { tone: "good", text: `Live · delay ${Math.ceil(Math.max(...delays))} ms` };
}
