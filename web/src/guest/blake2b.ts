// Keyed BLAKE2b (RFC 7693), which browsers lack. It only derives keys, so it is written for size.

const IV = [
  0x6a09e667f3bcc908n,
  0xbb67ae8584caa73bn,
  0x3c6ef372fe94f82bn,
  0xa54ff53a5f1d36f1n,
  0x510e527fade682d1n,
  0x9b05688c2b3e6c1fn,
  0x1f83d9abfb41bd6bn,
  0x5be0cd19137e2179n,
];
const SIGMA = [
  "0123456789abcdef",
  "ea489fd61c02b753",
  "b8c052fdae367194",
  "7931dcbe265a40f8",
  "905724afe1bc683d",
  "2c6a0b834d75fe19",
  "c51fed4a0763928b",
  "db7ec13950f4862a",
  "6fe9b308c2d714a5",
  "a2847615fb9e3cd0",
];
const QUARTERS = ["048c", "159d", "26ae", "37bf", "05af", "16bc", "278d", "349e"];
const BLOCK = 128;

const digits = (hex: string) => [...hex].map((digit) => parseInt(digit, 16));
const rotate = (word: bigint, by: bigint) => (word >> by) | (word << (64n - by));

function compress(state: BigUint64Array, block: BigUint64Array, counted: number, last: boolean): void {
  const v = BigUint64Array.of(...state, ...IV);
  v[12]! ^= BigInt(counted);
  if (last) v[14] = ~v[14]!;
  for (let round = 0; round < 12; round++) {
    const order = digits(SIGMA[round % 10]!);
    for (const quarter of QUARTERS) {
      const [a, b, c, d] = digits(quarter) as [number, number, number, number];
      for (const [first, second] of [
        [32n, 24n],
        [16n, 63n],
      ] as const) {
        v[a]! += v[b]! + block[order.shift()!]!;
        v[d] = rotate(v[d]! ^ v[a]!, first);
        v[c]! += v[d]!;
        v[b] = rotate(v[b]! ^ v[c]!, second);
      }
    }
  }
  state.forEach((word, i) => (state[i] = word ^ v[i]! ^ v[i + 8]!));
}

export function blake2b(key: Uint8Array, message: Uint8Array, size: number): Uint8Array<ArrayBuffer> {
  const state = BigUint64Array.from(IV);
  state[0]! ^= BigInt(0x01010000 | (key.length << 8) | size);
  const length = BLOCK + message.length;
  const padded = new Uint8Array(Math.ceil(length / BLOCK) * BLOCK);
  padded.set(key);
  padded.set(message, BLOCK);
  for (let at = 0; at < length; at += BLOCK)
    compress(
      state,
      new BigUint64Array(padded.buffer, at, 16),
      Math.min(at + BLOCK, length),
      at + BLOCK >= length,
    );
  return new Uint8Array(state.buffer, 0, size);
}
