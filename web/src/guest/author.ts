// What a guest signs about itself: see "The meeting's log" and "Guests" in docs/protocol.md.

import type { OpenRooms } from "../audience/model";
import type { CaptionAction, CaptionLine } from "../captions/model";
import { sizeOf } from "../files/file_id";
import { recall, remember } from "../memory";
import { concat, fromHex, toHex, utf8, write } from "../node/bytes";
import type { Belongings, Goodbye } from "../remembered";
import { asTyped, MAX_MESSAGE_BYTES, MAX_NAME_BYTES } from "../text";
import type { Ballot } from "./ballots";
import { Goodbyes } from "./goodbyes";
import { type Bytes, deriveKey, Identity } from "./keys";
import type { Line } from "./line";
import { ask } from "./messages";
import type { Invitation } from "./invitation";
import { Satchel } from "./satchel";
import { ToldDate } from "./told_date";

/** Nodes follow no stamp beyond this plus today's date: see meeting/log.cpp. */
const LATEST_DATE = 253_402_300_799_000;
const [DATE_READINGS, DATES_DIFFER_BY_MS] = [120, 4000];
const [MOST_ORDER_BYTES, MEETINGS_KEPT] = [32 << 10, 8];
// More than a captioner ever sends again.
const LINKS_KEPT = 512;
const NUMBERED_LATE_WITHIN = 20;
const [SIGNAL, TICKET, GOODBYE, POST, BALLOT] = [12, 13, 33, 48, 55];
const [CHAT_SECTION, VISITS_SECTION, BADGES_SECTION] = [2, 3, 4];
const [CAPTION_DRAFT, CAPTION, SIGNALS_SECTION, CAPTIONS_SECTION] = [61, 62, 1, 5];
const [ROOM_CHOICE, LANGUAGE_CHOICE] = [73, 74];
const SIGNALS = ["hand", "camera", "present", "screen", "screen_only", "recording", "bridged"] as const;
export type SignalKind = (typeof SIGNALS)[number];

const { u8, u32, id, varint } = write;
const counted = (bytes: Uint8Array) => concat([varint(bytes.length), bytes]);
const label = (name: string) => counted(write.text(asTyped(name), MAX_NAME_BYTES));

export type DatedCaption = CaptionAction & Pick<CaptionLine, "order" | "time">;

const fieldsOf = ({ order, line, time, speaker, text }: DatedCaption): Uint8Array[] => [
  fromHex(order).reverse(),
  varint(line),
  varint(time),
  label(speaker),
  counted(utf8(text)),
];

const newSeries = (): { run: number; next: number } => ({
  run: crypto.getRandomValues(new Uint32Array(1))[0]!,
  next: 0,
});

/** As in src/meeting/captions.cpp: the line must not pass for one that is numbered by its end. */
function stampOf({ line, time, ago_ms }: DatedCaption): number {
  const date = time + ago_ms;
  return ago_ms > 0 && line >= date && line - date < NUMBERED_LATE_WITHIN ? line + 1 : date;
}

/** Signs this guest's passes and entries, and hands them to its host in the order of their making. */
export class Author {
  readonly satchel: Satchel;
  readonly goodbyes: Goodbyes;
  private readonly key: Bytes;
  /** Names the meeting in the browser's store, and gives nothing of it away. */
  private readonly meeting: string;
  private line: Line | null = null;
  private stamp = 0;
  private stay = 0;
  /** Its messages are numbered within this, so that every gap shows. */
  private series = newSeries();
  private saidAt = 0;
  private spareCaption: Bytes | null = null;
  private dateLeadMs = 0;
  private readonly membersDate = new ToldDate(() => performance.now(), DATE_READINGS);
  private queue: Promise<unknown> = Promise.resolve();
  private readonly signals = new Map<SignalKind, { on: boolean; stamp: number }>();
  /** The latest of each kind, as signed. The host that took it may die with it. */
  private readonly choices = new Map<number, Promise<Bytes>>();
  /** What the meeting has shown of its hand, since that was last signed. */
  private hand: "unseen" | "up" | "lowered" = "unseen";

  constructor(
    private readonly identity: Identity,
    private readonly invitation: Invitation,
    public name: string,
  ) {
    this.key = deriveKey(invitation.secret, "tidemesh 1 entry");
    this.meeting = toHex(deriveKey(invitation.secret, "tidemesh 1 goodbye"));
    this.satchel = new Satchel(this.meeting);
    this.goodbyes = new Goodbyes(this.meeting);
  }

  /** Asks a node to take it in, or its host to change its name. */
  arrive(line: Line): void {
    // It is down at a new host until it is restated.
    if (line !== this.line && this.hand === "up") this.hand = "unseen";
    if (line !== this.line) this.showOrders(line);
    this.line = line;
    this.repeatGoodbye(line);
    const { host, hostRun, run } = line.greeting!;
    const pass = concat([
      id(this.identity.id),
      u32(run),
      u32(hostRun),
      varint(this.nextStay()),
      label(this.name),
    ]);
    this.inTurn(async () => {
      const signature = await this.identity.sign(counted(utf8("tidemesh 1 pass")), this.key, id(host), pass);
      const proof = await this.identity.sign(utf8("tidemesh 1 arrival"), line.fingerprint, u32(run));
      line.send(ask.arrive(concat([pass, signature]), proof));
    });
  }

  /**
   * It ends every stay of this browser, in any tab. `closings` are those of the door under which it was in, if
   * this page has been in. It signs nothing yet, so a page that is closing can call it.
   */
  draftGoodbye(wasStopped: boolean, closings = this.goodbyes.last?.closings ?? []): Goodbye {
    return { meeting: this.meeting, stay: this.nextStay(), date: Date.now(), closings, wasStopped };
  }

  /** Ends its visit. */
  leave(host: Line | null): void {
    this.line = null;
    this.signals.clear();
    if (!host) return;
    this.repeatGoodbye(host);
    this.inTurn(async () => host.send(ask.leave()));
  }

  /** It may have had no host when it left, or one that has died since. No later stay is ended by it. */
  repeatGoodbye(line: Line): void {
    const goodbye = this.goodbyes.last;
    if (!goodbye) return;
    const knew = goodbye.closings.map((closing) => fromHex(closing).reverse());
    const fields = counted(
      concat([varint(goodbye.date), varint(knew.length), ...knew, u8(goodbye.wasStopped)]),
    );
    this.inTurn(async () =>
      line.send(await this.sign(goodbye.stay, u8(GOODBYE), u8(BADGES_SECTION), varint(1), fields)),
    );
  }

  /** Those that bear on this guest. Its next host may have missed them. */
  keepOrders(entries: Bytes): void {
    if (entries.length > MOST_ORDER_BYTES) return;
    const { meeting } = this;
    const others = (recall("guestOrders") ?? []).filter((each) => each.meeting !== meeting);
    remember("guestOrders", [{ meeting, entries: toHex(entries) }, ...others].slice(0, MEETINGS_KEPT));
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
    for (const choice of this.choices.values()) this.handIn(choice);
    for (const [kind, signal] of this.signals)
      if (signal.on)
        this.writeSignal(kind, true, (signal.stamp = signal.stamp ? signal.stamp + 1 : this.nextStamp()));
  }

  chooseRoom({ id: rooms, assignment }: OpenRooms, room: number): void {
    this.choose(ROOM_CHOICE, concat([fromHex(rooms).reverse(), varint(assignment), u8(room)]));
  }

  chooseLanguage(language: string): void {
    this.choose(LANGUAGE_CHOICE, counted(utf8(language)));
  }

  /** One that is passed on and never kept. */
  pass(kind: number, fields: Bytes): void {
    this.submit(this.nextStamp(), u8(kind), u8(SIGNALS_SECTION), varint(0), counted(fields));
  }

  followHand(isUp: boolean): void {
    if (isUp) this.hand = "up";
    else if (this.hand === "up") this.hand = "lowered";
  }

  setSignal(kind: SignalKind, on: boolean): void {
    // A hand may have been lowered by a chair meanwhile.
    if (kind !== "hand" && on === (this.signals.get(kind)?.on ?? false)) return;
    if (kind === "hand") this.hand = "unseen";
    const stamp = this.line ? this.nextStamp() : 0;
    this.signals.set(kind, { on, stamp });
    this.writeSignal(kind, on, stamp);
  }

  /** Its host has told the members' date. */
  followDate(date: number): void {
    this.membersDate.read(date);
    this.dateLeadMs = this.measureLead();
  }

  private measureLead(): number {
    const lead = this.membersDate.now() - Date.now();
    return Math.abs(lead) > DATES_DIFFER_BY_MS ? lead : 0;
  }

  /** Since the last reading the device may have slept, which stops the page's own clock, or been set right. */
  private get date(): number {
    const isStillWrong = this.dateLeadMs !== 0 && this.measureLead() !== 0;
    return Date.now() + (isStillWrong ? this.dateLeadMs : 0);
  }

  /** The next message begins another series, since that number will never be in the chat. */
  noteRefusal(): void {
    this.series = newSeries();
  }

  /** Signs a chat message that follows those with the ids `seen`, of which the last in the chat comes first.
   * Its stamp is its time. One in a working group has an enclosure in place of its text. */
  say(
    text: string,
    seen: string[] = [],
    file?: string,
    enclosure: Uint8Array = new Uint8Array(),
  ): { stamp: number; signed: Promise<Bytes>; send: () => void } {
    const words = write.text(asTyped(text, true), MAX_MESSAGE_BYTES);
    // The longest message has room for two.
    const [after = "", ...also] = seen.slice(0, 2 + Math.floor((MAX_MESSAGE_BYTES - words.length) / 8));
    const stamp = (this.saidAt = Math.max(this.saidAt + 1, this.date));
    // A file's message is not kept for the next page, so no other may count on its number.
    const series = file ? newSeries() : this.series;
    const fields = concat([
      u32(series.run),
      varint(series.next++),
      fromHex(after.padStart(16, "0")).reverse(),
      label(this.name),
      counted(words),
      ...(file ? [utf8("f"), fromHex(file.slice(0, 64)), u32(sizeOf(file))] : []),
      ...(also.length > 0
        ? [utf8("a"), varint(also.length), ...also.map((each) => fromHex(each).reverse())]
        : []),
      enclosure,
    ]);
    const signed = this.sign(stamp, u8(POST), u8(CHAT_SECTION), varint(0), counted(fields));
    return { stamp, signed, send: () => this.handIn(signed) };
  }

  /** To whoever is the host now. */
  handIn(signed: Bytes | Promise<Bytes>): void {
    const { line } = this;
    this.inTurn(async () => line?.send(await signed));
  }

  vote({ question, revision, choice }: Ballot): void {
    const fields = concat([fromHex(question).reverse(), varint(revision), u8(choice)]);
    this.submit(0, u8(BALLOT), u8(VISITS_SECTION), varint(0), counted(fields));
  }

  caption(caption: DatedCaption): void {
    if (!caption.done) {
      const fields = counted(concat(fieldsOf(caption)));
      return this.submit(this.nextStamp(), u8(CAPTION_DRAFT), u8(SIGNALS_SECTION), varint(1), fields);
    }
    const captions = this.chainWith(caption);
    this.satchel.keep({ captions });
    this.handIn(this.signCaption(caption, captions));
  }

  /** A page that is closing has no time to sign, so it keeps the end of its open line ready. */
  keepSpareCaption(caption: DatedCaption | null): void {
    const signed = caption && this.signCaption(caption, this.chainWith(caption));
    this.inTurn(async () => (this.spareCaption = await signed));
  }

  sendSpareCaption(): void {
    if (this.spareCaption) this.line?.send(this.spareCaption);
  }

  private signCaption(caption: DatedCaption, { after }: Belongings["captions"]): Promise<Bytes> {
    const fields = concat([...fieldsOf(caption), varint(new Map(after).get(caption.line)!)]);
    return this.sign(stampOf(caption), u8(CAPTION), u8(CAPTIONS_SECTION), varint(0), counted(fields));
  }

  /** Each line names the one before it, in whichever page that was typed, so that every gap shows. */
  private chainWith({ order, line }: DatedCaption): Belongings["captions"] {
    const kept = this.satchel.belongings.captions;
    const { after, last } = kept?.order === order ? kept : { after: [], last: 0 };
    const links = new Map(after.slice(-LINKS_KEPT));
    if (!links.has(line)) links.set(line, last);
    return { order, after: [...links], last: Math.max(last, line) };
  }

  private choose(kind: number, fields: Bytes): void {
    this.choices.set(kind, this.sign(this.nextStamp(), u8(kind), u8(SIGNALS_SECTION), varint(1), counted(fields)));
    this.handIn(this.choices.get(kind)!);
  }

  private showOrders(line: Line): void {
    const kept = recall("guestOrders")?.find(({ meeting }) => meeting === this.meeting);
    if (kept) line.send(ask.ownOrders(fromHex(kept.entries)));
  }

  private writeSignal(kind: SignalKind, on: boolean, stamp: number): void {
    if (this.line)
      this.submit(stamp, u8(SIGNAL), u8(SIGNALS.indexOf(kind)), u32(this.line.greeting!.run), u8(on));
  }

  /** No host has a say in it, so none can make this browser sign a pass that it cannot outdo. */
  private nextStay(): number {
    this.stay = Math.max(this.stay + 1, (recall("guestStay") ?? 0) + 1, Date.now());
    remember("guestStay", this.stay);
    return this.stay;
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

  inTurn(work: () => Promise<unknown>): void {
    this.queue = this.queue.then(work, work);
  }
}
