import type { Inbox } from "../inbox";
import type { Address } from "../invitation";
import type { Line } from "../line";
import { isWebDoor, nameOf } from "../messages";
import { RelayingChoice } from "./choice";
import { Pod } from "./pod";

// One may have died, or be of the other version of IP.
const MOST_REFLECTORS = 3;

/** Keeps a guest in its host's pod for as long as its person consents. It outlasts a change of host. */
export class Relaying extends RelayingChoice {
  private readonly pods = new Map<Line, Pod>();
  private earlierBytes = 0;

  constructor(
    meeting: string,
    private readonly inbox: Inbox,
    private readonly answering: () => Line[],
  ) {
    super(meeting);
    inbox.received.listen(({ line, relayedBytes }) => {
      const pod = this.pods.get(line);
      if (pod) pod.relayedBytes = relayedBytes;
    });
  }

  get isOffered(): boolean {
    return this.inbox.takesChannels;
  }

  get openLinks(): number {
    return [...this.pods.values()].reduce((sum, pod) => sum + pod.openLinks, 0);
  }

  get relayedBytes(): number {
    return [...this.pods.values()].reduce((sum, pod) => sum + pod.relayedBytes, this.earlierBytes);
  }

  /** Call it often. `host` has taken the guest in, and frames are taken from those `feeding` it. */
  follow(host: Line | null, feeding: Line[]): void {
    const kbps = this.offerKbps;
    for (const [line, pod] of this.pods) {
      // A former host goes on for a moment, while this guest may take part in the next one's pod.
      pod.offer(kbps === null || line === host ? kbps : 0);
      if (feeding.includes(line)) continue;
      pod.end();
      this.earlierBytes += pod.relayedBytes;
      this.pods.delete(line);
    }
    if (kbps === null || !host || !feeding.includes(host) || this.pods.has(host) || isWebDoor(host.door))
      return;
    this.pods.set(host, new Pod(host, this.inbox, kbps, () => this.reflectors(host)));
  }

  /** Open members that have had this page's checks, as those have which lead to a member behind a NAT. */
  private reflectors(host: Line): Address[] {
    const doors = [host, ...this.answering()].map(({ door }) => door).filter((door) => !isWebDoor(door));
    const all = doors.flatMap(({ via = [], addresses }) => (via.length > 0 ? via.slice(0, 1) : addresses));
    return [...new Map(all.map((each) => [nameOf({ addresses: [each] }), each])).values()].slice(
      0,
      MOST_REFLECTORS,
    );
  }
}
