// A guest's private words. It does what src/meeting/private_words.h does for a member, so its host reads none.

import type { PassingWord, PrivateWord } from "../audience/model";
import { concat, fromHex, Reader, toHex, write } from "../node/bytes";
import type { PeerId } from "../node/model";
import { asTyped } from "../text";
import { type Bytes, deriveKey, type Identity, isSignedBy } from "./keys";
import { open, readSealed, seal, writeSealed } from "./sealed";

const [WORD, RECEIPT] = [76, 77];
const [RETRY_MS, TRIED_FOR_MS, MOST_READERS] = [2000, 10_000, 24];
const [ID_BYTES, SIGNATURE_BYTES] = [8, 64];

export class Whispers {
  private readonly key: Bytes;
  private readonly own = new Map<string, PrivateWord>();

  /** `submit` signs an entry of that kind afresh, and hands it to whoever is the host now. */
  constructor(
    private readonly identity: Identity,
    meetingSecret: Uint8Array,
    private readonly submit: (kind: number, fields: Bytes) => void,
    private readonly show: (word: PrivateWord) => void,
  ) {
    this.key = deriveKey(meetingSecret, "tidemesh 1 entry");
  }

  async send(readers: PeerId[], toChairs: boolean, text: string): Promise<void> {
    const [from, to] = [this.identity.id, readers.slice(0, MOST_READERS)];
    const sealed = await seal(from, to, text);
    const id = toHex(sealed.shown.subarray(0, ID_BYTES));
    const word: PrivateWord = {
      id,
      from,
      name: "",
      to,
      toChairs,
      time: Date.now(),
      text,
      state: "sending",
      receivedBy: [],
    };
    this.own.set(id, word);
    this.show(word);
    const endsAt = performance.now() + TRIED_FOR_MS;
    while (word.receivedBy.length < to.length && performance.now() < endsAt) {
      this.submit(WORD, concat([write.u8(toChairs), writeSealed(sealed)]));
      await new Promise((resume) => setTimeout(resume, RETRY_MS));
    }
    if (word.receivedBy.length === 0) this.show(Object.assign(word, { state: "not_delivered" }));
  }

  /** Each is believed only on its author's signature. */
  async take({ name, entry }: PassingWord): Promise<void> {
    const bytes = fromHex(entry);
    const [signed, signature] = [bytes.subarray(0, -SIGNATURE_BYTES), bytes.subarray(-SIGNATURE_BYTES)];
    const from = new Reader(signed);
    const [author, , kind] = [from.id(), from.varint(), from.u8(), from.u8(), from.varint(), from.varint()];
    if (!(await isSignedBy(author, signature, this.key, signed))) return;
    if (kind === RECEIPT && from.id() === this.identity.id)
      this.takeReceipt(author, toHex(from.bytes(ID_BYTES)));
    if (kind !== WORD || author === this.identity.id) return;
    const [toChairs, sealed] = [from.u8() !== 0, readSealed(from)];
    const text = await open(sealed, author, this.identity);
    if (text === null) return;
    const id = sealed.shown.subarray(0, ID_BYTES);
    const word = { id: toHex(id), from: author, name, toChairs, time: Date.now(), text: asTyped(text, true) };
    this.show({ ...word, to: [], state: "received", receivedBy: [] });
    this.submit(RECEIPT, concat([write.id(author), id]));
  }

  private takeReceipt(reader: PeerId, id: string): void {
    const word = this.own.get(id);
    if (!word?.to.includes(reader) || word.receivedBy.includes(reader)) return;
    this.show(Object.assign(word, { state: "delivered", receivedBy: [...word.receivedBy, reader] }));
  }
}
