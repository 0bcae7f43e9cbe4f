// The keys that hide frames from those who have been shut out: see "Media keys" in docs/protocol.md.

import { concat, Reader, write } from "../node/bytes";
import { runOf, type Stream, TRACKS } from "../node/messages";
import type { PeerId, Track } from "../node/model";
import { type Bytes, deriveKey, type Identity, isSignedBy } from "./keys";
import { cipherOf, mask, type PlainFrame } from "./seal";

const SECRET_BYTES = 32;
const SIGNATURE_BYTES = 64;
// As a node keeps: see src/keys/key_ring.h.
const MOST_OF_ONE_SOURCE = 6;
// Several times as many as a host sends streams.
const MOST_SOURCES = 4096;
// A host that withholds keys must not fill the page with frames.
const MOST_WAITING = 600;

/** What a host asks of its guest. */
export interface DrawKey {
  /** At least. */
  number: number;
  /** Until its first frame. */
  leadMs: number;
  audience: number;
  /** The orders that the key names, as the host has written them. */
  barriers: Uint8Array;
}

const labelOf = (meetingSecret: Uint8Array): Bytes => deriveKey(meetingSecret, "tidemesh 1 media key");

const maskData = (cipher: CryptoKey, track: Track, number: number, { data }: PlainFrame): Promise<Bytes> =>
  mask(cipher, [TRACKS.indexOf(track), number], data as Bytes);

/** The keys under which this page sends, now and soon. */
export class OwnKeys {
  /** It outlasts a change of host, so that no host can have two keys signed with one number. */
  private lastNumber = 0;
  private drawn: { number: number; from: number; audience: number; cipher: Promise<CryptoKey> }[] = [];

  constructor(
    private readonly identity: Identity,
    private readonly meetingSecret: Uint8Array,
  ) {}

  /** Gives the signed key, for the host to pass on. */
  async draw(now: number, run: number, asked: DrawKey): Promise<Bytes> {
    const number = (this.lastNumber = Math.max(this.lastNumber + 1, asked.number));
    const secret = crypto.getRandomValues(new Uint8Array(SECRET_BYTES));
    this.dropSuperseded(now);
    this.drawn.push({ number, from: now + asked.leadMs, audience: asked.audience, cipher: cipherOf(secret) });
    const fields = concat([
      write.u32(run),
      write.varint(number),
      secret,
      write.varint(asked.audience),
      asked.barriers,
    ]);
    return concat([fields, await this.identity.sign(labelOf(this.meetingSecret), fields)]);
  }

  /** That of the key under which a frame would go now. With none, it is the main room. */
  audience(now: number): number {
    this.dropSuperseded(now);
    const [key] = this.drawn;
    return key && now >= key.from ? key.audience : 0;
  }

  /** Under the latest key whose time has come, if any. */
  async encrypt(now: number, track: Track, number: number, frame: PlainFrame): Promise<PlainFrame> {
    this.dropSuperseded(now);
    const [key] = this.drawn;
    if (!key || now < key.from) return frame;
    return { ...frame, keyNumber: key.number, data: await maskData(await key.cipher, track, number, frame) };
  }

  /** Another host gives it another run. */
  clear(): void {
    this.drawn = [];
  }

  private dropSuperseded(now: number): void {
    while (this.drawn.slice(1).some(({ from }) => from <= now)) this.drawn.shift();
  }
}

/** Others' keys. Each is believed only on its source's signature, so a host cannot have rubbish played. */
export class KeyRing {
  private readonly label: Bytes;
  private readonly sources = new Map<string, Map<number, CryptoKey>>();
  /** Frames and keys come on different channels. Each of these is called when a key has come. */
  private readonly waiting = new Set<() => void>();

  constructor(
    meetingSecret: Uint8Array,
    public deadlineMs: number,
  ) {
    this.label = labelOf(meetingSecret);
  }

  async add(source: PeerId, signed: Bytes): Promise<void> {
    const [fields, signature] = [signed.subarray(0, -SIGNATURE_BYTES), signed.subarray(-SIGNATURE_BYTES)];
    const from = new Reader(fields);
    const [name, number, secret] = [`${source} ${from.u32()}`, from.varint(), from.bytes(SECRET_BYTES)];
    if (this.sources.get(name)?.has(number)) return;
    const [cipher, isSigned] = await Promise.all([
      cipherOf(secret as Bytes),
      isSignedBy(source, signature, this.label, fields),
    ]);
    if (!isSigned) return;
    const keys = this.sources.get(name) ?? new Map<number, CryptoKey>();
    keys.set(number, cipher);
    if (keys.size > MOST_OF_ONE_SOURCE) keys.delete(Math.min(...keys.keys()));
    // The source that has gone longest without a new key is first in the map.
    this.sources.delete(name);
    this.sources.set(name, keys);
    if (this.sources.size > MOST_SOURCES) this.sources.delete(this.sources.keys().next().value!);
    for (const look of this.waiting) look();
  }

  /** Null if its key has not come within the deadline. */
  async decrypt(
    source: PeerId,
    stream: Stream,
    number: number,
    frame: PlainFrame,
  ): Promise<PlainFrame | null> {
    const { keyNumber = 0 } = frame;
    if (keyNumber === 0) return frame;
    const find = () => this.sources.get(`${source} ${runOf(stream)}`)?.get(keyNumber);
    const cipher = find() ?? (await this.waitFor(find));
    return cipher
      ? { ...frame, keyNumber: 0, data: await maskData(cipher, stream.track, number, frame) }
      : null;
  }

  private waitFor(find: () => CryptoKey | undefined): Promise<CryptoKey | undefined> {
    return new Promise((resolve) => {
      if (this.waiting.size >= MOST_WAITING) return resolve(undefined);
      const end = () => {
        clearTimeout(timer);
        this.waiting.delete(look);
        resolve(find());
      };
      const look = () => find() && end();
      const timer = setTimeout(end, this.deadlineMs);
      this.waiting.add(look);
    });
  }
}
