// How the call is going for this user, from what was measured in the last seconds. Nothing is good by default.

import { hasReachedMeeting } from "../capture/company";
import { TOO_LONG_MS } from "../field/terms";
import { explainFieldLine, secondsBehind } from "../field/words";
import { type Meeting, withoutReplaced } from "../meeting";
import type { Tone } from "../news";
import type { PeerId, Status, StreamStatus } from "../node/model";
import { missedShare, type Recent, type Tally } from "../play/reception";
import { t } from "../words";

// The meeting promises 98% of frames. The header speaks up only where anybody would notice.
const ACCEPTABLE_MISSES = 0.02;
const NOTICEABLE_MISSES = 0.1;
// Fewer than this are a hiccup, whatever share they are of the few frames that a short word has.
const LEAST_MISSES = 5;
// It usually takes under 2 s, and longer while a crowd is coming in.
const CAMERA_STARTS_MS = 8000;
// Beyond this people talk over each other (ITU-T G.114).
const AWKWARD_DELAY_MS = 400;

/** `quiet`: nothing was due. */
export type Quality = "lost" | "broken" | "rough" | "clear" | "quiet";

export interface Source extends Recent {
  id: PeerId;
  streams: StreamStatus[];
  quality: { speech: Quality; video: Quality };
  tooBusy: boolean;
}

const isTooBusy = (dropped: number, of: number) => dropped >= Math.max(LEAST_MISSES, NOTICEABLE_MISSES * of);

function qualityOf(tally: Tally, streams: StreamStatus[]): Quality {
  if (streams.some(({ state }) => ["shed", "too_far", "unreachable"].includes(state))) return "lost";
  if (tally.missed < LEAST_MISSES) return tally.played > 0 ? "clear" : "quiet";
  if (tally.played === 0) return "lost";
  const share = missedShare(tally);
  return share > NOTICEABLE_MISSES ? "broken" : share > ACCEPTABLE_MISSES ? "rough" : "clear";
}

/** All whose speech or video this page has asked for. */
export function sourcesOf({ status, players }: Meeting): Source[] {
  return [...players.reception.bySource()].map(([id, recent]) => {
    const streams = status?.streams.filter(({ source }) => source === id) ?? [];
    const of = (speech: boolean) =>
      withoutReplaced(streams).filter(({ track }) => (track === "speech") === speech);
    const quality = { speech: qualityOf(recent.speech, of(true)), video: qualityOf(recent.video, of(false)) };
    // A camera never pauses, so one that gives nothing is lost, though no gap in its frames shows that yet.
    if (quality.video === "quiet" && of(false).length > 0 && recent.watchedMs > CAMERA_STARTS_MS)
      quality.video = "lost";
    const tooBusy = isTooBusy(recent.dropped, recent.speech.played + recent.video.played);
    return { ...recent, id, streams, quality, tooBusy };
  });
}

/** A guest allows for the whole way to its host and back. Its host then sends nothing, so no frame tells of this. */
export const isTooFar = ({ guest, deadlineMs, streams }: Status): boolean =>
  !!guest && guest.rttMs >= deadlineMs && !streams[0]?.bridged;

// Of the deadline. A line that is too thin keeps a queue, which lengthens its round trip.
const isShort = ({ guest, deadlineMs }: Status): boolean => !guest || guest.rttMs < deadlineMs / 2;

/** No voice comes through in time, and the line is the cause, whether it is too long or too thin. */
export function needsFieldLine(meeting: Meeting): boolean {
  const { node, status } = meeting;
  if (!node.field || node.field.on || !status) return false;
  const voices = sourcesOf(meeting).filter(({ quality }) => quality.speech !== "quiet");
  const isDeaf =
    voices.length > 0 && voices.every(({ quality }) => ["lost", "broken"].includes(quality.speech));
  // Otherwise the fault may as well be the speaker's.
  const isShed = status.streams.some(({ track, state }) => track === "speech" && state === "shed");
  return isTooFar(status) || (isDeaf && (isShed || !isShort(status)));
}

/** The browser remembers a field line, and may since have come to a better network. */
export const mayLeaveFieldLine = ({ node, status }: Meeting): boolean =>
  node.isBridged && !node.field?.wasOffered && !!status?.guest?.rttMs && isShort(status);

export interface Verdict {
  /** Plain where nothing has been measured either way. */
  tone: Tone | "plain";
  /** For the header. */
  text: string;
  /** What it means, and what to do. */
  detail: string;
}

const verdict = (tone: Verdict["tone"], text: string, detail: string): Verdict => ({ tone, text, detail });

function judgeConnection({ status, node, people, players }: Meeting): Verdict | undefined {
  if (!node.inTouch || !status)
    return verdict("bad", t("Not connected"), t("You see and hear nobody, and nobody sees or hears you."));
  if (!hasReachedMeeting(status, people))
    return verdict(
      "warn",
      t("Looking for the meeting…"),
      t("Nobody in it can be reached. Tidemesh keeps trying."),
    );
  if (node.isBridged && status.guest!.rttMs >= TOO_LONG_MS)
    return verdict(
      "bad",
      t("Too far away"),
      t(
        "Your line takes over 2 s there and back, which is too long even for a field line. Stop whatever else uses it, or try another.",
      ),
    );
  if (isTooFar(status))
    return verdict(
      "bad",
      t("Too far away"),
      t(
        "You cannot hear or see the others: your line takes {ms} ms there and back, and this meeting allows {deadlineMs} ms. Chat still works. Choose Far partner or Field line under Devices, or try another line.",
        { ms: Math.round(status.guest!.rttMs), deadlineMs: status.deadlineMs },
      ),
    );
  if (status.guest?.cutOff)
    return verdict(
      "warn",
      t("Cut off from part of the meeting"),
      t("This page is looking for a way to the rest."),
    );
  if (players.loudspeaker.wantsTouch)
    return verdict(
      "warn",
      t("Sound is held back"),
      t("Tap, click or press a key, and the browser lets it play."),
    );
  return undefined;
}

function judgeReception(meeting: Meeting): Verdict | undefined {
  const sources = sourcesOf(meeting);
  const whose = (kind: "speech" | "video", quality: Quality) =>
    sources.filter((source) => source.quality[kind] === quality);
  const [unheard, unseen] = [whose("speech", "lost"), whose("video", "lost")];
  const late = t("Some of it comes too late. A cable, or Audio only under Devices, may help.");
  if (unheard[0]) {
    const who =
      unheard.length === 1
        ? meeting.nameOf(unheard[0].id)
        : t("{n} person|{n} people", { n: unheard.length });
    return verdict("bad", t("Cannot hear {who}", { who }), t("Their speech does not reach you in time."));
  }
  if (whose("speech", "broken").length > 0) return verdict("warn", t("Sound is breaking up"), late);
  if (unseen.length > 0)
    return verdict(
      "warn",
      t("{n} camera not coming through|{n} cameras not coming through", { n: unseen.length }),
      t("The list below says why."),
    );
  // Of all together. Among forty cameras one is often held, and its own tile says so.
  const sum = (of: (source: Source) => number) => sources.reduce((all, source) => all + of(source), 0);
  const video = { played: sum(({ video }) => video.played), missed: sum(({ video }) => video.missed) };
  const all = video.played + video.missed + sum(({ speech }) => speech.played);
  const dropped = sum(({ dropped }) => dropped);
  if (isTooBusy(dropped, all))
    return verdict(
      "warn",
      t("This device is too busy"),
      t("Close other programs, or choose Audio only under Devices."),
    );
  return qualityOf(video, []) === "broken" ? verdict("warn", t("Video is breaking up"), late) : undefined;
}

function judgeDelay({ people, players, node: { deadline } }: Meeting, now: number): Verdict {
  if (deadline?.extensionMs)
    return verdict(
      "plain",
      t("Far partner · {ms} ms", { ms: deadline.ms }),
      t("You hear and are heard later than the others, so leave a pause before you answer."),
    );
  const slowest = Math.max(0, ...people.map(({ id }) => players.of(id)?.timeline.speechDelay(now) ?? 0));
  // A silent microphone sends nothing, so silence cannot be told from the loss of every frame.
  const silence = t(
    "Nobody has been heard in the last few seconds. If somebody is speaking, it is not reaching you.",
  );
  if (slowest === 0) return verdict("plain", t("Connected · no sound"), silence);
  // In steps, so that it stands still enough to be read.
  const ms = 5 * Math.round(slowest / 5);
  return slowest > AWKWARD_DELAY_MS
    ? verdict(
        "warn",
        t("Long delay · {ms} ms", { ms }),
        t("Voices reach you late. Leave a pause before you answer."),
      )
    : verdict(
        "good",
        t("Clear sound · {ms} ms", { ms }),
        t("That is how long a voice takes from their mouth to your ear."),
      );
}

function judgeFieldLine(meeting: Meeting): Verdict {
  const text = t("Field line · {seconds} s behind", { seconds: secondsBehind(meeting) });
  return sourcesOf(meeting)[0]?.quality.speech === "broken"
    ? verdict(
        "warn",
        t("Sound is breaking up"),
        t("Your line loses more than a field line can repair. Stop whatever else uses it."),
      )
    : verdict("plain", text, explainFieldLine());
}

/** The worst thing that is so. */
export const judge = (meeting: Meeting, now: number): Verdict =>
  judgeConnection(meeting) ??
  (meeting.node.isBridged ? judgeFieldLine(meeting) : (judgeReception(meeting) ?? judgeDelay(meeting, now)));
