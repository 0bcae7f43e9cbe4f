// A frame as its source encrypts and signs it: see "Media records" in docs/protocol.md.

import { concat, Reader, utf8, write } from "../node/bytes";
import { CODECS, type Stream, writeStream } from "../node/messages";
import type { FrameInfo, PeerId } from "../node/model";
import { type Bytes, type Identity, keyedHash, macOf, sha256 } from "./keys";

const SIGNATURE_BYTES = 64;
const LONG_REFERENCE = 3;
const MAX_LEAD_MS = 1000;
const MAX_SINCE_PREVIOUS_MS = 16_383;

/** Times are milliseconds, on the clock of the source's node. */
export interface PlainFrame extends FrameInfo {
  sentAt: number;
  sincePrevious: number;
  captureLead: number;
  data: Uint8Array;
  /** If it is given and not zero, `data` is encrypted under that media key. */
  keyNumber?: number;
}

function writeText({
  key,
  layer,
  codec,
  refersBack,
  sentAt,
  sincePrevious,
  captureLead,
  data,
  keyNumber = 0,
}: PlainFrame): Bytes {
  const reference = Math.min(refersBack, LONG_REFERENCE);
  const leadUs = Math.floor(1000 * Math.max(0, Math.min(captureLead, MAX_LEAD_MS)));
  const code = CODECS.indexOf(codec);
  const more = 8 * leadUs + (code & 4) + Number(keyNumber > 0);
  const ticks = Math.floor(sentAt * 10);
  return concat([
    write.u8(Number(key) | (layer << 1) | ((code & 3) << 3) | (reference << 5) | (more > 0 ? 128 : 0)),
    write.varint(ticks < 0 ? -2 * ticks - 1 : 2 * ticks),
    write.varint(Math.ceil(Math.max(0, Math.min(sincePrevious, MAX_SINCE_PREVIOUS_MS)))),
    ...(reference === LONG_REFERENCE ? [write.varint(refersBack)] : []),
    ...(more > 0 ? [write.varint(more)] : []),
    ...(keyNumber > 0 ? [write.varint(keyNumber)] : []),
    data,
  ]);
}

function readText(from: Reader): PlainFrame {
  const [flags, zigzag, sincePrevious] = [from.u8(), from.varint(), from.varint()];
  const reference = (flags >> 5) & 3;
  const refersBack = reference === LONG_REFERENCE ? from.varint() : reference;
  const more = flags & 128 ? from.varint() : 0;
  return {
    key: (flags & 1) === 1,
    layer: (flags >> 1) & 3,
    codec: CODECS[((flags >> 3) & 3) | (more & 4)] ?? "opaque",
    sentAt: (zigzag % 2 ? -(zigzag + 1) : zigzag) / 20,
    sincePrevious,
    refersBack,
    captureLead: Math.floor(more / 8) / 1000,
    keyNumber: more % 2 ? from.varint() : 0,
    data: from.bytes(),
  };
}

export const cipherOf = (key: Bytes): Promise<CryptoKey> =>
  crypto.subtle.importKey("raw", key, "AES-CTR", false, ["encrypt"]);

/** Encrypts or decrypts, under a nonce that is given as its high and its low half. */
export async function mask(cipher: CryptoKey, [high, low]: [number, number], text: Bytes): Promise<Bytes> {
  const counter = new DataView(new ArrayBuffer(16));
  counter.setUint32(4, high);
  counter.setUint32(8, low);
  counter.setUint32(12, 2);
  return new Uint8Array(await crypto.subtle.encrypt({ name: "AES-CTR", counter, length: 32 }, cipher, text));
}

/** Seals or opens the frames of one stream. */
export class FrameSeal {
  private readonly cipher: Promise<CryptoKey>;
  private readonly heading: Uint8Array;
  private verifier: Promise<CryptoKey> | null = null;

  constructor(
    secret: Uint8Array,
    private readonly source: PeerId,
    stream: Stream,
  ) {
    const key = keyedHash(
      secret,
      concat([utf8("tidemesh frame key 1"), write.id(source), writeStream(stream)]),
    );
    this.cipher = cipherOf(key);
    this.heading = concat([utf8("tidemesh frame 1"), macOf(key, new Uint8Array())]);
  }

  async seal(source: Identity, number: number, frame: PlainFrame): Promise<Bytes> {
    const text = await this.mask(number, writeText(frame));
    return concat([text, await source.sign(await this.statement(number, text))]);
  }

  /** Null unless its source has signed it, as this frame of this stream. */
  async open(number: number, sealed: Bytes): Promise<PlainFrame | null> {
    try {
      const [text, signature] = [sealed.subarray(0, -SIGNATURE_BYTES), sealed.subarray(-SIGNATURE_BYTES)];
      this.verifier ??= crypto.subtle.importKey("raw", write.id(this.source), "Ed25519", false, ["verify"]);
      const [verifier, statement, plain] = await Promise.all([
        this.verifier,
        this.statement(number, text),
        this.mask(number, text),
      ]);
      return (await crypto.subtle.verify("Ed25519", verifier, signature, statement))
        ? readText(new Reader(plain))
        : null;
    } catch {
      return null;
    }
  }

  private async statement(number: number, text: Bytes): Promise<Bytes> {
    return concat([this.heading, write.u32(number), await sha256(text)]);
  }

  private async mask(number: number, text: Bytes): Promise<Bytes> {
    return mask(await this.cipher, [0, number], text);
  }
}
