// The public half of an Ed25519 key, as in RFC 8032, for a browser that signs with a seed but will not give that.

import { toHex } from "../node/bytes";

type Point = [x: bigint, y: bigint, z: bigint];

const P = 2n ** 255n - 19n;
const mod = (value: bigint): bigint => ((value % P) + P) % P;

function inverse(value: bigint): bigint {
  let result = 1n;
  for (let bit = 254n; bit >= 0n; bit--)
    result = mod(result * result * (((P - 2n) >> bit) & 1n ? value : 1n));
  return result;
}

/** On the curve whose constant is `d`. It also doubles. */
function add([x1, y1, z1]: Point, [x2, y2, z2]: Point, d: bigint): Point {
  const [xx, yy, zz] = [mod(x1 * x2), mod(y1 * y2), mod(z1 * z2)];
  const [less, more] = [mod(zz * zz - d * xx * yy), mod(zz * zz + d * xx * yy)];
  return [mod(zz * less * (x1 * y2 + y1 * x2)), mod(zz * more * (xx + yy)), mod(less * more)];
}

/** In hex. Its time depends on the seed, so call it once for a page, and never at a peer's request. */
export async function publicKeyOf(seed: Uint8Array): Promise<string> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-512", Uint8Array.from(seed)));
  const scalar = (BigInt(`0x${toHex(hash.slice(0, 32).reverse())}`) & (2n ** 254n - 8n)) | (2n ** 254n);
  const d = mod(-121665n * inverse(121666n));
  const baseX = 0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51an;
  const base: Point = [baseX, mod(4n * inverse(5n)), 1n];
  let sum: Point = [0n, 1n, 1n];
  for (let bit = 254n; bit >= 0n; bit--) {
    sum = add(sum, sum, d);
    if ((scalar >> bit) & 1n) sum = add(sum, base, d);
  }
  const scale = inverse(sum[2]);
  const packed = mod(sum[1] * scale) | ((mod(sum[0] * scale) & 1n) << 255n);
  return toHex(Uint8Array.from({ length: 32 }, (_, at) => Number((packed >> BigInt(8 * at)) & 255n)));
}
