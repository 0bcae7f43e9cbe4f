import { Signal } from "../signal";
import { type Company, type Door, nameOf } from "./messages";
import { type Calls, type Command, give, readCommands, type Roaming } from "./roaming";
import { type Witness, Witnesses } from "./witnesses";

// These two follow src/roaming.
export const TICK_MS = 25;
const STAGES = ["dialling", "reached", "greeted", "answers", "closed"] as const;

const PONG_IS_FRESH_MS = 300;
const WITNESSES_MS = 90;
// No way round the earth takes so long, but one by satellite does. Such a line is spared before its user says so.
const THIN_ABOVE_MS = 500;
// A witness that has missed so many pings, for so long, is not waited for.
const [SILENT_PINGS, SILENCE_MS] = [3, 300];

/** As much of a line as the choice needs. */
export interface Candidate extends Witness {
  readonly door: Door;
  readonly greeting: { hostRun: number; doors: Door[] } | null;
  /** Those that have come since it was last emptied. */
  readonly referrals: Door[][];
  readonly company: Company;
  readonly heardAt: number;
  readonly receivedAt: number;
  readonly unanswered: number;
  readonly reached: boolean;
  readonly answers: boolean;
  readonly closed: boolean;
  readonly rttMs: number;
  readonly priceMs: number;
  readonly standbyPriceMs?: number;
  readonly needKbps: number;
  readonly mostQueue?: { ms: number; at: number };
  greet(openOnly: boolean): void;
  ping(needKbps: number, mostQueuesMs: number[], hostRun?: number): void;
  restart(door: Door): void;
  close(): void;
}

function stageOf(line: Candidate | null): (typeof STAGES)[number] {
  if (!line || line.closed) return "closed";
  if (line.greeting) return line.answers ? "answers" : "greeted";
  return line.reached ? "reached" : "dialling";
}

const hashOf = (text: string): number =>
  [...text].reduce((sum, each) => (31 * sum + each.charCodeAt(0)) >>> 0, 0);

/** Holds this guest's lines. Which to dial, keep and take for its host is decided in src/roaming. */
export class Hosts<Line extends Candidate> {
  /** Null: the host is lost, and there is no other yet. */
  readonly moved = new Signal<Line | null>();
  /** A node that answers, though neither it nor any other has room. */
  readonly full = new Signal<Line>();
  host: Line | null = null;
  /** Its frames are still taken while its line is open, so that a move leaves no gap. */
  former: Line | null = null;
  /** The guest's own line has to be spared. */
  isThin = false;

  private readonly choice: number;
  private readonly ids = new Map<string, number>();
  private readonly doors = new Map<number, Door>();
  /** By door. Null if the browser would not dial. */
  private readonly lines = new Map<number, Line | null>();
  private readonly summoned = new WeakSet<Line>();
  private readonly witnesses = new Witnesses<Line>(({ door }) => this.isOfLink(door));
  private readonly hosted = new WeakSet<Line>();
  /** By the names of the link's doors, and of hosts'. */
  private readonly leastRttsMs = new Map<string, number>();
  private nextId = 0;
  private witnessedAt = -Infinity;
  private tickedAt = 0;
  private readonly dialledAt = new WeakMap<Line, number>();
  /** The least round trip of any line, as last known. */
  private nearestMs: number | null = null;

  constructor(
    private readonly wasm: Roaming,
    private deadlineMs: number,
    private readonly given: Door[],
    private readonly dial: (door: Door, openOnly: boolean, waitMs: number) => Line | null,
  ) {
    this.choice = wasm.calls.create(deadlineMs, Math.random() * 2 ** 31);
    this.giveDoors(given).add_links_doors(this.choice);
  }

  setDeadline(ms: number): void {
    this.wasm.calls.set_deadline(this.choice, (this.deadlineMs = ms));
  }

  tick(now: number, isSending = false, isFieldLine = false): void {
    const isThin = this.measureNearest(now) > Math.max(THIN_ABOVE_MS, this.deadlineMs) || isFieldLine;
    this.isThin = this.witnesses.isThrifty = isThin;
    this.hearWitnesses(now);
    const readings = [...this.lines].flatMap(([id, line]) => [
      id,
      STAGES.indexOf(stageOf(line)),
      ...this.read(line),
    ]);
    give(this.wasm, readings).tick(this.choice, now, isSending, this.witnesses.isAnybodyShutOut, isThin);
    const commands = readCommands(this.wasm);
    for (const [id, line] of this.lines) {
      if (!line?.answers) continue;
      const { doors } = line.greeting!;
      if (doors.length > 0) this.giveDoors(doors.splice(0)).learn(this.choice, id);
      for (const referral of line.referrals.splice(0)) this.giveDoors(referral).refer(this.choice, id);
    }
    for (const [command, id] of commands) this.obey(command, id);
  }

  /** The host turned out to have no room after all. */
  giveUp(): void {
    this.host?.close();
  }

  /** The open doors that nodes have told of, the cheapest first. */
  get learnt(): Door[] {
    this.wasm.calls.doors_worth_keeping(this.choice);
    return [...new Uint32Array(this.wasm.take().buffer)].map((id) => this.doors.get(id)!);
  }

  /** There and back, with no queue. A host in the guest's own town may be as far from the link's doors. */
  get distanceMs(): number {
    const toDoors = Math.min(...this.given.map((door) => this.leastRttOf(door)));
    const toHost = this.host ? this.leastRttOf(this.host.door) : Infinity;
    return Math.max(0, ...[toDoors, toHost].filter(Number.isFinite));
  }

  get answering(): Line[] {
    return [...this.lines.values()].filter((line): line is Line => !!line?.answers);
  }

  /** Further doors of the link. */
  add(doors: Door[]): void {
    const fresh = doors.filter((door) => !this.isOfLink(door));
    this.given.push(...fresh);
    this.giveDoors(fresh).add_links_doors(this.choice);
  }

  /** Those of an earlier visit. */
  recall(doors: Door[]): void {
    this.giveDoors(doors.filter((door) => !this.ids.has(nameOf(door)))).recall(this.choice);
  }

  private obey(command: Command, id: number): void {
    const [door, line] = [this.doors.get(id)!, this.lines.get(id) ?? null];
    const openOnly = this.wasm.calls.is_open_only(this.choice) !== 0;
    switch (command) {
      case "dial": {
        const dialled = this.dial(door, openOnly, this.wasm.calls.dial_wait(this.choice));
        if (dialled) this.dialledAt.set(dialled, this.tickedAt);
        return void this.lines.set(id, dialled);
      }
      case "close":
        this.lines.delete(id);
        return line?.close();
      case "ping": {
        // Only a host is trusted to date frames.
        const queues = this.answering.flatMap((each) => (this.hosted.has(each) && each.mostQueue) || []);
        const fresh = queues
          .filter(({ at }) => performance.now() < at + PONG_IS_FRESH_MS)
          .map(({ ms }) => ms);
        return line?.ping(this.host?.needKbps ?? 0, fresh, this.host?.greeting?.hostRun);
      }
      case "greet":
        return line?.greet(openOnly);
      case "summon":
        this.summoned.add(line!);
        return void this.witnesses.summon(line!);
      case "restart":
        return line?.restart(door);
      case "forget":
        this.ids.delete(nameOf(door));
        return void this.doors.delete(id);
      case "move":
      case "lose":
        [this.former, this.host] = [this.host ?? this.former, command === "move" ? line : null];
        if (this.host) this.hosted.add(this.host);
        return this.moved.raise(this.host);
      case "full":
        return this.full.raise(line!);
    }
  }

  /** Until a line answers, the first to be reached tells. */
  private measureNearest(now: number): number {
    this.tickedAt = now;
    const { answering } = this;
    if (answering.length > 0) this.nearestMs = Math.min(...answering.map(({ rttMs }) => rttMs));
    for (const { door, rttMs } of answering)
      if (door === this.host?.door || this.isOfLink(door))
        this.leastRttsMs.set(nameOf(door), Math.min(rttMs, this.leastRttOf(door)));
    const reached = [...this.lines.values()].find((line) => line?.reached);
    if (reached) this.nearestMs ??= now - this.dialledAt.get(reached)!;
    return this.nearestMs ?? 0;
  }

  private leastRttOf(door: Door): number {
    return this.leastRttsMs.get(nameOf(door)) ?? Infinity;
  }

  private hearWitnesses(now: number): void {
    if (now - this.witnessedAt < WITNESSES_MS) return;
    this.witnessedAt = now;
    const speaks = (line: Line | null): line is Line =>
      !!line?.answers && (line.unanswered < SILENT_PINGS || now - line.heardAt < SILENCE_MS);
    this.witnesses.tick(now, [...this.lines.values()].filter(speaks), this.host);
  }

  /** The rest of a roaming::Reading. */
  private read(line: Line | null): (number | boolean)[] {
    if (!line?.answers) return Array(13).fill(0);
    const { witnesses } = this;
    const { reached, cutOff, lacking } = line.company;
    const trust = witnesses.distrusts(line)
      ? 3
      : witnesses.trusts(line)
        ? 1 + Number(witnesses.doubts(line))
        : 0;
    return [
      ...[line.heardAt, line.receivedAt, line.greeting!.hostRun, parseInt(line.key.slice(0, 13), 16)],
      ...[line.rttMs, line.priceMs, reached, cutOff, lacking],
      ...[trust, witnesses.needs(line), this.summoned.has(line) && witnesses.summon(line)],
      line.standbyPriceMs ?? 0,
    ];
  }

  private giveDoors(doors: Door[]): Calls {
    const rowOf = (door: Door): number[] => [
      this.keep(door),
      door.run ?? -1,
      hashOf(door.addresses[0]![0]),
      door.via?.length ?? 0,
    ];
    return give(this.wasm, doors.filter(({ addresses }) => addresses.length > 0).flatMap(rowOf));
  }

  private keep(door: Door): number {
    const id = this.ids.get(nameOf(door)) ?? this.nextId++;
    this.ids.set(nameOf(door), id);
    // No node may change where a door of the link leads.
    if (!this.doors.has(id) || !this.isOfLink(door)) this.doors.set(id, door);
    return id;
  }

  private isOfLink(door: Door): boolean {
    return this.given.some((each) => nameOf(each) === nameOf(door));
  }
}
