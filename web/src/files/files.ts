import { MAIN_ROOM } from "../audience/model";
import type { Connection } from "../node/connection";
import type { ChatMessage } from "../node/model";
import { utf8, write } from "../node/bytes";
import { asTyped } from "../text";
import { idOf, MAX_FILE_BYTES, MAX_FILE_NAME_BYTES } from "./file_id";
import { Shelf, type Shelved } from "./shelf";
import { Progress, Transfers } from "./transfers";

// A bridge's 32 kbit/s, less headers. The way up has less, and speech leaves little of either.
const FIELD_BYTES_A_MINUTE = 180_000;
const UNCONFIRMED = "its message was not confirmed; look in the chat before you send it again";

export class Task extends Progress {
  /** In a node's words. */
  failure = "";
  /** It was pasted, will take long or is from before a reload, and its user has yet to say that it is to be sent. */
  offered?: File;
  /** Its message has gone to the node, and cannot be taken back. */
  isPosted = false;
  /** Until it is dismissed. */
  shelved?: Shelved;

  constructor(
    readonly id: string,
    readonly name = "",
  ) {
    super();
  }
}

/** One that is too long keeps its ending, which says what kind of file it is. */
export function nameInChat(name: string): string {
  const typed = asTyped(name) || "_";
  const ending = /\.\w{1,10}$/.exec(typed)?.[0] ?? "";
  const stem = write.text(
    typed.slice(0, typed.length - ending.length),
    MAX_FILE_NAME_BYTES - utf8(ending).length,
  );
  return new TextDecoder().decode(stem) + ending;
}

async function bytesOf(file: File): Promise<Uint8Array<ArrayBuffer>> {
  if (file.size > MAX_FILE_BYTES) throw new Error("a file may have up to 25 MB; send a link to a larger one");
  const bytes = await file.arrayBuffer().catch(() => {
    throw new Error("it cannot be read; if it is a folder, pack it into one file first");
  });
  if (bytes.byteLength === 0) throw new Error("the file is empty");
  return new Uint8Array(bytes);
}

interface Unsent {
  shelved: Shelved;
  repeat?: Task;
  /** Its message still says "Sending…". */
  isAwaited?: boolean;
}

/** The files that the user is sending or fetching. One that has failed stays until it is dismissed. */
export class Files {
  /** Those that are not yet in the chat. */
  readonly sending = new Map<string, Task>();
  /** By the file's id. */
  readonly fetching = new Map<string, Task>();
  readonly transfers: Transfers;
  /** A guest has no disk, so its page hands these to each new host until three members have them. */
  private readonly unsent = new Map<string, Unsent>();
  private readonly shelf: Shelf;
  /** The user's messages that bring a file, by their ids. */
  private readonly listed = new Map<string, ChatMessage>();
  private count = 0;
  /** Each waits for the message of the last, since a node takes only a few messages a second. */
  private lastSent = Promise.resolve();

  constructor(private readonly node: Connection) {
    this.transfers = new Transfers(node);
    this.shelf = new Shelf(node.meetingId);
    this.shelf.takeOver((shelved) => this.offerAgain(shelved)).catch(console.warn);
    node.opened.listen(() => this.repeatUnsent());
    node.chat.listen((messages) => {
      for (const message of messages) {
        const { id, file, state } = message;
        if (!file || state === "received") continue;
        this.listed.set(id, message);
        const unsent = this.unsent.get(file);
        if (!unsent || unsent.shelved.twins.includes(id)) continue;
        unsent.isAwaited = state === "sending";
        if (state === "sent") this.forgetUnsent(file);
      }
      this.withdrawListedOffers();
    });
  }

  /** Closing the page now could lose a file. */
  get isUploading(): boolean {
    return (
      [...this.sending.values()].some(({ failure, offered }) => !failure && !offered) ||
      [...this.unsent.values()].some(({ isAwaited }) => isAwaited)
    );
  }

  /** The least that so many bytes take on a field line. Zero on any other. */
  minutesFor(bytes: number): number {
    return this.node.isBridged && bytes <= MAX_FILE_BYTES ? Math.floor(bytes / FIELD_BYTES_A_MINUTE) : 0;
  }

  offer(file: File): void {
    const task = new Task(String(this.count++), nameInChat(file.name));
    this.sending.set(task.id, Object.assign(task, { offered: file }));
  }

  send(file: File): void {
    const task = new Task(String(this.count++), nameInChat(file.name));
    void this.follow(this.sending, task, async () => {
      const bytes = await bytesOf(file);
      const shelving = this.shelve(bytes, task);
      const turn = this.lastSent.then(async () => this.post(await shelving, task));
      this.lastSent = turn.catch(() => undefined);
      await turn;
    });
  }

  accept(task: Task): void {
    this.dismiss(task);
    this.send(task.offered!);
  }

  /** One that will take minutes, or may have been sent already, needs a word of its own. */
  acceptQuickOffers(): void {
    for (const task of [...this.sending.values()])
      if (task.offered && !task.shelved && this.minutesFor(task.offered.size) === 0) this.accept(task);
  }

  fetch(id: string, take: (bytes: Uint8Array<ArrayBuffer>) => void): void {
    const task = new Task(id);
    void this.follow(this.fetching, task, async () => take(await this.transfers.get(id, task)));
  }

  cancel(task: Task): void {
    if (!task.isPosted || task.failure) return this.dismiss(task);
    task.failure = UNCONFIRMED;
    task.stopper.abort();
  }

  dismiss(task: Task): void {
    task.stopper.abort();
    task.shelved?.drop();
    for (const tasks of [this.sending, this.fetching]) if (tasks.get(task.id) === task) tasks.delete(task.id);
  }

  /** Nothing may be posted in the name of somebody who has left. */
  leave(): void {
    for (const task of this.sending.values()) {
      task.failure ||= task.isPosted ? UNCONFIRMED : "you left the meeting";
      if (!task.isPosted && !task.offered) task.shelved?.drop();
      task.stopper.abort();
    }
    this.fetching.forEach((task) => this.dismiss(task));
  }

  private async shelve(bytes: Uint8Array<ArrayBuffer>, task: Task): Promise<Shelved> {
    const id = await idOf(bytes);
    const twins = [...this.listed.values()].filter(({ file }) => file === id).map((message) => message.id);
    task.shelved = this.shelf.keep({ name: task.name, id, bytes, twins });
    if (task.stopper.signal.aborted) task.shelved.drop();
    return task.shelved;
  }

  private async post(shelved: Shelved, task: Task): Promise<void> {
    const id = await this.transfers.put(shelved.bytes, task);
    const { signal } = task.stopper;
    signal.throwIfAborted();
    if (this.node.isGuest) this.keepUnsent(task);
    task.isPosted = true;
    const message = { do: "say", text: task.name, file: id, audience: MAIN_ROOM } as const;
    if (await this.node.insist(message, () => !signal.aborted)) return;
    throw new Error(UNCONFIRMED);
  }

  /** Its message may have gone before the reload, so only the user can have it sent again. */
  private offerAgain(shelved: Shelved): void {
    const task = new Task(String(this.count++), shelved.name);
    const offered = new File([shelved.bytes], shelved.name);
    this.sending.set(task.id, Object.assign(task, { offered, shelved }));
    this.withdrawListedOffers();
  }

  /** The node that took such a message may have died with the only copy of its file. */
  private withdrawListedOffers(): void {
    for (const task of [...this.sending.values()]) {
      const shelved = task.offered && task.shelved;
      if (!shelved) continue;
      const message = [...this.listed.values()].find(
        ({ id, file, text }) => file === shelved.id && text === shelved.name && !shelved.twins.includes(id),
      );
      if (!message) continue;
      if (message.state !== "sent") this.repeat(this.keepUnsent(task));
      this.dismiss(task);
    }
  }

  /** From then on the file stays on the shelf, whatever becomes of its task. */
  private keepUnsent(task: Task): Unsent {
    const unsent = { shelved: task.shelved! };
    delete task.shelved;
    this.unsent.get(unsent.shelved.id)?.shelved.drop();
    this.unsent.set(unsent.shelved.id, unsent);
    return unsent;
  }

  private async follow(tasks: Map<string, Task>, task: Task, work: () => Promise<void>): Promise<void> {
    tasks.set(task.id, task);
    try {
      await work();
      this.dismiss(task);
    } catch (failure) {
      task.failure ||= (failure as Error).message;
    }
  }

  private forgetUnsent(id: string): void {
    const { repeat, shelved } = this.unsent.get(id)!;
    if (repeat) this.dismiss(repeat);
    shelved.drop();
    this.unsent.delete(id);
  }

  private repeatUnsent(): void {
    for (const each of this.unsent.values()) this.repeat(each);
  }

  private repeat(unsent: Unsent): void {
    const earlier = unsent.repeat && this.sending.get(unsent.repeat.id);
    if (earlier && !earlier.failure) return;
    if (earlier) this.dismiss(earlier);
    const { name, bytes } = unsent.shelved;
    const task = (unsent.repeat = new Task(String(this.count++), name));
    void this.follow(this.sending, task, async () => void (await this.transfers.put(bytes, task)));
  }
}
