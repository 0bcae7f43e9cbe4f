// Whoever has the meeting's secret can answer a guest, a removed member too. So each node proves its key, and the
// guest asks every other node that it has a line to whether that key is admitted. Any of them may be lying, or
// behind, so a charge counts only if the signed orders bear it out, with those that the accused shows.

import type { PeerId } from "../node/model";
import { type Order, Orders } from "./orders";

const ASK_AGAIN_MS = 500;
// On a thin line, where that would take 8 kbit/s. The second is for a question that has had no answer.
const [THRIFTY_AGAIN_MS, THRIFTY_REPEAT_MS] = [10_000, 1000];
// A node that answers pings and not this must not hold a guest up for long. A charge's orders take a few packets.
const WAIT_FOR_WORD_MS = 3000;
// For a door of the link that is catching up, and may be about to hear of a removal.
const WAIT_FOR_CATCHING_UP_MS = 10_000;
const FORGET_AFTER_MS = 30_000;
const MOST_ABSENT = 8;

export interface Word {
  about: PeerId;
  /** Null: it cannot tell. */
  admitted: boolean | null;
}

/** As much of a line that answers as this needs. */
export interface Witness {
  /** Proved. */
  readonly key: PeerId;
  /** Those that have come since it was last emptied. */
  readonly words: Word[];
  /** All that its words have rested on. Asked about itself, a node shows why it is admitted. */
  readonly orders: Order[];
  inquire(about: PeerId): void;
}

interface Said {
  admitted: boolean | null;
  at: number;
  orders: Order[];
}

/** Knows which nodes a guest may take for its host. */
export class Witnesses<Line extends Witness> {
  isThrifty = false;
  private lines: Line[] = [];
  private readonly files = new Map<PeerId, { seenAt: number; said: Map<PeerId, Said> }>();
  private readonly times = new WeakMap<Line, { metAt: number; askedAt: number }>();
  private readonly checked = new WeakSet<Line>();
  /** Since when it has been asked why it is admitted, as a likely host. */
  private readonly summonedAt = new WeakMap<Line, number>();
  /** Some node has spoken against them. */
  private charged: PeerId[] = [];
  /** The orders bear that out. */
  private shutOut: PeerId[] = [];
  /** They do by the date of a member who made it, though not by this machine's. */
  private lapsed: PeerId[] = [];
  private now = 0;

  constructor(private readonly isLinksDoor: (line: Line) => boolean) {}

  /** `lines` are all that answer. */
  tick(now: number, lines: Line[], host: Line | null): void {
    [this.now, this.lines] = [now, lines];
    for (const line of lines) {
      if (!this.times.has(line)) this.times.set(line, { metAt: now, askedAt: -Infinity });
      this.files.set(line.key, { seenAt: now, said: this.files.get(line.key)?.said ?? new Map() });
    }
    for (const { key, words, orders } of lines)
      for (const { about, admitted } of words.splice(0))
        this.files.get(about)?.said.set(key, { admitted, at: now, orders });
    this.forget();
    this.judge();
    for (const line of lines) {
      if (lines.every((other) => this.hasSpoken(other, line))) this.checked.add(line);
      this.ask(line, line === host);
    }
  }

  /** All the others have had their say, and nothing stands against it. */
  trusts(line: Line): boolean {
    return this.checked.has(line) && !this.distrusts(line);
  }

  /** Asks it for its defence, and says whether that is in. Without one, an old order could drive its guest away. */
  summon(line: Line): boolean {
    if (!this.summonedAt.has(line)) {
      this.summonedAt.set(line, this.now);
      line.inquire(line.key);
    }
    return !!this.wordOf(line, line.key) || this.now - this.summonedAt.get(line)! > WAIT_FOR_WORD_MS;
  }

  distrusts({ key }: Line): boolean {
    return this.shutOut.includes(key);
  }

  /** Either date may be wrong, or the member lying. So any other host is better, but this is better than none. */
  doubts({ key }: Line): boolean {
    return this.lapsed.includes(key);
  }

  get isAnybodyShutOut(): boolean {
    return this.shutOut.length > 0;
  }

  /** Its line should stay open: it has yet to be checked, or to speak. */
  needs(line: Line): boolean {
    if (!this.checked.has(line) || !this.lines.every((other) => this.hasSpoken(line, other))) return true;
    return (
      this.isLinksDoor(line) &&
      this.now - this.times.get(line)!.metAt < WAIT_FOR_CATCHING_UP_MS &&
      this.lines.some((other) => other !== line && this.wordOf(line, other.key)?.admitted === null)
    );
  }

  private wordOf(by: Line, about: PeerId): Said | undefined {
    return this.files.get(about)?.said.get(by.key);
  }

  private hasSpoken(by: Line, about: Line): boolean {
    const bothMetAt = Math.max(this.times.get(by)!.metAt, this.times.get(about)!.metAt);
    return (
      (by.key === about.key && !this.charged.includes(by.key)) ||
      (this.wordOf(by, about.key)?.at ?? -Infinity) >= bothMetAt ||
      this.now - bothMetAt > WAIT_FOR_WORD_MS
    );
  }

  private forget(): void {
    for (const [key, { seenAt, said }] of this.files) {
      if (this.now - seenAt > FORGET_AFTER_MS) this.files.delete(key);
      for (const [by, { at }] of said) if (this.now - at > FORGET_AFTER_MS) said.delete(by);
    }
  }

  private judge(): void {
    const saidOf = (key: PeerId) => [...this.files.get(key)!.said.values()];
    this.charged = [...this.files.keys()].filter((key) =>
      saidOf(key).some(({ admitted }) => admitted === false),
    );
    this.shutOut = this.charged.filter((key) =>
      new Orders(saidOf(key).flatMap(({ orders }) => orders)).shutOut(key, Date.now()),
    );
    this.lapsed = this.charged.filter((key) => !this.shutOut.includes(key) && this.isSaidToHaveLapsed(key));
  }

  /** A node that shows the certificate, and accuses its holder all the same, says that it has expired. */
  private isSaidToHaveLapsed(key: PeerId): boolean {
    const said = [...this.files.get(key)!.said];
    const all = new Orders(said.flatMap(([, { orders }]) => orders));
    const certificate = all.membership(key);
    if (!certificate || !all.shutOut(key, Infinity)) return false;
    return said.some(
      ([by, { admitted, orders }]) =>
        admitted === false &&
        !this.shutOut.includes(by) &&
        orders.some(({ fingerprint }) => fingerprint === certificate.fingerprint),
    );
  }

  /** The host's defence is kept ready, so that a false charge does not cost the guest a move. */
  private ask(line: Line, isHost: boolean): void {
    const times = this.times.get(line)!;
    const hasAnswered = (): boolean => this.lines.every((other) => this.hasSpoken(line, other));
    if (this.isThrifty && this.now - times.askedAt < (hasAnswered() ? THRIFTY_AGAIN_MS : THRIFTY_REPEAT_MS))
      return;
    const due = this.now - times.askedAt >= ASK_AGAIN_MS;
    if (due) times.askedAt = this.now;
    const present = this.lines.filter((other) => due || !this.hasSpoken(line, other)).map(({ key }) => key);
    const absent = due ? this.shutOut.slice(-MOST_ABSENT) : [];
    for (const key of new Set([...present, ...absent]))
      if (key !== line.key || isHost || this.summonedAt.has(line) || this.charged.includes(key))
        line.inquire(key);
  }
}
