import type { Invitation } from "../guest/invitation";
import { deriveKey } from "../guest/keys";

/** What callers key in, in threes. As in src/wire/phone_pin.h. */
export function phonePin({ secret, ticket }: Invitation): string {
  const key = deriveKey(ticket ?? secret, "tidemesh 1 phone pin");
  const pin = new DataView(key.buffer, key.byteOffset).getBigUint64(0, true) % 1_000_000_000n;
  return String(pin)
    .padStart(9, "0")
    .replace(/...(?=.)/g, "$&\u00a0");
}
