// What one end of a link tells the other, through their host. Neither of those is trusted.

import { utf8 } from "../../node/bytes";

export interface LinkSignal {
  ufrag: string;
  password: string;
  /** In hex. */
  fingerprint: string;
  ip: string;
  port: number;
}

// Each field goes into a session description, where it must not be able to say anything else.
const SHAPE = /^([a-zA-Z\d+/]{4,128}) ([a-zA-Z\d+/]{22,128}) ([\da-f]{64}) ([\da-f.:]+) (\d{4,5})$/;
const IPV4 = /^((25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)(\.(?!$)|$)){4}$/;
// This network, private ones, carriers' own, loopback, link-local, and multicast and above (RFC 6890).
const INSIDE =
  /^(0|10|100\.(6[4-9]|[7-9]\d|1[01]\d|12[0-7])|127|169\.254|172\.(1[6-9]|2\d|3[01])|192\.168|22[4-9]|2[3-5]\d)\./;
const GLOBAL_IPV6 = /^[23][\da-f]{3}(:[\da-f]{0,4}){2,7}$/;
const [LEAST_PORT, MOST_PORT] = [1024, 65535];

/** A guest names no other address, and lets nobody aim its checks at the network that it is in. */
export function isPublic(ip: string, port: number): boolean {
  const isOutside = IPV4.test(ip) ? !INSIDE.test(ip) : GLOBAL_IPV6.test(ip);
  return isOutside && port >= LEAST_PORT && port <= MOST_PORT;
}

export const writeSignal = ({ ufrag, password, fingerprint, ip, port }: LinkSignal): Uint8Array =>
  utf8([ufrag, password, fingerprint, ip, port].join(" "));

export function readSignal(bytes: Uint8Array): LinkSignal | null {
  const [, ufrag, password, fingerprint, ip, port] = SHAPE.exec(new TextDecoder().decode(bytes)) ?? [];
  if (!ip || !isPublic(ip, Number(port))) return null;
  return { ufrag: ufrag!, password: password!, fingerprint: fingerprint!, ip, port: Number(port) };
}
