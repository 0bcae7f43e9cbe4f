// A guest's search for a host, among made-up nodes and in virtual time.

import { type Candidate, Hosts, TICK_MS } from "../../src/guest/hosts";
import type { Company, Door } from "../../src/guest/messages";
import type { Body, Order } from "../../src/guest/entries";
import { loadRoaming } from "../../src/guest/roaming";
import type { Word } from "../../src/guest/witnesses";

const roaming = await loadRoaming();
const DEADLINE_MS = 150;

export interface FakeNode {
  rttMs: number;
  priceMs: number;
  dead?: boolean;
  /** Its IP address, if it shares one. */
  site?: string;
  /** It refers its guest to these, once. */
  refers?: number[];
  company?: Company;
  /** The nodes that it says are not admitted, and the doors that it names if not all. */
  accuses?: number[];
  names?: number[];
  /** What it shows with a charge, or in its own defence. */
  orders?: Order[];
  catchingUp?: boolean;
}

export const keyOf = (node: number) => node.toString(16).padStart(2, "0").repeat(32);
export const ORGANISER = keyOf(255);
let made = 0;
/** Each is later than the last. */
export const order = (body: Body, author = ORGANISER): Order => ({
  ...body,
  author,
  stamp: ++made,
  term: 0,
  fingerprint: made.toString(16).padStart(32, "0"),
  id: made.toString(16).padStart(16, "0"),
  meeting: new Uint8Array(32),
});
export const FOUNDING = order({ kind: "founding" });

/** What a node does that knows of those removals. */
export const knowsRemoved = (removed: number[]) => ({
  accuses: removed,
  orders: [FOUNDING, ...removed.map((node) => order({ kind: "removal", who: keyOf(node) }))],
});

/** The link leads to the first few nodes. */
export function search(nodes: FakeNode[], linksDoors = 1) {
  const doors: Door[] = nodes.map(({ site }, run) => ({ run, addresses: [[site ?? `node${run}`, run]] }));
  const world = {
    now: 0,
    offline: false,
    toldFull: false,
    open: 0,
    dialled: 0,
    restarts: 0,
    hosts: new Set<number>(),
    lines: [] as Candidate[],
  };
  class FakeLine implements Candidate {
    readonly node: FakeNode;
    readonly dialledAt = world.now;
    greeting: Candidate["greeting"] = null;
    heardAt = world.now;
    receivedAt = world.now;
    unanswered = 0;
    reached = false;
    needKbps = 0;
    readonly referrals: Door[][] = [];
    answers = false;
    closed = false;
    constructor(readonly door: Door) {
      this.node = nodes[door.addresses[0]![1]]!;
      world.lines.push(this);
      world.open++;
      world.dialled++;
    }
    readonly words: Word[] = [];
    readonly orders: Order[] = [];
    get key() {
      return keyOf(nodes.indexOf(this.node));
    }
    get company() {
      return this.node.company ?? { reached: nodes.length, cutOff: false, lacking: false };
    }
    inquire(about: string) {
      if (this.node.dead || world.offline) return;
      const accuses = this.node.accuses?.map(keyOf).includes(about);
      if (accuses || about === this.key)
        this.orders.push(...(this.node.orders ?? []).filter((each) => !this.orders.includes(each)));
      this.words.push({ about, admitted: accuses ? false : this.node.catchingUp ? null : true });
    }
    get rttMs() {
      return this.answers ? this.node.rttMs : Infinity;
    }
    get priceMs() {
      return this.node.priceMs;
    }
    restart() {
      world.restarts++;
    }
    greet() {
      this.greeting = {
        hostRun: nodes.indexOf(this.node),
        doors: doors.filter((_, i) => this.node.names?.includes(i) ?? true),
      };
    }
    ping() {
      this.unanswered += Number(this.answers);
      if (this.node.dead || world.offline || world.now < this.dialledAt + 6 * this.node.rttMs) return;
      if (!this.answers) this.greet();
      [this.answers, this.heardAt, this.unanswered] = [true, world.now, 0];
      this.receivedAt = world.now;
      if (this.node.refers) this.referrals.push(this.node.refers.map((node) => doors[node]!));
      delete this.node.refers;
    }
    close() {
      world.open -= Number(!this.closed);
      this.closed = true;
    }
  }
  const given = doors.slice(0, linksDoors).map(({ addresses }) => ({ addresses }));
  const hosts = new Hosts(roaming, DEADLINE_MS, given, (door) => new FakeLine(door));
  hosts.moved.listen((line) => line && world.hosts.add(nodes.indexOf(line.node)));
  hosts.full.listen(() => (world.toldFull = true));
  const hostAfter = (ms: number) => {
    for (const end = world.now + ms; world.now < end; ) hosts.tick((world.now += TICK_MS));
    return hosts.host ? nodes.indexOf(hosts.host.node) : null;
  };
  return { world, hostAfter };
}
