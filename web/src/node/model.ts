// What the page knows of the meeting. Times are milliseconds on the page's clock, performance.now().

import type { Verdict } from "./verdict";
import type { Vote, VoteAction } from "./votes";
import type { Audiences, Choice, RoomOrder, Whisper } from "../audience/model";
import type { CaptionAction } from "../captions/model";

export type PeerId = string;
/** A thumbnail is a camera's picture once more, small. */
export type Track = "video" | "speech" | "thumbnail";
export type Size = Exclude<Track, "speech">;
export type Codec = "opaque" | "vp8" | "h264" | "opus" | "vp9";

export interface FrameInfo {
  key: boolean;
  layer: number;
  codec: Codec;
  /** How many frames before this one its reference is; 0 for none. */
  refersBack: number;
}

export interface OwnFrame extends FrameInfo {
  track: Track;
  capturedAt: number;
  data: Uint8Array;
}

export interface Frame extends OwnFrame {
  source: PeerId;
  /** Changes when the source's node restarts, and frame numbers start afresh with it. */
  stream: number;
  number: number;
  playBy: number;
}

/** A camera to watch. */
export interface Watched {
  source: PeerId;
  /** Its thumbnail will do. */
  small: boolean;
}

export interface Member {
  id: PeerId;
  name: string;
  camera: boolean;
  microphone: boolean;
}

export type Doubt =
  | "roll_missing"
  | "dated_after"
  | "said_goodbye"
  | "unvouched"
  | "heard_late"
  | "was_restarting";

/** What the meeting's shared state says of somebody. Each flag is there only where it is true. */
export interface Standing {
  doubt?: Doubt;
  /** For a chair: by whose word it came before the door or the link changed. */
  letInBy?: PeerId;
  id: PeerId;
  name: string;
  chair?: boolean;
  /** In a browser, with no node of their own. */
  guest?: boolean;
  vouched?: boolean;
  muted?: boolean;
  presenter?: boolean;
  cameraBarred?: boolean;
  /** A person has joined at this node, which would otherwise only relay. */
  present?: boolean;
  screen?: boolean;
  /** Their video holds a screen and no camera. */
  screenOnly?: boolean;
  /** On a field line. */
  bridged?: boolean;
  /** Of a far partner. */
  extensionMs?: number;
  /** Unless it is the main room. */
  room?: number;
}

/** One who is `elsewhere` sends to another audience than the user's. */
export type Person = Member & Standing & { joined?: boolean; elsewhere?: boolean };
export type Door = "open" | "waiting_room" | "locked";

export interface MeetingState extends Audiences {
  title: string;
  standing: "catching_up" | "admitted" | "waiting" | "locked_out" | "removed";
  chair: boolean;
  organiser: boolean;
  door: Door;
  allMuted: boolean;
  spotlight: PeerId | null;
  /** Whom it will show once they come. */
  spotlightAwaits?: PeerId;
  captioner?: PeerId;
  places: number | null;
  people: Standing[];
  waiting: Standing[];
  removed: Standing[];
  /** Guests for whom no member has upload to spare. */
  noRoom: Standing[];
  hands: PeerId[];
  line: PeerId[];
  recording: PeerId[];
  /** Those of them who send it out live. */
  streaming?: PeerId[];
  /** Why the user waits, though it may have been in already. */
  doubt?: Doubt;
  /** They claimed to have more orders, and none came. */
  mayLackOrdersOf?: PeerId[];
  dateUnconfirmed?: boolean;
  /** For a guest's goodbye: the closings of the door under which it is in. */
  closings?: string[];
  /** What two chairs gave different orders on, neither knowing of the other's. */
  unsureOrders?: string[];
  /** Whose removals have lapsed with a dismissal, and who says so. */
  lostRemovals?: string[];
  witnessedRemovals?: string[];
  /** What a chair gave orders on that a dismissal has undone. */
  voidOrders?: string[];
  /** For a guest: the public half of the key that the link in force carries, once a chair has replaced it. */
  ticket?: string;
  /** The ids of the orders in force that have allowed the user's microphone, and camera, again. */
  unmuting?: string;
  unbarring?: string;
  /** The latest orders that stopped the user's devices, whether or not a chair has relented since. */
  stops?: { id: string; microphone: boolean; camera: boolean }[];
  /** The node has all of these that it knows how to get. */
  chatComplete: boolean;
  attendanceComplete: boolean;
  /** Those who are here and whose visit nobody has shown, if that is all that the attendance lacks. */
  attendanceLacks?: string[];
  /** There are earlier messages than the page has asked for. */
  chatTrimmed: boolean;
  /** The messages of calls that the user was not in are left out. */
  chatOfOwnCalls?: boolean;
  /** Somebody has shown that there is more, and it has not come. */
  chatMissed?: boolean;
  attendanceMissed?: boolean;
  /** The keepers who may be going on out of reach. */
  attendanceMayLack?: string[];
  /** For a chair, and for anybody while no majority of them is here. */
  keepers?: { id: PeerId; name: string; here: boolean }[];
  /** Only while no majority is here: a sentence, and how many of the absent are needed. */
  mustCome?: string;
  keepersNeeded?: number;
  /** Each time that the organiser has gone on without a majority. */
  carriedOn?: { time: number; without: string[] }[];
  /** Those whose messages a chair has hidden. */
  hidden?: PeerId[];
  /** Those that are open and the last that were closed, the latest first. */
  votes?: Vote[];
  votesComplete?: boolean;
  /** How many other members have the worst kept of the user's, if those are fewer than three. */
  orderCopies?: number;
  captionCopies?: number;
  captionsPending?: boolean;
  /** Whether the user is in the meeting, and not only their node. */
  joined?: boolean;
  /** Nodes at which nobody has joined. */
  relays?: Standing[];
  /** The list of people may be old or short. */
  peoplePartial?: boolean;
  /** It can be ahead of `people`. */
  headCount?: number;
  /** It goes by hosts' word on guests whose names have yet to come, and may count one twice. */
  headCountRough?: boolean;
  /** The meeting is large: `people` has all up to this id, and beyond it only those who matter to the call. */
  listedUpTo?: PeerId;
  /** The page of people that was asked for, and how many there are on all pages. Only in a large meeting. */
  page?: Standing[];
  found?: number;
  /** Of lists that may have been cut short. */
  counts?: Partial<
    Record<"waiting" | "inDoubt" | "noRoom" | "hands" | "line" | "aheadInLine" | "muted" | "relays", number>
  >;
}

/** What the page has in sight: see "A large meeting" in docs/api.md. */
export interface Browsing {
  page?: number;
  search?: string[];
  also?: PeerId[];
  messages?: number;
  captions?: boolean;
  transcript?: "call";
  words?: boolean;
}

export interface ChatMessage {
  id: string;
  order: string;
  from: PeerId;
  name: string;
  /** Milliseconds since 1970. */
  time: number;
  text: string;
  /** The id of the file that it brings, whose name is then its text. */
  file?: string;
  /** The working group in which it was written. */
  room?: number;
  /** For a guest, in place of such a message's text: one of so many parts, in hex. */
  sealed?: string;
  parts?: number;
  vouched?: boolean;
  state: "received" | "sending" | "delivered" | "sent";
}

export interface Minutes {
  day: string;
  html: string;
  verdict: Verdict;
}

export interface Attendance {
  csv: string;
  verdict: Verdict;
}

export type Action =
  | VoteAction
  | RoomOrder
  | Choice
  | Whisper
  | { do: "say"; text: string; file?: string; audience?: number }
  | { do: "confirm"; what: "attendance" }
  | { do: "minutes"; day: string; language: string }
  | { do: "title"; text: string }
  | { do: "hand" | "present"; on: boolean }
  | { do: "screen"; on: boolean; only: boolean }
  | { do: "mute" | "unmute" | "lower_hand" | "admit"; all: true }
  | { do: "mute" | "unmute" | "lower_hand" | "admit" | "remove" | "appoint" | "dismiss"; who: PeerId }
  | { do: "admit"; who: PeerId; name: string }
  | { do: "admit"; in_doubt: true }
  | { do: "spotlight" | "captioner"; who?: PeerId }
  | CaptionAction
  | { do: "camera"; who: PeerId; place: "presenter" | "line" | "barred" }
  | { do: "places"; count: number }
  | { do: "deadline"; ms: number }
  | { do: "door"; door: Door }
  | { do: "new_link" | "carry_on" | "join" | "leave" };

export type StreamState = "connecting" | "playing" | "thinned" | "shed" | "too_far" | "unreachable";

/** How well the page has played since it last said. */
export interface Playback {
  delayMs: number;
  dropped: number;
  lagMs: number;
  streams: { source: PeerId; track: Track; state: StreamState; played: number; missed: number }[];
}

export interface StreamStatus {
  source: PeerId;
  track: Track;
  state: StreamState;
  delayMs: number;
  framesPlayed: number;
  framesMissed: number;
  /** A guest knows only that it rests on what its host reckons. */
  deadlineRestsOn?: "timings" | "wall_clocks" | "proof" | "host" | null;
  deadlineNeededMs?: number | null;
  /** It is a field line's mix, and its source is the bridge. */
  bridged?: boolean;
}

export interface Status {
  /** The members', which only a guest is told. */
  date?: number;
  id: PeerId;
  name: string;
  joined: boolean;
  reach: "unknown" | "open" | "cone" | "symmetric";
  /** With a far partner's own extension. */
  deadlineMs: number;
  links: number;
  capKbps: number | null;
  capacityKbps: number;
  uploadKbps: number;
  streamsRelayed: number;
  streams: StreamStatus[];
  /** What a member's node has found its line to carry. `downKbps` is null while that is ample. */
  line?: { upKbps: number | null; downKbps: number | null; busyUp: boolean; busyDown: boolean };
  /** The others behind the same line, and the one that brings the streams in for all. */
  site?: PeerId[];
  siteGateway?: PeerId | null;
  /** Tells one meeting from another. Not for a guest. */
  meeting?: string;
  /** Another tab or program has that track of the node on. */
  othersCamera?: boolean;
  othersMicrophone?: boolean;
  /** Not for a guest. These count the nodes of other versions that have tried to link. */
  counters?: { olderVersionGreetings: number; newerVersionGreetings: number };
  /** Only for a guest. `forged` counts the frames that failed their signatures. */
  guest?: { host: PeerId; rttMs: number; distanceMs?: number; forged: number; cutOff?: boolean };
}

export interface RateRange {
  minKbps: number;
  maxKbps: number;
}

/**
 * Without a reading of the node's clock, as after sleep, no frame can be known to be in time. And a decoder's chunk
 * throws on a timestamp that is too large.
 */
export const isDated = ({ playBy, capturedAt }: Frame): boolean =>
  playBy !== -Infinity && Math.abs(capturedAt * 1000) <= Number.MAX_SAFE_INTEGER;
