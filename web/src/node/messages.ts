// The messages of docs/api.md that the page uses.

import type { PassingWord, PrivateWord } from "../audience/model";
import type { CaptionNews } from "../captions/model";
import type { Overview } from "../overview/model";
import { contain } from "../signal";
import { concat, Reader, utf8, write } from "./bytes";
import type {
  Action,
  Browsing,
  ChatMessage,
  Codec,
  Frame,
  MeetingState,
  Member,
  OwnFrame,
  PeerId,
  Playback,
  RateRange,
  Size,
  Status,
  StreamState,
  Track,
  Watched,
} from "./model";

const VERSION = 1;
const MAX_CAPTURE_LEAD_MS = 1000;
const SILENT_LEVEL = 127;
export const CODECS: Codec[] = ["opaque", "vp8", "h264", "opus", "vp9"];
export const TRACKS: Track[] = ["video", "speech", "thumbnail"];
const STATES: StreamState[] = ["connecting", "playing", "thinned", "shed", "too_far", "unreachable"];
// In place of a stream. The source's run comes next.
const THUMBNAIL_FOLLOWS = 1;

export const RequestType = {
  hello: 1,
  setCamera: 2,
  setMicrophone: 3,
  publish: 4,
  act: 14,
  setSpeechLevel: 19,
  gap: 36,
  tally: 40,
};

function message(type: number, ...fields: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const length = fields.reduce((sum, field) => sum + field.length, 1);
  return concat([write.u32(length), write.u8(type), ...fields]);
}

const { u8, u16, u32, time, id } = write;

export const request = {
  hello: () => message(RequestType.hello, u16(VERSION)),
  setCamera: (range: RateRange | null) =>
    message(RequestType.setCamera, u8(range !== null), u32(range?.minKbps ?? 0), u32(range?.maxKbps ?? 0)),
  setMicrophone: (on: boolean) => message(RequestType.setMicrophone, u8(on)),
  publish(frame: OwnFrame, captureLeadMs: number, handedAt: number) {
    const lead = Math.max(0, Math.min(captureLeadMs, MAX_CAPTURE_LEAD_MS));
    const info = [
      u8(frame.key),
      u8(frame.layer),
      u8(CODECS.indexOf(frame.codec)),
      u16(frame.refersBack),
      time(lead),
    ];
    return message(RequestType.publish, u8(TRACKS.indexOf(frame.track)), ...info, time(handedAt), frame.data);
  },
  setThumbnail: (kbps: number) => message(18, u32(kbps)),
  setSpeechLevel: (db: number) =>
    message(RequestType.setSpeechLevel, u8(Math.round(Math.max(0, Math.min(-db, SILENT_LEVEL))))),
  tally: () => message(RequestType.tally, u32(0), u8(true)),
  speechGap: (ms: number) => message(RequestType.gap, u32(0), u32(Math.round(ms / 20))),
  watch: (cameras: Watched[]) =>
    message(17, u8(false), ...cameras.flatMap(({ source, small }) => [id(source), u8(small)])),
  requestKeyFrame: (source: PeerId) => message(6, id(source)),
  setCap: (kbps: number | null) => message(7, u8(kbps !== null), u32(kbps ?? 0)),
  setName: (name: string) => message(8, utf8(name)),
  getMembers: () => message(9),
  getStatus: () => message(10),
  getInvitation: () => message(11),
  getClock: () => message(12),
  act: (action: Action) => message(RequestType.act, new TextEncoder().encode(JSON.stringify(action))),
  followMeeting: () => message(15),
  browse: (browsing: Browsing) => message(22, utf8(JSON.stringify(browsing))),
  getAttendancePart: () => message(23),
  playback({ delayMs, dropped, lagMs, streams }: Playback) {
    const counts = (...all: number[]) => all.map((n) => u16(Math.max(0, Math.min(Math.ceil(n), 0xffff))));
    const rows = streams.flatMap(({ source, track, state, played, missed }) => [
      id(source).subarray(0, 4),
      u8(track === "speech"),
      u8(STATES.indexOf(state)),
      ...counts(played, missed),
    ]);
    return message(20, ...counts(delayMs, dropped, lagMs), ...rows);
  },
  getFile: (transfer: number, offset: number, file: string) =>
    message(28, u32(transfer), u32(offset), utf8(file)),
  putFile: (transfer: number, size: number) => message(29, u32(transfer), u32(size)),
  fileData: (transfer: number, offset: number, data: Uint8Array) =>
    message(30, u32(transfer), u32(offset), data),
  endTransfer: (transfer: number) => message(31, u32(transfer)),
  speakTo: (audience: number) => message(38, u32(audience % 2 ** 32), u32(audience / 2 ** 32)),
  getOverview: (asked: object) => message(21, utf8(JSON.stringify(asked))),
};

export type Stream = Pick<Frame, "stream" | "track">;

const STAGES = ["fetching", "wanted", "taken", "failed"] as const;
export type TransferNotice =
  | { type: "transfer"; transfer: number; stage?: (typeof STAGES)[number]; bytes: number; text: string }
  | { type: "fileData"; transfer: number; offset: number; data: Uint8Array };

/** Times in a notice are still on the node's clock. */
export type Notice =
  | TransferNotice
  | { type: "refused"; request: number; reason: string }
  | { type: "frame"; frame: Frame }
  | { type: "target"; kbps: number }
  | { type: "frameRateLimit"; perSecond: number }
  | { type: "frameSizeLimit"; bytes: number }
  | { type: "thumbnailOnly"; on: boolean }
  | { type: "keyFrameWanted"; size: Size }
  | { type: "membersChanged" }
  | { type: "members"; members: Member[] }
  | { type: "status"; status: Status }
  | { type: "invitation" | "attendance" | "done"; text: string }
  | { type: "meeting"; state: MeetingState }
  | { type: "chat"; messages: ChatMessage[] }
  | { type: "overview"; overview: Overview }
  | { type: "captions"; news: CaptionNews }
  | { type: "words"; words: (PrivateWord | PassingWord)[] }
  | { type: "clock"; now: number };

export const streamOf = (run: number, track: Track): Stream => ({
  stream: 2 * run + { video: 0, speech: 1, thumbnail: 2 ** 32 }[track],
  track,
});

export const runOf = ({ stream }: Stream): number => Math.floor((stream % 2 ** 32) / 2);

export const writeStream = ({ stream, track }: Stream): Uint8Array =>
  track === "thumbnail" ? concat([u32(THUMBNAIL_FOLLOWS), u32((stream - 2 ** 32) / 2)]) : u32(stream);

export function readStream(from: Reader): Stream {
  const stream = from.u32();
  if (stream === THUMBNAIL_FOLLOWS) return streamOf(from.u32(), "thumbnail");
  return { stream, track: stream & 1 ? "speech" : "video" };
}

function readFrame(from: Reader): Frame {
  const [source, { stream, track }, number] = [from.id(), readStream(from), from.u32()];
  const [key, layer, codec, refersBack] = [
    from.u8() === 1,
    from.u8(),
    CODECS[from.u8()] ?? "opaque",
    from.u16(),
  ];
  const [captureLead, sentAt, playBy] = [from.time(), from.time(), from.time()];
  const capturedAt = sentAt - captureLead;
  return {
    source,
    stream,
    track,
    number,
    key,
    layer,
    codec,
    refersBack,
    capturedAt,
    playBy,
    data: from.bytes(),
  };
}

/** Turns snake_case keys into camelCase. */
function readJson<Value>(from: Reader): Value {
  const camel = (key: string) => key.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
  return JSON.parse(from.text(), (_, value) =>
    value?.constructor === Object
      ? Object.fromEntries(Object.keys(value).map((key) => [camel(key), value[key]]))
      : value,
  );
}

function readNotice(from: Reader): Notice | null {
  switch (from.u8()) {
    case 2:
      return { type: "refused", request: from.u8(), reason: from.text() };
    case 4:
      return { type: "frame", frame: readFrame(from) };
    case 6:
      return { type: "target", kbps: from.u32() };
    case 7:
      return { type: "keyFrameWanted", size: "video" };
    case 8:
      return { type: "membersChanged" };
    case 9:
      return { type: "members", members: readJson(from) };
    case 10:
      return { type: "status", status: readJson(from) };
    case 11:
      return { type: "invitation", text: from.text() };
    case 12:
      return { type: "clock", now: from.time() };
    case 13:
      return { type: "done", text: from.text() };
    case 14:
      return { type: "meeting", state: readJson(from) };
    case 15:
      return { type: "chat", messages: readJson(from) };
    case 16:
      return { type: "attendance", text: from.text() };
    case 17:
      return { type: "keyFrameWanted", size: "thumbnail" };
    case 18:
      return { type: "frameRateLimit", perSecond: from.u8() };
    case 19:
      return { type: "overview", overview: readJson(from) };
    case 21:
      return { type: "captions", news: readJson(from) };
    case 22:
      return {
        type: "transfer",
        transfer: from.u32(),
        stage: STAGES[from.u8()],
        bytes: from.u32(),
        text: from.text(),
      };
    case 23:
      return { type: "fileData", transfer: from.u32(), offset: from.u32(), data: from.bytes() };
    case 26:
      return { type: "frameSizeLimit", bytes: from.u32() };
    case 27:
      return { type: "words", words: readJson(from) };
    case 31:
      return { type: "thumbnailOnly", on: from.u8() !== 0 };
    default:
      // That includes `missed`: a frame names its reference, which tells a player more.
      return null;
  }
}

/** The node puts only whole messages into a WebSocket message. One that cannot be read is left out. */
export function readNotices(bytes: Uint8Array): Notice[] {
  const notices: Notice[] = [];
  for (const all = new Reader(bytes); !all.empty; ) {
    const from = new Reader(all.bytes(all.u32()));
    contain(() => {
      const notice = readNotice(from);
      if (notice) notices.push(notice);
    });
  }
  return notices;
}
