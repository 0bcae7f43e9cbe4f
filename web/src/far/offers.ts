// When the page offers to make its user a far partner, or to end that.

import type { Meeting } from "../meeting";
import { isTooFar, sourcesOf } from "../ui/verdict";
import { extensionFor } from "./deadline";

// Of the deadline, for a round trip. The frames of most sources have used up the rest.
const FAR_ABOVE = 0.6;
// A longer line is by satellite, and seldom has room for pictures.
const FIELD_LINE_ABOVE_MS = 500;

/** The extension that would bring a guest the meeting, if distance is what keeps it away. */
export function extensionToOffer(meeting: Meeting): number | undefined {
  const { node, status } = meeting;
  if (!node.deadline || node.isBridged || !status?.guest) return undefined;
  const rttMs = status.guest.distanceMs ?? 0;
  const tracks = sourcesOf(meeting)
    .flatMap(({ quality }) => [quality.speech, quality.video])
    .filter((quality) => quality !== "quiet");
  const failing = tracks.filter((quality) => quality === "lost" || quality === "broken").length;
  const isFar = rttMs > FAR_ABOVE * status.deadlineMs && rttMs < FIELD_LINE_ABOVE_MS;
  const ms = isFar && (isTooFar(status) || failing > tracks.length / 2) ? extensionFor(rttMs) : undefined;
  return ms && ms > node.deadline.extensionMs ? ms : undefined;
}

/** The browser remembers an extension, and may since have come nearer. */
export function mayEndExtension({ node: { deadline }, status }: Meeting): boolean {
  const rttMs = status?.guest?.rttMs;
  return !!deadline?.extensionMs && !deadline.wasChosen && !!rttMs && rttMs < deadline.meetingMs / 2;
}

/** Most of the meeting comes too late to the user's own node. */
export function isFarMember({ node, status }: Meeting): boolean {
  const streams = status?.streams.filter(({ state }) => state !== "connecting") ?? [];
  return !node.isGuest && streams.filter(({ state }) => state === "too_far").length > streams.length / 2;
}
