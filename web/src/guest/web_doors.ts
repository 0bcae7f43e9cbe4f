// A web door is a member that serves this page by HTTPS, and takes guests by WebSocket.

import type { Candidate, Hosts } from "./hosts";
import type { Address } from "./invitation";

// WebRTC has its answer within a second from the other side of an ocean.
const UNANSWERED_MS = 2000;
// A handshake by satellite takes 5 s, and there is no room for a second beside it.
const THIN_UNANSWERED_MS = 8000;
const LOOK_MS = 250;

export const urlOf = ([host, port]: Address): string => `https://${host}${port === 443 ? "" : `:${port}`}/`;

/** They are dialled only once WebRTC has reached nobody for a while. */
export function fallBackTo<Line extends Candidate>(webDoors: Address[], hosts: Hosts<Line>): void {
  let answeredAt = performance.now();
  const timer = setInterval(() => {
    if (hosts.answering.length > 0) answeredAt = performance.now();
    if (performance.now() - answeredAt < (hosts.isThin ? THIN_UNANSWERED_MS : UNANSWERED_MS)) return;
    clearInterval(timer);
    hosts.add(webDoors.map((address) => ({ addresses: [address] })));
  }, LOOK_MS);
}
