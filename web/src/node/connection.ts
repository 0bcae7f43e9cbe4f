import { Signal } from "../signal";
import { NodeClock, readClocks, type Reading } from "./clock";
import { type Notice, readNotices, request, RequestType } from "./messages";
import type {
  Action,
  ChatMessage,
  Frame,
  MeetingState,
  Member,
  OwnFrame,
  PeerId,
  RateRange,
  Size,
  Status,
  Watched,
} from "./model";

const RECONNECT_MS = 500;
const POLL_MS = 500;
// A node that leaves this many polls unanswered is frozen. Nothing more is queued for it until it answers.
const MAX_UNANSWERED = 8;
const MEMBERS_EVERY_MS = 200;
const REFUSAL_SHOWN_MS = 8000;
const MAX_UNSENT_BYTES = 2_000_000;

const PROBLEMS = {
  gone: "Tidemesh is not running on this computer. Run “tidemesh join” to start it again, and this page will carry on by itself.",
  frozen: "Tidemesh on this computer is not answering. This page will carry on when it does.",
  stranger:
    "This address no longer opens the meeting. Use the one that Tidemesh printed when it last started.",
};

/** The page's line to its own node. It reconnects for ever, and turns the node's times into the page's. */
export class Connection {
  /** The node has forgotten what this page watches and sends, so say it again. */
  readonly opened = new Signal();
  readonly closed = new Signal();
  readonly frame = new Signal<Frame>();
  readonly target = new Signal<number>();
  readonly keyFrameWanted = new Signal<Size>();
  readonly trackRefused = new Signal();
  readonly members = new Signal<Member[]>();
  readonly status = new Signal<Status>();
  readonly invitation = new Signal<string>();
  readonly attendance = new Signal<string>();
  readonly meeting = new Signal<MeetingState>();
  readonly chat = new Signal<ChatMessage[]>();

  /** Whether the node's clock is known, and with it whether requests may be sent. */
  connected = false;
  private socket!: WebSocket;
  private clock = new NodeClock();
  private clockAsked: Reading[] = [];
  /** Told whether their actions were done, in the order asked. */
  private acting: ((done: boolean) => void)[] = [];
  private membersStale = false;
  private lost = "";
  private refused = { reason: "", at: -Infinity };

  constructor(private readonly url: URL) {
    this.connect();
    setInterval(() => this.poll(), POLL_MS);
  }

  /** Why the node cannot be reached, for the user; empty if it can. */
  get problem(): string {
    return this.clockAsked.length >= MAX_UNANSWERED ? PROBLEMS.frozen : this.lost;
  }

  /** The node's reason for a request that it has just refused. */
  get refusal(): string {
    return performance.now() - this.refused.at < REFUSAL_SHOWN_MS ? this.refused.reason : "";
  }

  setCamera = (range: RateRange | null) => this.changeSelf(request.setCamera(range));
  setMicrophone = (on: boolean) => this.changeSelf(request.setMicrophone(on));
  /** Before the camera is turned on, or viewers begin by taking its video. Zero: none. */
  setThumbnail = (kbps: number) => this.send(request.setThumbnail(kbps));
  watch = (cameras: Watched[]) => this.send(request.watch(cameras));
  requestKeyFrame = (source: PeerId) => this.send(request.requestKeyFrame(source));
  setCap = (kbps: number | null) => this.send(request.setCap(kbps));
  setName = (name: string) => this.changeSelf(request.setName(name));
  requestInvitation = () => this.send(request.getInvitation());
  requestAttendance = () => this.send(request.getAttendance());

  /** Says whether it was done. If not, `refusal` or `problem` has the reason. */
  act(action: Action): Promise<boolean> {
    if (!this.connected) return Promise.resolve(false);
    this.send(request.act(action));
    return new Promise((answer) => this.acting.push(answer));
  }

  publish(frame: OwnFrame): void {
    if (!this.connected) return;
    // Frames name their references by counting, so a line that drops one must start afresh.
    if (this.socket.bufferedAmount > MAX_UNSENT_BYTES) return this.socket.close();
    const now = performance.now();
    this.send(request.publish(frame, now - frame.capturedAt, this.clock.nodeNow(now)));
  }

  private changeSelf(message: Uint8Array<ArrayBuffer>): void {
    this.send(message);
    this.refreshMembers();
  }

  private send(message: Uint8Array<ArrayBuffer>): void {
    if (this.connected && this.socket.readyState === WebSocket.OPEN) this.socket.send(message);
  }

  private connect(): void {
    this.socket = new WebSocket(this.url.href.replace(/^http/, "ws"));
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => {
      this.socket.send(request.hello());
      this.poll();
    };
    this.socket.onmessage = ({ data }) => {
      for (const notice of readNotices(new Uint8Array(data))) this.handle(notice);
    };
    this.socket.onclose = () => {
      this.connected = false;
      this.clock = new NodeClock();
      this.clockAsked = [];
      for (const answer of this.acting.splice(0)) answer(false);
      this.closed.raise();
      void this.waitForNode();
    };
  }

  /** Asks by HTTP, because a WebSocket hides why it failed, and browsers slow down one that keeps failing. */
  private async waitForNode(): Promise<void> {
    for (;;) {
      await new Promise((resume) => setTimeout(resume, RECONNECT_MS));
      const answer = await fetch(new URL(".", this.url)).catch(() => null);
      if (answer?.ok) return this.connect();
      this.lost = answer ? PROBLEMS.stranger : PROBLEMS.gone;
    }
  }

  private poll(): void {
    if (this.socket.readyState !== WebSocket.OPEN || this.clockAsked.length >= MAX_UNANSWERED) return;
    this.clockAsked.push(readClocks());
    this.socket.send(request.getClock());
    this.socket.send(request.getStatus());
  }

  private handle(notice: Notice): void {
    switch (notice.type) {
      case "frame":
        return this.frame.raise(this.onPageClock(notice.frame));
      case "clock":
        return this.readClock(notice.now);
      case "target":
        return this.target.raise(notice.kbps);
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
      case "attendance":
        return this.attendance.raise(notice.text);
      case "meeting":
        return this.meeting.raise(notice.state);
      case "chat":
        return this.chat.raise(notice.messages);
      case "done":
        return this.acting.shift()?.(true);
      case "refused":
        return this.noteRefusal(notice.request, notice.reason);
    }
  }

  private onPageClock(frame: Frame): Frame {
    const now = readClocks();
    frame.capturedAt = this.clock.toPage(frame.capturedAt, now);
    frame.playBy = this.clock.toPage(frame.playBy, now);
    return frame;
  }

  private readClock(nodeMs: number): void {
    this.clock.learn(this.clockAsked.shift()!, nodeMs, performance.now());
    if (this.connected) return;
    this.connected = true;
    this.lost = "";
    this.send(request.getMembers());
    this.send(request.followMeeting());
    this.opened.raise();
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

  private noteRefusal(type: number, reason: string): void {
    // Viewers see a refused frame as a lost one, and ask for a key frame if they need it.
    if (type === RequestType.publish) return;
    this.refused = { reason: `Tidemesh refused: ${reason}`, at: performance.now() };
    if (type === RequestType.act) this.acting.shift()?.(false);
    if (type === RequestType.setCamera || type === RequestType.setMicrophone) this.trackRefused.raise();
    // Tidemesh was upgraded under this page, and has a newer one to serve.
    if (type === RequestType.hello) location.reload();
  }
}
