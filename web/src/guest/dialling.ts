// How a door is dialled after the last try has failed, and what the failures say of their cause.

import { TOO_LONG_MS } from "../field/terms";
import { type Label, t } from "../words";
import type { Address } from "./invitation";
import { type Door, isWebDoor, nameOf, VERSION } from "./messages";

// Until after two more dials, of five seconds each.
const STALL_REMEMBERED_MS = 15_000;
const ATTEMPTS_KEPT = 24;
const PRIVATE =
  /^(10\.|192\.168\.|172\.(1[6-9]|2\d|3[01])\.|169\.254\.|100\.(6[4-9]|[7-9]\d|1[01]\d|12[0-7])\.|f[cd]\w\w:)/;
const IPV4 = /^[\d.]+$/;

const CAUSES = {
  handshake:
    "A computer of the meeting answers, but the handshakes with it keep failing. Something on the way, such as a VPN or a firewall, drops or alters packets. Try without the VPN, or on another network.",
  olderNode:
    "The computers that answer run an older Tidemesh than this page. Ask the organiser to update them, or for the guests' page that came with their version.",
  olderPage:
    "This page is older than the meeting's Tidemesh. Reload it, or ask the organiser for the new guests' page.",
  tooLong:
    "Your line takes over 2 s there and back, which is too long even for a field line. Stop whatever else uses it, or try another.",
  slow: "The meeting answers, but your line is slow, so coming in takes a while.",
  offline: "Nobody in the meeting answers, because this device is offline.",
  byName:
    "Nobody in the meeting answers at the addresses in this link, and Firefox cannot try the names in it. If the meeting has begun, open the link in Chrome or Edge, or ask for a fresh one.",
  inside:
    "Nobody in the meeting answers. This link leads only into a private network, so you must be on that network or its VPN.",
  unknown:
    "Nobody in the meeting answers. It may not have begun, the link may be out of date, or this network may block it.",
} as const;
// Chromium may still get through by TCP, so this is not sure to be the cause.
const NO_SOURCE =
  "This browser also holds back direct connections (WebRTC), by a setting, an extension or a policy: try another.";
const PERMISSION =
  "If you are on the host's own network, allow this site access to the local network in your browser's settings.";

const explain = (...causes: (Label | false)[]): string =>
  [...causes.flatMap((cause) => (cause ? t(cause) : [])), t("This page keeps trying.")].join(" ");

/** One try at one door. Its line fills in how far it gets. */
export interface Attempt {
  /** For a path that takes UDP's small packets and drops or spoils the rest. */
  readonly tcpOnly: boolean;
  readonly addresses: Address[];
  /** Firefox repeats each flight of a handshake three times in 600 ms. If it only answers, it has less to repeat. */
  readonly nodeBegins?: boolean;
  /** Before it begins. */
  waitMs?: number;
  /** The node has answered the browser's check. */
  reached?: boolean;
  /** A round trip or more. */
  reachedInMs?: number;
  greetedAt?: number;
  /** Of the node's messages. */
  version?: number;
  /** The browser has found no address of its own to dial from. */
  hasNoSource?: boolean;
}

/**
 * On a network with only IPv6. A page cannot ask the DNS for its NAT64's prefix, so it tries the well-known one
 * (RFC 6052, 2.1).
 */
function throughNat64([host, port]: Address): Address[] {
  if (!IPV4.test(host) || PRIVATE.test(host)) return [];
  const hex = host.replace(/(\d+)\.?/g, (_, part: string) => Number(part).toString(16).padStart(2, "0"));
  return [[`64:ff9b::${hex.slice(0, 4)}:${hex.slice(4)}`, port]];
}

export class Dialling {
  /** By door. */
  private readonly latest = new Map<string, Attempt>();
  private readonly unreached = new Set<string>();
  private readonly versions = new Map<string, number>();
  private recent: Attempt[] = [];
  /** Doors that were asked to begin, and whose handshakes have stalled since. */
  private readonly asked = new Set<string>();
  private stalledAt = -Infinity;

  constructor(private readonly ofLink: Address[]) {}

  /** As in a meeting of older nodes, which never begin. */
  private get hasAskedInVain(): boolean {
    const tries = this.recent.filter(({ nodeBegins, reached }) => nodeBegins && reached);
    return tries.length > 0 && tries.every(({ greetedAt }) => greetedAt === undefined);
  }

  /** UDP suits a call better, so it is tried again after each try by TCP alone, even one that worked. */
  next(door: Door, now: number, isThin = false): Attempt {
    const last = this.latest.get(nameOf(door));
    if (last?.version !== undefined) this.versions.set(nameOf(door), last.version);
    const stalled =
      !isWebDoor(door) &&
      last?.reached === true &&
      last.greetedAt === undefined &&
      (last.version ?? VERSION) === VERSION;
    if (last && !last.reached && !last.tcpOnly) this.unreached.add(nameOf(door));
    // One failure may be chance. Now both ways have failed.
    if (last?.tcpOnly && last.greetedAt === undefined) this.stalledAt = now;
    const translated = this.unreached.has(nameOf(door)) ? door.addresses.flatMap(throughNat64) : [];
    if (!stalled || last.tcpOnly) this.asked.delete(nameOf(door));
    const nodeBegins = isThin && !this.asked.has(nameOf(door)) && (stalled || !this.hasAskedInVain);
    if (nodeBegins) this.asked.add(nameOf(door));
    const tcpOnly = stalled && !last.tcpOnly && !last.nodeBegins && !nodeBegins;
    const attempt = { tcpOnly, nodeBegins, addresses: [...door.addresses, ...translated] };
    this.recent = [...this.recent, attempt].slice(-ATTEMPTS_KEPT);
    this.latest.set(nameOf(door), attempt);
    return attempt;
  }

  /** What is known to keep this page out, or nothing. */
  fault(now: number): string {
    const versions = [...this.latest].flatMap(
      ([door, { version }]) => version ?? this.versions.get(door) ?? [],
    );
    if (versions.length > 0 && !versions.includes(VERSION))
      return explain(Math.max(...versions) > VERSION ? CAUSES.olderPage : CAUSES.olderNode);
    const reached = this.recent.filter((attempt) => attempt.reached);
    const isTooLong = ({ reachedInMs = 0, greetedAt }: Attempt): boolean =>
      reachedInMs >= TOO_LONG_MS && greetedAt === undefined;
    if (reached.length > 1 && reached.every(isTooLong)) return explain(CAUSES.tooLong);
    // A node that greets shows that the trouble was with another, or is over.
    const isOver = [...this.latest.values()].some(({ greetedAt = -Infinity }) => greetedAt > this.stalledAt);
    if (now - this.stalledAt < STALL_REMEMBERED_MS && !isOver) return explain(CAUSES.handshake);
    return navigator.onLine === false ? explain(CAUSES.offline) : "";
  }

  /** The likeliest reason why there is no host yet. */
  guess(isThin = false): string {
    if (isThin && [...this.latest.values()].some(({ reached }) => reached)) return t(CAUSES.slow);
    const hosts = this.ofLink.map(([host]) => host);
    const inside = hosts.filter((host) => PRIVATE.test(host));
    const hasNames = hosts.some((host) => !IPV4.test(host) && !host.includes(":"));
    let cause: Label = inside.length > 0 && inside.length === hosts.length ? CAUSES.inside : CAUSES.unknown;
    if (hasNames && navigator.userAgent.includes("Firefox/")) cause = CAUSES.byName;
    const hasNoSource = [...this.latest.values()].some((attempt) => attempt.hasNoSource);
    return explain(cause, inside.length > 0 && PERMISSION, hasNoSource && NO_SOURCE);
  }
}
