// Whoever has the meeting's secret can answer a guest, a removed member too. So each node proves its key, and the
// guest asks every other node that it has a line to whether that key is admitted.

import type { PeerId } from "../node/model";

const ASK_AGAIN_MS = 500;
// A node that answers pings and not this must not hold a guest up.
const WAIT_FOR_WORD_MS = 1000;
const FORGET_AFTER_MS = 30_000;
// One honest voice is enough against a node. Only so many of the link's own doors can outweigh it, since a
// liar can name any number of other doors.
const ENOUGH_DOORS = 2;
const MOST_ACCUSED = 8;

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
  inquire(about: PeerId): void;
}

interface Said {
  admitted: boolean | null;
  byLinksDoor: boolean;
  /** When it first said so, and when last. */
  since: number;
  at: number;
}

/** Knows which nodes a guest may take for its host. */
export class Witnesses<Line extends Witness> {
  private lines: Line[] = [];
  private readonly files = new Map<PeerId, { seenAt: number; said: Map<PeerId, Said> }>();
  private readonly times = new WeakMap<Line, { metAt: number; askedAt: number }>();
  private readonly checked = new WeakSet<Line>();
  private accused = new Set<PeerId>();
  private accusers = new Set<PeerId>();
  /** Those whose word the link's doors have outweighed. */
  private liars = new Set<PeerId>();
  private now = 0;

  constructor(private readonly isLinksDoor: (line: Line) => boolean) {}

  /** `lines` are all that answer. */
  tick(now: number, lines: Line[]): void {
    [this.now, this.lines] = [now, lines];
    for (const line of lines) {
      if (!this.times.has(line)) this.times.set(line, { metAt: now, askedAt: -Infinity });
      this.files.set(line.key, { seenAt: now, said: this.files.get(line.key)?.said ?? new Map() });
    }
    for (const line of lines) for (const word of line.words.splice(0)) this.note(line, word);
    this.forget();
    this.judge();
    for (const line of lines) {
      if (lines.every((other) => this.hasSpoken(other, line))) this.checked.add(line);
      this.ask(line);
    }
  }

  /** All the others have had their say, and none has spoken against it. */
  trusts(line: Line): boolean {
    return this.checked.has(line) && !this.distrusts(line);
  }

  distrusts({ key }: Line): boolean {
    return this.accused.has(key) || this.liars.has(key);
  }

  get isAnybodyAccused(): boolean {
    return this.accused.size > 0;
  }

  /** Some nodes accuse each other. Only the link's doors can settle that. */
  get inDispute(): boolean {
    return [...this.accusers].some((key) => this.accused.has(key));
  }

  /** Its line should stay open: it has yet to be checked or to speak, or it may be the one honest voice. */
  needs(line: Line): boolean {
    if (!this.checked.has(line) || (this.accusers.has(line.key) && this.accused.has(line.key))) return true;
    return !this.lines.every((other) => this.hasSpoken(line, other));
  }

  private wordOf(by: Line, about: PeerId): Said | undefined {
    const said = this.files.get(about)?.said.get(by.key);
    return said && said.at >= this.times.get(by)!.metAt ? said : undefined;
  }

  private hasSpoken(by: Line, about: Line): boolean {
    const bothMetAt = Math.max(this.times.get(by)!.metAt, this.times.get(about)!.metAt);
    const said = this.wordOf(by, about.key);
    return (
      by.key === about.key ||
      (said !== undefined && said.at >= bothMetAt) ||
      this.now - bothMetAt > WAIT_FOR_WORD_MS
    );
  }

  private note(by: Line, { about, admitted }: Word): void {
    const said = this.files.get(about)?.said;
    const before = said?.get(by.key);
    const since = before?.admitted === admitted ? before.since : this.now;
    said?.set(by.key, { admitted, byLinksDoor: this.isLinksDoor(by), since, at: this.now });
  }

  private forget(): void {
    for (const [key, { seenAt, said }] of this.files) {
      if (this.now - seenAt > FORGET_AFTER_MS) this.files.delete(key);
      for (const [by, { at }] of said) if (this.now - at > FORGET_AFTER_MS) said.delete(by);
    }
  }

  private judge(): void {
    const charges = [...this.files].flatMap(([about, { said }]) =>
      [...said]
        .filter(([, word]) => word.admitted === false)
        .map(([by, { since }]) => ({ about, by, since })),
    );
    this.liars = new Set(
      charges.filter(({ about, since }) => this.isCleared(about, since)).map(({ by }) => by),
    );
    const standing = charges.filter(({ by }) => !this.liars.has(by));
    this.accused = new Set(standing.map(({ about }) => about));
    this.accusers = new Set(standing.map(({ by }) => by));
  }

  /** What the doors said before the charge may be older than a removal. */
  private isCleared(key: PeerId, chargedAt: number): boolean {
    const doors = [...this.files.get(key)!.said.values()].filter(({ byLinksDoor }) => byLinksDoor);
    const ayes = doors.filter(({ admitted, at }) => admitted && at > chargedAt + ASK_AGAIN_MS).length;
    return ayes >= ENOUGH_DOORS && ayes > doors.filter(({ admitted }) => admitted === false).length;
  }

  private ask(line: Line): void {
    const times = this.times.get(line)!;
    const due = this.now - times.askedAt >= ASK_AGAIN_MS;
    if (due) times.askedAt = this.now;
    const present = this.lines.filter((other) => due || !this.hasSpoken(line, other)).map(({ key }) => key);
    const accused = due ? [...this.accused].slice(-MOST_ACCUSED) : [];
    for (const key of new Set([...present, ...accused]))
      if (key !== line.key || this.accused.has(key)) line.inquire(key);
  }
}
