import { remember } from "../memory";
import { withholdScripts } from "../scripts";
import { contain } from "../signal";
import type { Terms } from "../speech/messages";
import { type Label, t } from "../words";
import { NodeClock, readClocks, type Reading } from "./clock";
import { Connection } from "./connection";
import { sessionAddress } from "./keys";
import { type Notice, readNotices, request, RequestType } from "./messages";
import type { Action, Attendance, Minutes, OwnFrame } from "./model";
import { NodeProof } from "./proof";

const RECONNECT_MS = 500;
const TALLY_MS = 250;
const POLL_MS = 500;
// A node that leaves this many polls unanswered is frozen. Nothing more is queued for it until it answers.
const MAX_UNANSWERED = 8;
const MAX_UNSENT_BYTES = 2_000_000;

const PROBLEMS = {
  gone: "Tidemesh is not running on this computer. Run “tidemesh join” to start it again, and this page will carry on by itself.",
  frozen: "Tidemesh on this computer is not answering. This page will carry on when it does.",
  stranger:
    "This address no longer opens the meeting. Use the one that Tidemesh printed when it last started.",
} as const;

const socketAddress = (): string => sessionAddress("api").replace(/^http/, "ws");

/** The line to the node on this computer. It reconnects for as long as that is in the same meeting. */
export class LocalConnection extends Connection {
  readonly isGuest = false;
  private identify!: (meeting: string) => void;
  readonly meetingId = new Promise<string>((known) => (this.identify = known));
  private firstMeeting: string | undefined;
  private abandoned = false;
  private socket!: WebSocket;
  private polledAt = 0;
  private talliedAt = 0;
  private clock = new NodeClock();
  private clockAsked: Reading[] = [];
  /** Told what their actions gave, or null if they were not done, in the order asked. */
  private acting: ((done: string | null) => void)[] = [];
  private attendanceSoFar: Attendance | null = null;
  private lost: Label | "" = "";
  private readonly proof: NodeProof;

  constructor(page: URL) {
    super();
    this.proof = new NodeProof(page);
    this.connect();
    setInterval(() => this.poll(), POLL_MS);
  }

  get problem(): string {
    return this.clockAsked.length >= MAX_UNANSWERED ? t(PROBLEMS.frozen) : this.lost && t(this.lost);
  }

  override get speechNode(): Terms["node"] {
    return { address: socketAddress(), clock: this.clock };
  }

  async act(action: Action): Promise<boolean> {
    return (await this.answerTo(action)) !== null;
  }

  /** The verdict comes first, since the rows only grow. */
  requestAttendance = async (): Promise<void> => {
    if (this.attendanceSoFar) return;
    this.attendanceSoFar = { csv: "", verdict: "partial" };
    const answer = await this.answerTo({ do: "confirm", what: "attendance" });
    const told = answer ? (JSON.parse(answer) as { verdict: Attendance["verdict"] }) : null;
    this.attendanceSoFar = told && { csv: "", verdict: told.verdict };
    if (answer) this.send(request.getAttendancePart());
  };

  private takeAttendance(part: string): void {
    const soFar = this.attendanceSoFar;
    if (!soFar) return;
    soFar.csv += part;
    if (part) return this.send(request.getAttendancePart());
    this.attendanceSoFar = null;
    this.attendance.raise(soFar);
  }

  async fetchMinutes(action: Action): Promise<Minutes | null> {
    return JSON.parse((await this.answerTo(action)) ?? "null") as Minutes | null;
  }

  /** As `act`, with the JSON of what it gave, or null. */
  private answerTo(action: Action): Promise<string | null> {
    if (!this.connected) return Promise.resolve(null);
    this.send(request.act(action));
    return new Promise((answer) => this.acting.push(answer));
  }

  publish(frame: OwnFrame): void {
    if (!this.connected || !this.isForAudience(frame)) return;
    // Frames name their references by counting, so a line that drops one must start afresh.
    if (this.socket.bufferedAmount > MAX_UNSENT_BYTES) return this.socket.close();
    const now = performance.now();
    this.send(request.publish(frame, now - frame.capturedAt, this.clock.nodeNow(now)));
  }

  /** Recorders go by these tallies. They need no timer, which a hidden page may run only once a minute. */
  override noteListening(lostMs: number): void {
    if (lostMs > 0) this.send(request.speechGap(lostMs));
    if (performance.now() - this.talliedAt > TALLY_MS) {
      this.talliedAt = performance.now();
      this.send(request.tally());
    }
    if (performance.now() - this.polledAt > 2 * POLL_MS) this.poll();
  }

  protected send(message: Uint8Array<ArrayBuffer>): void {
    if (this.connected && this.socket.readyState === WebSocket.OPEN) this.socket.send(message);
  }

  private connect(): void {
    withholdScripts(false);
    this.socket = new WebSocket(socketAddress());
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => {
      this.socket.send(request.hello());
      this.poll();
    };
    this.socket.onmessage = ({ data }) => {
      this.heard.raise();
      for (const notice of readNotices(new Uint8Array(data)))
        if (!this.abandoned) contain(() => this.handle(notice));
    };
    this.socket.onclose = () => {
      withholdScripts(true);
      this.connected = false;
      this.clock = new NodeClock();
      this.clockAsked = [];
      for (const answer of this.acting.splice(0)) answer(null);
      this.attendanceSoFar = null;
      this.thumbnailOnly.raise(false);
      this.closed.raise();
      if (!this.abandoned) void this.waitForNode();
    };
  }

  /** Asks by HTTP, because a WebSocket hides why it failed, and browsers slow down one that keeps failing. */
  private async waitForNode(): Promise<void> {
    for (;;) {
      await new Promise((resume) => setTimeout(resume, RECONNECT_MS));
      const verdict = await this.proof.check();
      if (verdict === "proven") return this.connect();
      this.lost = PROBLEMS[verdict];
    }
  }

  private poll(): void {
    this.polledAt = performance.now();
    if (this.socket.readyState !== WebSocket.OPEN || this.clockAsked.length >= MAX_UNANSWERED) return;
    this.clockAsked.push(readClocks());
    // In this order, so that the meeting is known before the clock lets anything be sent.
    this.socket.send(request.getStatus());
    this.socket.send(request.getClock());
  }

  protected override handle(notice: Notice): void {
    if (notice.type === "frame") return this.frame.raise(this.clock.date(notice.frame, readClocks()));
    if (notice.type === "clock") return this.readClock(notice.now);
    if (notice.type === "status") {
      const { meeting = "" } = notice.status;
      this.identify((this.firstMeeting ??= meeting));
      if (meeting !== this.firstMeeting) return this.abandon();
    }
    super.handle(notice);
    if (notice.type === "done" || (notice.type === "refused" && notice.request === RequestType.act))
      this.acting.shift()?.(notice.type === "done" ? notice.text : null);
    if (notice.type === "attendance") this.takeAttendance(notice.text);
  }

  /** One address serves every meeting of a node. Nothing that this page has or does belongs in the next. */
  private abandon(): void {
    this.abandoned = true;
    this.socket.close();
    remember("joined", false);
    location.reload();
  }

  private readClock(nodeMs: number): void {
    this.clock.learn(this.clockAsked.shift()!, nodeMs, performance.now());
    if (this.connected) return;
    this.connected = true;
    this.lost = "";
    this.followMeeting();
    this.opened.raise();
  }
}
