// The meeting's DTLS certificate follows from its secret, as in src/webrtc/dtls.cpp. A page needs its fingerprint.

import { p256 } from "@noble/curves/nist";
import { fromHex, toHex, utf8 } from "../node/bytes";
import { type Bytes, deriveKey, sha256 } from "./keys";

const BEFORE_KEY =
  "3081d33081b9a003020102020101300a06082a8648ce3d04030230133111300f06035504030c08746964656d657368" +
  "301e170d3230303130313030303030305a170d3439313233313233353935395a" +
  "30133111300f06035504030c08746964656d657368" +
  "3059301306072a8648ce3d020106082a8648ce3d03010703420004";
const AFTER_KEY = "300a06082a8648ce3d0403020309003006020101020101";

/** Firefox refuses a certificate while it holds another with the same issuer and number, as for another meeting. */
export const needsOwnName = (): boolean => navigator.userAgent.includes("Firefox/");

/** Of those that a node may show this browser. An older node has only the one with the common name. */
export function fingerprintsOf(secret: Uint8Array): Promise<Bytes[]> {
  const scalar = deriveKey(secret, "tidemesh 1 dtls");
  scalar[0]! &= 0x7f;
  // Not every browser will work out a public key from a private one.
  const key = toHex(p256.getPublicKey(scalar, false).subarray(1));
  const named = BEFORE_KEY.replaceAll(toHex(utf8("tidemesh")), toHex(utf8(key.slice(-8))));
  const starts = needsOwnName() ? [named, BEFORE_KEY] : [BEFORE_KEY];
  return Promise.all(starts.map((start) => sha256(fromHex(start + key + AFTER_KEY))));
}
