// The meeting's DTLS certificate follows from its secret, as in src/webrtc/dtls.cpp. A page needs its fingerprint.

import { fromHex, toHex, utf8 } from "../node/bytes";
import { type Bytes, deriveKey, sha256 } from "./keys";

const BEFORE_KEY =
  "3081d33081b9a003020102020101300a06082a8648ce3d04030230133111300f06035504030c08746964656d657368" +
  "301e170d3230303130313030303030305a170d3439313233313233353935395a" +
  "30133111300f06035504030c08746964656d657368" +
  "3059301306072a8648ce3d020106082a8648ce3d03010703420004";
const AFTER_KEY = "300a06082a8648ce3d0403020309003006020101020101";

// P-256. Not every browser will work out a public key from a private one.
type Point = [x: bigint, y: bigint];
const P = 2n ** 256n - 2n ** 224n + 2n ** 192n + 2n ** 96n - 1n;
const BASE: Point = [
  0x6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296n,
  0x4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5n,
];

const reduce = (n: bigint) => ((n % P) + P) % P;

function invert(n: bigint): bigint {
  let [a, b, x, y] = [reduce(n), P, 1n, 0n];
  while (b > 0n) [a, b, x, y] = [b, a % b, y, x - (a / b) * y];
  return x;
}

function add([x1, y1]: Point, [x2, y2]: Point): Point {
  const slope = reduce(x1 === x2 ? (3n * x1 * x1 - 3n) * invert(2n * y1) : (y2 - y1) * invert(x2 - x1));
  const x = reduce(slope * slope - x1 - x2);
  return [x, reduce(slope * (x1 - x) - y1)];
}

/** Firefox refuses a certificate while it holds another with the same issuer and number, as for another meeting. */
export const needsOwnName = (): boolean => navigator.userAgent.includes("Firefox/");

/** Of those that a node may show this browser. An older node has only the one with the common name. */
export function fingerprintsOf(secret: Uint8Array): Promise<Bytes[]> {
  const scalar = deriveKey(secret, "tidemesh 1 dtls");
  scalar[0]! &= 0x7f;
  let point = BASE;
  for (const bit of BigInt(`0x${toHex(scalar)}`)
    .toString(2)
    .slice(1)) {
    point = add(point, point);
    if (bit === "1") point = add(point, BASE);
  }
  const key = point.map((half) => half.toString(16).padStart(64, "0")).join("");
  const named = BEFORE_KEY.replaceAll(toHex(utf8("tidemesh")), toHex(utf8(key.slice(-8))));
  const starts = needsOwnName() ? [named, BEFORE_KEY] : [BEFORE_KEY];
  return Promise.all(starts.map((start) => sha256(fromHex(start + key + AFTER_KEY))));
}
