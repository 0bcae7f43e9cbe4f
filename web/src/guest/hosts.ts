import { Signal } from "../signal";
import { type Company, type Door, nameOf } from "./messages";
import { type Witness, Witnesses } from "./witnesses";

export const TICK_MS = 100;
// A host is given up once it has been silent for this long and the standby has not. That leaves over a second
// for the others to find this guest's streams again.
const SILENCE_MS = 500;
// Ticks count as well as time, so that a page that was itself held up does not blame its host.
const SILENT_PINGS = 3;
const DEAD_AFTER_MS = 5000;
const STANDBY_TICKS = 2;
const SLOW_TICKS = 10;
const DOORS_TICKS = 30;
// A newcomer compares so many nodes at once, for so long after the first has answered.
const LINES = 6;
const COMPARE_MS = 1200;
const DIAL_AGAIN_MS = 5000;
// It is told that there is no room once this many nodes have none, or all that it knows of.
const ENOUGH_REFUSALS = 18;
const DOORS_KEPT = 200;
// The guests of a host that has become too small leave it one at a time.
const OVERBOOKED_MS = 10_000;
// A host's round trip comes off every frame's deadline, so a guest that is in goes on looking for a nearer one.
// The further its host, the more new doors it tries: one for each of these. Nearer ones that were full or dear
// it tries again and again.
const RTT_FOR_EACH_TRY_MS = 1;
// A move stops the pictures for a moment.
const WORTH_MOVING_MS = 10;
// And by this share of what the host's round trip has risen: behind one queue, two figures are never quite alike.
const DOUBT_OF_A_RISE = 0.25;
// The other must be nearer for this long without a break, and twice as long after each such move: where the
// host's own traffic queues on the guest's line, whichever node is the host seems the furthest.
const NEARER_FOR_MS = 2000;
// One that is under this share of the least that the host has shown needs no such wait.
const PLAINLY_NEARER_BELOW = 0.5;
// A node that reaches less than this share of what another does is on the wrong side of a cut.
const STRANDED_BELOW = 0.7;
// The standby may be cut off with the host, so the guest then looks at this many others.
const TRIES_WHEN_CUT_OFF = 12;
// The link's doors are the witnesses that no host has chosen. A guest with no host waits this long for them,
// and one that is in goes back to one of them this often.
const WAIT_FOR_LINKS_DOORS_MS = 2000;
const VISIT_LINKS_DOOR_TICKS = 200;

/** As much of a line as the choice needs. */
export interface Candidate extends Witness {
  readonly door: Door;
  readonly greeting: { hostRun: number; doors: Door[] } | null;
  readonly company: Company;
  readonly dialledAt: number;
  readonly heardAt: number;
  readonly unanswered: number;
  readonly answers: boolean;
  readonly closed: boolean;
  readonly rttMs: number;
  readonly cost: number;
  greet(): void;
  ping(): void;
  close(): void;
}

interface Known {
  door: Door;
  dialledAt: number;
  /** As last measured. Until then, that of the node that told of it: the doors of a near node are near too. */
  cost: number;
  /** As last measured. */
  rttMs?: number;
  distrusted?: boolean;
}

/** Chooses the node that takes this guest in, by its distance and its price, and keeps a second one ready.
 * The simulator has a copy, lab/sim/guest_hosts.cpp, in which to try a change first. */
export class Hosts<Line extends Candidate> {
  /** Null: the host is lost, and there is no other yet. */
  readonly moved = new Signal<Line | null>();
  /** A node that answers, though neither it nor any other has room. */
  readonly full = new Signal<Line>();
  host: Line | null = null;

  private lines: Line[] = [];
  private readonly doors = new Map<string, Known>();
  private readonly heardFrom = new WeakSet<Line>();
  private readonly leastRttsMs = new WeakMap<Line, number>();
  private readonly refusals = new Set<number>();
  private readonly witnesses = new Witnesses<Line>(({ door }) => this.isOfLink(door));
  private mostReached = 0;
  private hostIsCutOff = false;
  /** Of the search that that began. */
  private triesLeft = 0;
  private waitUntil = Infinity;
  private compareUntil = Infinity;
  private refused = false;
  private ticks = 0;
  private nearerSince = Infinity;
  private nearerForMs = NEARER_FOR_MS;
  /** Since it last lost a host. */
  private dialled = 0;

  constructor(
    private readonly given: Door[],
    private readonly dial: (door: Door) => Line | null,
  ) {
    for (const door of given) this.learn(door, 0);
  }

  tick(now: number): void {
    this.review(now);
    this.witnesses.tick(
      now,
      this.lines.filter((line) => line.answers && line.unanswered < SILENT_PINGS),
      this.host,
    );
    this.compareCompany();
    const [best] = this.candidates.filter((line) => line.cost < Infinity);
    const isReady = !!best && this.witnesses.summon(best);
    if (this.host) this.watch(this.host, best, isReady, now);
    else this.choose(best, isReady, now);
    this.prune();
    this.dialMore(now);
    this.visitLinksDoors(now);
    this.ticks++;
    for (const line of this.lines)
      if (line === this.host || !line.answers || this.ticks % STANDBY_TICKS === 0) line.ping();
  }

  /** The host turned out to have no room after all. */
  giveUp(): void {
    this.host?.close();
  }

  /** The doors that nodes have told of, the cheapest first. */
  get learnt(): Door[] {
    return [...this.doors.values()]
      .filter(({ door, distrusted }) => !distrusted && !this.isOfLink(door))
      .sort((a, b) => a.cost - b.cost || 0)
      .map(({ door }) => door);
  }

  /** Those of an earlier visit. They are of no use once a node answers, since it tells of better ones. */
  recall(doors: Door[]): void {
    if (this.host || this.others.length > 0) return;
    for (const door of doors) if (!this.doors.has(nameOf(door))) this.learn(door, Infinity);
  }

  /** The nodes that answer, but for the host, the cheapest first. */
  private get others(): Line[] {
    return this.lines.filter((line) => line !== this.host && line.answers && line.unanswered < SILENT_PINGS);
  }

  /** Those of them that may be trusted, the best first. */
  private get candidates(): Line[] {
    return this.others
      .filter((line) => this.witnesses.trusts(line))
      .sort((a, b) => this.rank(b) - this.rank(a));
  }

  private rank(line: Line): number {
    return this.willDo(line) ? 2 - Number(this.witnesses.doubts(line)) : 0;
  }

  private willDo(line: Line): boolean {
    return line.cost < Infinity && !this.isStranded(line);
  }

  /** It takes the node's own word too, so that no other can draw guests away by boasting. */
  private isStranded({ company }: Line): boolean {
    return company.lacking && company.reached < STRANDED_BELOW * this.mostReached;
  }

  private isOfLink(door: Door): boolean {
    return this.given.some((each) => nameOf(each) === nameOf(door));
  }

  private compareCompany(): void {
    const { host } = this;
    const cutOff = host?.company.cutOff ?? false;
    if (cutOff && !this.hostIsCutOff) this.triesLeft = TRIES_WHEN_CUT_OFF;
    this.hostIsCutOff = cutOff;
    const rivals = this.candidates.filter((line) => line.cost < Infinity);
    this.mostReached = Math.max(host?.company.reached ?? 0, ...rivals.map(({ company }) => company.reached));
  }

  private learn(door: Door, cost: number): void {
    const known = this.doors.get(nameOf(door));
    // No node may change where a door of the link leads.
    if (known) known.door = this.isOfLink(door) ? { ...known.door, run: door.run } : door;
    else if (door.addresses.length > 0) this.doors.set(nameOf(door), { door, dialledAt: -Infinity, cost });
    // The oldest goes, but the invitation's doors stay.
    if (this.doors.size > DOORS_KEPT) this.doors.delete([...this.doors.keys()][this.given.length]!);
  }

  private review(now: number): void {
    for (const line of this.lines) {
      if (now - line.heardAt > DEAD_AFTER_MS && line.unanswered >= SILENT_PINGS) line.close();
      if (
        now - (line.greeting ? line.dialledAt + DEAD_AFTER_MS : line.dialledAt) > DEAD_AFTER_MS &&
        !line.answers
      )
        line.close();
      const known = this.doors.get(nameOf(line.door));
      if (known) known.cost = line.unanswered < SILENT_PINGS ? line.cost : Infinity;
      if (!line.answers) continue;
      if (known) [known.rttMs, known.distrusted] = [line.rttMs, this.witnesses.distrusts(line)];
      this.leastRttsMs.set(line, Math.min(this.leastRttsMs.get(line) ?? Infinity, line.rttMs));
      const { hostRun, doors } = line.greeting!;
      if (line.cost === Infinity) this.refusals.add(hostRun);
      for (const door of doors.splice(0)) this.learn(door, line.cost);
      if (this.heardFrom.has(line)) continue;
      // Two doors can lead to one node.
      const twin = this.lines.some(
        (other) =>
          !other.closed &&
          this.heardFrom.has(other) &&
          other.key === line.key &&
          other.greeting!.hostRun === hostRun,
      );
      this.heardFrom.add(line);
      if (twin) line.close();
    }
    this.lines = this.lines.filter((line) => !line.closed).sort((a, b) => a.cost - b.cost || 0);
  }

  private choose(best: Line | undefined, isReady: boolean, now: number): void {
    if (this.others.length === 0) return void (this.waitUntil = Infinity);
    this.compareUntil = Math.min(this.compareUntil, now + COMPARE_MS);
    this.waitUntil = Math.min(this.waitUntil, now + WAIT_FOR_LINKS_DOORS_MS);
    const [witness] = this.candidates;
    const awaited = (line: Line) => !line.answers && now - line.dialledAt < WAIT_FOR_LINKS_DOORS_MS;
    if (
      !witness ||
      (now < this.waitUntil && this.lines.some((line) => this.isOfLink(line.door) && awaited(line)))
    )
      return;
    // A door that has only just answered has yet to speak of the others.
    if (
      now < this.waitUntil &&
      this.others.some((line) => this.isOfLink(line.door) && this.witnesses.needs(line))
    )
      return;
    const done =
      this.others.every((line) => this.witnesses.trusts(line) || this.witnesses.distrusts(line)) &&
      this.lines.every((line) => line.answers || now - line.dialledAt > COMPARE_MS) &&
      [...this.doors.values()].every((known) => known.dialledAt > -Infinity || this.isInUse(known.door));
    if (best && isReady && (done || now >= this.compareUntil)) return this.moveTo(best);
    this.refused ||= !best && (done || this.refusals.size >= ENOUGH_REFUSALS);
    if (this.refused) this.full.raise(witness);
  }

  private watch(host: Line, standby: Line | undefined, isReady: boolean, now: number): void {
    const silent = host.unanswered >= SILENT_PINGS && now - host.heardAt > SILENCE_MS;
    const replaced = standby && silent && standby.heardAt - host.heardAt > SILENCE_MS / 2;
    const overbooked = standby && host.cost === Infinity && Math.random() < TICK_MS / OVERBOOKED_MS;
    const stranded = standby && this.willDo(standby) && this.isStranded(host);
    const leastMs = this.leastRttsMs.get(host)!;
    const doubtMs = DOUBT_OF_A_RISE * (host.rttMs - leastMs);
    const seemsNearer =
      standby &&
      this.willDo(standby) &&
      this.rank(standby) >= this.rank(host) &&
      standby.cost < host.cost &&
      standby.rttMs + WORTH_MOVING_MS + doubtMs < host.rttMs;
    this.nearerSince = seemsNearer ? Math.min(this.nearerSince, now) : Infinity;
    const nearer =
      seemsNearer &&
      (now - this.nearerSince >= this.nearerForMs || standby.rttMs < PLAINLY_NEARER_BELOW * leastMs);
    const surer = standby && this.witnesses.doubts(host) && this.rank(standby) > Math.max(this.rank(host), 1);
    const lost = host.closed || this.witnesses.distrusts(host) || replaced || overbooked || stranded;
    if (lost) this.dialled = 0;
    else if (nearer && isReady) this.nearerForMs *= 2;
    if (lost || ((nearer || surer) && isReady)) this.moveTo(standby ?? null);
  }

  private moveTo(line: Line | null): void {
    this.host?.close();
    this.host = line;
    this.refusals.clear();
    this.refused = this.hostIsCutOff = false;
    this.triesLeft = line?.company.lacking ? TRIES_WHEN_CUT_OFF : 0;
    this.waitUntil = this.nearerSince = Infinity;
    this.moved.raise(line);
  }

  /** A guest that is in keeps one other. One that is not keeps two that have room, or one to be refused by. */
  private prune(): void {
    const kept = this.candidates.filter(
      (line, place) => place < (this.host || line.cost === Infinity ? 1 : 2),
    );
    for (const line of this.others) if (!kept.includes(line) && !this.witnesses.needs(line)) line.close();
  }

  private isInUse(door: Door): boolean {
    return this.lines.some(
      (line) => nameOf(line.door) === nameOf(door) || (line.greeting?.hostRun ?? NaN) === door.run,
    );
  }

  private dialMore(now: number): void {
    const { host } = this;
    const hasStandby =
      host !== null &&
      this.triesLeft === 0 &&
      this.others.some((line) => this.willDo(line) && !this.witnesses.distrusts(line));
    const far = host !== null && this.dialled * RTT_FOR_EACH_TRY_MS < host.rttMs;
    if (!hasStandby && this.ticks % DOORS_TICKS === 0)
      for (const line of this.lines) if (line.answers) line.greet();
    // Only those with no host or a far one hurry, so that in a full meeting the search costs the nodes little.
    const hurry = far || this.triesLeft > 0 || (!host && !this.refused);
    const due = this.ticks % (hasStandby ? DOORS_TICKS : SLOW_TICKS) === 0;
    const wanted = Math.min(LINES - this.lines.length, hurry ? LINES : Number(due));
    if (wanted <= 0) return;
    const mayBeNearer = ({ rttMs }: Known) =>
      rttMs === undefined ? far : rttMs + WORTH_MOVING_MS < host!.rttMs;
    const byCost = (a: Known, b: Known) => a.cost - b.cost || 0;
    const byAge = (a: Known, b: Known) => a.dialledAt - b.dialledAt || 0;
    const doors = [...this.doors.values()]
      .filter(({ door, dialledAt }) => now - dialledAt > DIAL_AGAIN_MS && !this.isInUse(door))
      .filter((known) => !hasStandby || mayBeNearer(known))
      .sort((a, b) => (host && !hasStandby ? byCost(a, b) || byAge(a, b) : byAge(a, b) || byCost(a, b)));
    for (const known of doors.slice(0, wanted)) {
      this.dialled++;
      this.triesLeft = Math.max(this.triesLeft - 1, 0);
      this.call(known, now);
    }
  }

  /** Otherwise a host could fill the standby's place with a door of its own, and never be heard of again. */
  private visitLinksDoors(now: number): void {
    const due = this.host !== null && this.ticks > 0 && this.ticks % VISIT_LINKS_DOOR_TICKS === 0;
    const unsettled = this.witnesses.isAnybodyShutOut;
    if (!due && !unsettled) return;
    const pause = (VISIT_LINKS_DOOR_TICKS * TICK_MS) / 2;
    const doors = [...this.doors.values()]
      .slice(0, this.given.length)
      .filter(
        ({ door, dialledAt }) =>
          now - dialledAt > pause && !this.lines.some((line) => nameOf(line.door) === nameOf(door)),
      )
      .sort((a, b) => a.dialledAt - b.dialledAt || 0);
    for (const known of unsettled ? doors : doors.slice(0, 1)) this.call(known, now);
  }

  private call(known: Known, now: number): void {
    known.dialledAt = now;
    const line = this.dial(known.door);
    if (line) this.lines.push(line);
  }
}
