// A guest's messages in a working group. Its page seals and opens them, so its host reads none.

import { fromHex, Reader, toHex, utf8, write, concat } from "../node/bytes";
import { MAX_ROOM_MESSAGE_BYTES } from "../audience/model";
import type { ChatMessage, PeerId } from "../node/model";
import { asTyped } from "../text";
import { Refusal } from "./chair_channel";
import type { Bytes, Identity } from "./keys";
import { open, readSealed, seal, split, writeSealed } from "./sealed";

// As in src/meeting/audience_kinds.h.
const [MOST_SEALED_BYTES, MOST_PARTS] = [990, 16];
const STATES: ChatMessage["state"][] = ["sending", "delivered", "sent"];

export class RoomChat {
  /** The user's own, by their keys: the part that they can open, and how far each part has come. */
  private readonly own = new Map<string, { opened?: ChatMessage; states: Map<string, number> }>();

  private queue = Promise.resolve();

  constructor(
    private readonly identity: Identity,
    private readonly show: (messages: ChatMessage[]) => void,
  ) {}

  /** What ends each of the messages in which that text goes. Throws a refusal if it is too long. */
  async enclose(audience: number, company: PeerId[], text: string): Promise<Bytes[]> {
    const { id } = this.identity;
    const bytes = utf8(text).length;
    if (bytes > MAX_ROOM_MESSAGE_BYTES)
      throw new Refusal(
        `a message in a working group may have ${MAX_ROOM_MESSAGE_BYTES} bytes, not ${bytes}`,
      );
    const parts = split(await seal(id, [...new Set([id, ...company])], text), MOST_SEALED_BYTES);
    if (parts.length > MOST_PARTS)
      throw new Refusal("this room has too many people for so long a message; send it in pieces");
    const { u8, varint } = write;
    return parts.map((part, place) =>
      concat([utf8("s"), varint(audience), u8(place), u8(parts.length), writeSealed(part)]),
    );
  }

  /** Shows those of them that the user can read, in the order in which they came. */
  take(messages: ChatMessage[]): void {
    this.queue = this.queue.then(async () => {
      const opened = [];
      for (const message of messages) opened.push(await this.openOne(message).catch(() => undefined));
      this.show(opened.filter((each) => each !== undefined));
    });
  }

  private async openOne({
    sealed: hex,
    parts = 1,
    ...message
  }: ChatMessage): Promise<ChatMessage | undefined> {
    const sealed = readSealed(new Reader(fromHex(hex!)));
    const text = await open(sealed, message.from, this.identity);
    const opened = text === null ? undefined : { ...message, text: asTyped(text, true) };
    if (message.from !== this.identity.id) return opened;
    const key = toHex(sealed.shown);
    const known = this.own.get(key) ?? { states: new Map<string, number>() };
    this.own.set(key, known);
    known.opened = opened ?? known.opened;
    known.states.set(message.id, STATES.indexOf(message.state));
    const least = known.states.size < parts ? 0 : Math.min(...known.states.values());
    return known.opened && { ...known.opened, state: STATES[least]! };
  }
}
