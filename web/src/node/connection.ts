import type { PrivateWord } from "../audience/model";
import type { CaptionAction, CaptionNews } from "../captions/model";
import type { Deadline } from "../far/deadline";
import type { FieldLine } from "../field/field_line";
import type { RelayingChoice } from "../guest/pod/choice";
import { recall, remember } from "../memory";
import type { Overview } from "../overview/model";
import { Signal } from "../signal";
import type { Terms } from "../speech/messages";
import { fromNode, t } from "../words";
import { type Notice, request, RequestType, type TransferNotice } from "./messages";
import type {
  Attendance,
  Minutes,
  Action,
  Browsing,
  ChatMessage,
  Frame,
  MeetingState,
  Member,
  OwnFrame,
  PeerId,
  Playback,
  RateRange,
  Size,
  Status,
  Track,
  Watched,
} from "./model";
import { willPass } from "./refusals";

const MEMBERS_EVERY_MS = 200;
const REFUSAL_SHOWN_MS = 8000;
const [INSISTS_EVERY_MS, MOST_TRIES] = [500, 120];
// The page hears from its node or host at least twice a second.
const OUT_OF_TOUCH_MS = 3000;

/** The page's line to a node: its own, or as a guest somebody else's. It turns the node's times into the page's. */
export abstract class Connection {
  /** The node has forgotten what this page watches and sends, so say it again. */
  readonly opened = new Signal();
  readonly closed = new Signal();
  /** Another tab has taken the meeting from this one. */
  readonly displaced = new Signal();
  /** The node is still there. It comes before what the node has said. */
  readonly heard = new Signal();
  /** For pictures. Speech goes to its own thread, by `speechNode` or `openSpeechPort`. */
  readonly frame = new Signal<Frame>();
  readonly target = new Signal<number>();
  /** The most frames a second that the camera should send. Zero: no limit. */
  readonly frameRateLimit = new Signal<number>();
  /** The bytes of the largest frame of video that crosses in time. A larger one is still sent. Zero: not known. */
  readonly frameSizeLimit = new Signal<number>();
  /** True while nobody watches this camera large: its video is not to be sent. It begins again with a key frame. */
  readonly thumbnailOnly = new Signal<boolean>();
  readonly keyFrameWanted = new Signal<Size>();
  readonly trackRefused = new Signal();
  readonly members = new Signal<Member[]>();
  readonly status = new Signal<Status>();
  readonly invitation = new Signal<string>();
  readonly attendance = new Signal<Attendance>();
  readonly overview = new Signal<Overview>();
  readonly captions = new Signal<CaptionNews>();
  readonly meeting = new Signal<MeetingState>();
  readonly chat = new Signal<ChatMessage[]>();
  readonly words = new Signal<PrivateWord[]>();
  readonly transfer = new Signal<TransferNotice>();

  /** Whether the node's clock is known, and with it whether requests may be sent. */
  connected = false;
  /** The page has no node of its own. */
  abstract readonly isGuest: boolean;
  /** Tells this meeting from any other. A connection never passes from one to another. */
  abstract readonly meetingId: Promise<string>;
  /** Only a guest can use one. */
  readonly field: FieldLine | null = null;
  readonly deadline: Deadline | null = null;
  readonly relaying: RelayingChoice | null = null;
  /** The one that the user is shown. Nothing is sent to any other, whatever the node or the host believes. */
  audience = recall("audience") ?? 0;
  private movedAt = -Infinity;
  private readonly awaitingKey = new Set<Track>();
  private browsing: Browsing = {};
  private isLarge = false;
  private membersStale = false;
  private refused = { reason: "", at: -Infinity };
  private heardAt = -Infinity;

  constructor() {
    this.heard.listen(() => (this.heardAt = performance.now()));
  }

  /** Also tells two links of one meeting apart, which may lead to other doors. */
  get linkId(): Promise<string> {
    return this.meetingId;
  }

  /** What the node last said is still news. A frozen one stays connected. */
  get inTouch(): boolean {
    return this.connected && performance.now() - this.heardAt < OUT_OF_TOUCH_MS;
  }

  get isBridged(): boolean {
    return this.field?.on ?? false;
  }

  /** A guest who has yet to join is connected to no node, but may have found one. */
  get hasFoundMeeting(): boolean {
    return this.inTouch;
  }

  /** Where the speech's thread finds the page's own node. */
  get speechNode(): Terms["node"] {
    return undefined;
  }

  /** A guest's speech comes by this from now on. */
  openSpeechPort?(): MessagePort;

  /** Why the meeting cannot be reached, for the user; empty if it can. */
  abstract get problem(): string;

  /** The node's reason for a request that it has just refused. */
  get refusal(): string {
    return performance.now() - this.refused.at < REFUSAL_SHOWN_MS
      ? t("Tidemesh refused: {why}", { why: fromNode(this.refused.reason) })
      : "";
  }

  forgetRefusal(): void {
    this.refused.at = -Infinity;
  }

  setCamera(range: RateRange | null): void {
    this.changeSelf(request.setCamera(range));
  }
  setMicrophone(on: boolean): void {
    this.changeSelf(request.setMicrophone(on));
  }
  /** Frames that were refused meanwhile took no numbers, so each picture begins afresh. */
  speakTo(audience: number): void {
    remember("audience", (this.audience = audience));
    this.movedAt = performance.now();
    this.send(request.speakTo(audience));
    for (const size of ["video", "thumbnail"] as const) this.awaitingKey.add(size);
  }
  /** What was captured before a move is for the last audience. */
  protected isForAudience({ track, key, capturedAt }: OwnFrame): boolean {
    if (track === "speech") return capturedAt >= this.movedAt;
    if (key && capturedAt >= this.movedAt) this.awaitingKey.delete(track);
    if (this.awaitingKey.has(track)) this.keyFrameWanted.raise(track);
    return !this.awaitingKey.has(track);
  }
  /** The microphone has just given sound, whether or not anybody speaks. So much speech was lost before it. */
  abstract noteListening(lostMs: number): void;
  /** In dB of full scale. Among many open microphones, only the loudest are heard. */
  setSpeechLevel = (db: number): void => {
    if (this.field?.on) this.field.levelDb = db;
    else this.send(request.setSpeechLevel(db));
  };
  /** Before the camera is turned on, or viewers begin by taking its video. Zero: none. */
  setThumbnail = (kbps: number) => this.send(request.setThumbnail(kbps));
  watch(cameras: Watched[]): void {
    this.send(request.watch(cameras));
  }
  requestKeyFrame = (source: PeerId) => this.send(request.requestKeyFrame(source));
  setCap = (kbps: number | null) => this.send(request.setCap(kbps));
  setName(name: string): void {
    this.changeSelf(request.setName(name));
  }
  requestInvitation(): void {
    this.send(request.getInvitation());
  }
  requestOverview = (asked: object) => this.send(request.getOverview(asked));
  tellPlayback = (playback: Playback) => this.send(request.playback(playback));
  sendAboutFile(message: Uint8Array<ArrayBuffer>): void {
    this.send(message);
  }
  browse(change: Browsing): void {
    const before = JSON.stringify(this.browsing);
    this.browsing = { ...this.browsing, ...change };
    if (JSON.stringify(this.browsing) !== before) this.send(request.browse(this.browsing));
  }

  /** As `act`, but for a minute it tries again after a refusal that will pass. */
  async insist(action: Action, isWanted: () => boolean): Promise<boolean> {
    for (let tries = 1; isWanted(); tries++) {
      const before = this.refused;
      if (await this.act(action)) return true;
      const passes = this.connected && this.refused !== before && willPass(this.refused.reason);
      if (!passes || tries === MOST_TRIES) break;
      this.forgetRefusal();
      await new Promise((resume) => setTimeout(resume, INSISTS_EVERY_MS));
    }
    return false;
  }

  /** Says whether it was done. If not, `refusal` or `problem` has the reason. */
  abstract act(action: Action): Promise<boolean>;
  /** What is to end the captioner's open line if the page closes, for a page that could not `act` by then. */
  keepSpareCaption?(action: CaptionAction | null): void;
  /** Null if they are refused. */
  abstract fetchMinutes(action: Extract<Action, { do: "minutes" }>): Promise<Minutes | null>;
  abstract requestAttendance: () => void;
  abstract publish(frame: OwnFrame): void;
  protected abstract send(message: Uint8Array<ArrayBuffer>): void;

  protected followMeeting(): void {
    this.send(request.speakTo(this.audience));
    this.send(request.browse(this.browsing));
    this.send(request.getMembers());
    this.send(request.followMeeting());
  }

  private changeSelf(message: Uint8Array<ArrayBuffer>): void {
    this.send(message);
    this.refreshMembers();
  }

  protected handle(notice: Notice): void {
    switch (notice.type) {
      case "target":
        return this.target.raise(notice.kbps);
      case "frameRateLimit":
        return this.frameRateLimit.raise(notice.perSecond);
      case "frameSizeLimit":
        return this.frameSizeLimit.raise(notice.bytes);
      case "thumbnailOnly":
        return this.thumbnailOnly.raise(notice.on);
      case "keyFrameWanted":
        return this.keyFrameWanted.raise(notice.size);
      case "membersChanged":
        return this.refreshMembers();
      case "members":
        return this.members.raise(notice.members);
      case "status":
        return this.status.raise(notice.status);
      case "invitation":
        return this.invitation.raise(notice.text);
      case "captions":
        return this.captions.raise(notice.news);
      case "overview":
        return this.overview.raise(notice.overview);
      case "meeting":
        // In a large meeting `members` has only those who send.
        if (this.isLarge !== !!notice.state.listedUpTo) this.refreshMembers();
        this.isLarge = !!notice.state.listedUpTo;
        return this.meeting.raise(notice.state);
      case "chat":
        return this.chat.raise(notice.messages);
      case "words":
        return this.words.raise(notice.words.filter((word) => "id" in word));
      case "transfer":
      case "fileData":
        return this.transfer.raise(notice);
      case "refused":
        return this.noteRefusal(notice.request, notice.reason);
    }
  }

  /** Six hundred people joining at once make one request now and then, not six hundred. */
  private refreshMembers(): void {
    if (this.membersStale) return;
    this.membersStale = true;
    setTimeout(() => {
      this.membersStale = false;
      this.send(request.getMembers());
    }, MEMBERS_EVERY_MS);
  }

  protected noteRefusal(type: number, reason: string): void {
    // Viewers see a refused frame as a lost one, and ask for a key frame if they need it.
    if ([RequestType.publish, RequestType.setSpeechLevel, RequestType.gap].includes(type)) return;
    this.refused = { reason, at: performance.now() };
    if (type === RequestType.setCamera || type === RequestType.setMicrophone) this.trackRefused.raise();
    // Tidemesh was upgraded under this page, and has a newer one to serve.
    if (type === RequestType.hello) location.reload();
  }
}
