import type { Inbox } from "../inbox";
import type { Line } from "../line";
import { isWebDoor } from "../messages";
import { RelayingChoice } from "./choice";
import { Pod } from "./pod";
import { Reflectors } from "./reflectors";

/** Keeps a guest in its host's pod for as long as its person consents. It outlasts a change of host. */
export class Relaying extends RelayingChoice {
  private readonly pods = new Map<Line, Pod>();
  private readonly reflectors = new Reflectors();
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
    for (const { door } of this.answering()) this.reflectors.keep(door);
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
    this.pods.set(host, new Pod(host, this.inbox, kbps, () => this.reflectors.addresses));
  }
}
