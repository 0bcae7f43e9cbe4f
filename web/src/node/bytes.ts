import type { PeerId } from "./model";

const ID_BYTES = 32;
const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

export function toHex(bytes: Uint8Array): string {
  let hex = "";
  for (const byte of bytes) hex += HEX[byte];
  return hex;
}

export const fromHex = (hex: string) => Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
export const utf8 = (text: string) => new TextEncoder().encode(text);

/** Reads the fields of docs/api.md. Times are microseconds there and milliseconds here. */
export class Reader {
  private readonly view: DataView;
  private at = 0;

  constructor(private readonly data: Uint8Array) {
    this.view = new DataView(data.buffer, data.byteOffset, data.byteLength);
  }

  get empty(): boolean {
    return this.at >= this.data.length;
  }

  u8(): number {
    return this.view.getUint8(this.skip(1));
  }

  u16(): number {
    return this.view.getUint16(this.skip(2), true);
  }

  u32(): number {
    return this.view.getUint32(this.skip(4), true);
  }

  time(): number {
    return Number(this.view.getBigInt64(this.skip(8), true)) / 1000;
  }

  id(): PeerId {
    return toHex(this.bytes(ID_BYTES));
  }

  varint(): number {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.u8();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
  }

  /** By default, all the rest. */
  bytes(count = this.data.length - this.at): Uint8Array {
    return this.data.subarray(this.skip(count), this.at);
  }

  text(count?: number): string {
    return new TextDecoder().decode(this.bytes(count));
  }

  private skip(count: number): number {
    return (this.at += count) - count;
  }
}

function integer(value: number, bytes: number): Uint8Array {
  const wide = new DataView(new ArrayBuffer(8));
  wide.setBigInt64(0, BigInt(Math.floor(value)), true);
  return new Uint8Array(wide.buffer, 0, bytes);
}

export function concat(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  parts.reduce((at, part) => (bytes.set(part, at), at + part.length), 0);
  return bytes;
}

/** Writes the same fields. */
export const write = {
  u8: (value: number | boolean) => integer(Number(value), 1),
  u16: (value: number) => integer(value, 2),
  u32: (value: number) => integer(value, 4),
  time: (ms: number) => integer(ms * 1000, 8),
  id: (id: PeerId) => fromHex(id),
  varint(value: number): Uint8Array {
    const bytes = [];
    for (; value >= 128; value = Math.floor(value / 128)) bytes.push((value % 128) + 128);
    return Uint8Array.of(...bytes, value);
  },
  /** As many whole characters as fit. */
  text(text: string, maxBytes: number): Uint8Array {
    const bytes = new Uint8Array(maxBytes);
    return bytes.subarray(0, new TextEncoder().encodeInto(text, bytes).written);
  },
};
