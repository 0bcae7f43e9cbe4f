// What a guest signs about itself: see "The meeting's log" and "Guests" in docs/protocol.md.

import { concat, utf8, write } from "../node/bytes";
import { asTyped, MAX_MESSAGE_BYTES, MAX_NAME_BYTES } from "../text";
import { type Bytes, deriveKey, Identity } from "./keys";
import type { Line } from "./line";
import { ask } from "./messages";
import type { Invitation } from "./invitation";

/** A guest who finds another host sooner has not left. */
const LONGEST_ABSENCE_MS = 60_000;
/** The pages of a roll do not all come at once. */
const SHUT_OUT_AFTER_MS = 5000;
/** Nodes take no stamp beyond this plus today's date: see meeting/log.cpp. */
const LATEST_DATE = 253_402_300_799_000;
const [SIGNAL, TICKET, CHAT, VISIT] = [12, 13, 14, 15];
const SIGNALS = ["hand", "camera", "present", "screen", "screen_only"] as const;
export type SignalKind = (typeof SIGNALS)[number];

const { u8, u32, id, varint } = write;
const counted = (bytes: Uint8Array) => concat([varint(bytes.length), bytes]);
const label = (name: string) => counted(write.text(asTyped(name), MAX_NAME_BYTES));

/** Signs this guest's passes and entries, and hands them to its host in the order of their making. */
export class Author {
  private readonly key: Bytes;
  private line: Line | null = null;
  private stamp = 0;
  private arrived = 0;
  private shutOut = 0;
  /** When it last heard from a host that had taken it in, and that it has lost. */
  private absentSince = 0;
  private queue: Promise<unknown> = Promise.resolve();
  private readonly signals = new Map<SignalKind, { on: boolean; stamp: number }>();
  /** What the meeting has shown of its hand, since that was last signed. */
  private hand: "unseen" | "up" | "lowered" = "unseen";

  constructor(
    private readonly identity: Identity,
    private readonly invitation: Invitation,
    public name: string,
  ) {
    this.key = deriveKey(invitation.secret, "tidemesh 1 entry");
  }

  /** Asks a node to take it in, or its host to change its name. */
  arrive(line: Line): void {
    // It is down at a new host until it is restated.
    if (line !== this.line && this.hand === "up") this.hand = "unseen";
    this.line = line;
    const { host, hostRun, run } = line.greeting!;
    const pass = concat([
      id(this.identity.id),
      u32(run),
      u32(hostRun),
      varint(this.nextStamp()),
      label(this.name),
    ]);
    this.inTurn(async () => {
      const signature = await this.identity.sign(counted(utf8("tidemesh 1 pass")), this.key, id(host), pass);
      const proof = await this.identity.sign(utf8("tidemesh 1 arrival"), line.fingerprint, u32(run));
      line.send(ask.arrive(concat([pass, signature]), proof));
    });
  }

  loseHost(): void {
    this.absentSince = this.line?.heardDate ?? 0;
  }

  /** A node that only refuses it is no company, however well it answers. */
  beTakenIn(): void {
    if (Date.now() - this.absentSince > LONGEST_ABSENCE_MS) this.arrived = this.shutOut = 0;
  }

  showTicket(): void {
    const { line, identity } = this;
    const [seed, stamp] = [this.invitation.ticket, this.nextStamp()];
    if (!seed) return;
    this.inTurn(async () => {
      const ticket = await Identity.of(seed);
      line?.send(await this.sign(stamp, u8(TICKET), id(ticket.id), await ticket.sign(id(identity.id))));
    });
  }

  /** Says all again at a new host. A raised hand or a camera keeps its place in the line. */
  restate(): void {
    if (this.hand === "lowered") this.signals.delete("hand");
    this.hand = "unseen";
    for (const [kind, signal] of this.signals)
      if (signal.on)
        this.writeSignal(kind, true, (signal.stamp = signal.stamp ? signal.stamp + 1 : this.nextStamp()));
    this.noteVisit();
  }

  followHand(isUp: boolean): void {
    if (isUp) this.hand = "up";
    else if (this.hand === "up") this.hand = "lowered";
  }

  noteShutOut(): void {
    if (this.arrived) this.shutOut ||= Date.now();
  }

  noteVisit(): void {
    if (!this.line) return;
    const write = (run: number, left: number) =>
      this.submit(
        this.nextStamp(),
        u8(VISIT),
        u32(run),
        label(this.name),
        varint(this.arrived),
        varint(left),
      );
    // The log holds one visit for each run, so the one that has ended moves to a run that is made up for it.
    const hasEnded = this.shutOut !== 0 && Date.now() - this.shutOut > SHUT_OUT_AFTER_MS;
    if (hasEnded) write(crypto.getRandomValues(new Uint32Array(1))[0]!, this.shutOut);
    if (hasEnded || !this.arrived) this.arrived = Date.now();
    this.shutOut = 0;
    write(this.line.greeting!.run, 0);
  }

  setSignal(kind: SignalKind, on: boolean): void {
    // A hand may have been lowered by a chair meanwhile.
    if (kind !== "hand" && on === (this.signals.get(kind)?.on ?? false)) return;
    if (kind === "hand") this.hand = "unseen";
    const stamp = this.line ? this.nextStamp() : 0;
    this.signals.set(kind, { on, stamp });
    this.writeSignal(kind, on, stamp);
  }

  /** Signs a chat message. `send` hands it to whoever is the host by then. */
  say(text: string): { stamp: number; send: () => void } {
    const stamp = this.nextStamp();
    const message = this.sign(
      stamp,
      u8(CHAT),
      varint(Date.now()),
      label(this.name),
      counted(write.text(asTyped(text, true), MAX_MESSAGE_BYTES)),
    );
    const send = () => {
      const { line } = this;
      this.inTurn(async () => line?.send(await message));
    };
    return { stamp, send };
  }

  private writeSignal(kind: SignalKind, on: boolean, stamp: number): void {
    if (this.line)
      this.submit(stamp, u8(SIGNAL), u8(SIGNALS.indexOf(kind)), u32(this.line.greeting!.run), u8(on));
  }

  /** By the meeting's clock, since a phone's may be wrong. */
  private nextStamp(): number {
    const told = Math.min(this.line?.stamp ?? 0, LATEST_DATE + Date.now());
    return (this.stamp = Math.max(this.stamp + 1, told));
  }

  private submit(stamp: number, ...body: Uint8Array[]): void {
    const { line } = this;
    this.inTurn(async () => line?.send(await this.sign(stamp, ...body)));
  }

  private async sign(stamp: number, ...body: Uint8Array[]): Promise<Bytes> {
    const entry = concat([id(this.identity.id), varint(stamp), ...body]);
    return ask.submit(concat([entry, await this.identity.sign(this.key, entry)]));
  }

  private inTurn(work: () => Promise<unknown>): void {
    this.queue = this.queue.then(work, work);
  }
}
