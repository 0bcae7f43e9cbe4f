import type { Connection } from "../node/connection";
import { utf8, write } from "../node/bytes";
import { asTyped } from "../text";
import { MAX_FILE_BYTES, MAX_FILE_NAME_BYTES } from "./file_id";
import { Progress, Transfers } from "./transfers";

// A bridge's 32 kbit/s, less headers. The way up has less, and speech leaves little of either.
const FIELD_BYTES_A_MINUTE = 180_000;
const UNCONFIRMED = "its message was not confirmed; look in the chat before you send it again";

export class Task extends Progress {
  /** In a node's words. */
  failure = "";
  /** It was pasted, or will take long, and its user has yet to say that it is to be sent. */
  offered?: File;
  /** Its message has gone to the node, and cannot be taken back. */
  isPosted = false;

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
  bytes: Uint8Array<ArrayBuffer>;
  name: string;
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
  private readonly transfers: Transfers;
  /** A guest has no disk, so its page hands these to each new host until three members have them. */
  private readonly unsent = new Map<string, Unsent>();
  private count = 0;
  /** Each waits for the message of the last, since a node takes only a few messages a second. */
  private lastSent = Promise.resolve();

  constructor(private readonly node: Connection) {
    this.transfers = new Transfers(node);
    node.opened.listen(() => this.repeatUnsent());
    node.chat.listen((messages) => {
      for (const { file, state } of messages) {
        const unsent = file && this.unsent.get(file);
        if (!unsent || state === "received") continue;
        unsent.isAwaited = state === "sending";
        if (state === "sent") this.forgetUnsent(file);
      }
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
      const turn = this.lastSent.then(() => this.post(bytes, task));
      this.lastSent = turn.catch(() => undefined);
      await turn;
    });
  }

  accept(task: Task): void {
    this.dismiss(task);
    this.send(task.offered!);
  }

  /** One that will take minutes needs a word of its own. */
  acceptQuickOffers(): void {
    for (const task of [...this.sending.values()])
      if (task.offered && this.minutesFor(task.offered.size) === 0) this.accept(task);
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
    for (const tasks of [this.sending, this.fetching]) if (tasks.get(task.id) === task) tasks.delete(task.id);
  }

  /** Nothing may be posted in the name of somebody who has left. */
  leave(): void {
    for (const task of this.sending.values()) {
      task.failure ||= task.isPosted ? UNCONFIRMED : "you left the meeting";
      task.stopper.abort();
    }
    this.fetching.forEach((task) => this.dismiss(task));
  }

  private async post(bytes: Uint8Array<ArrayBuffer>, task: Task): Promise<void> {
    const id = await this.transfers.put(bytes, task);
    const { signal } = task.stopper;
    signal.throwIfAborted();
    if (this.node.isGuest) this.unsent.set(id, { bytes, name: task.name });
    task.isPosted = true;
    if (await this.node.insist({ do: "say", text: task.name, file: id }, () => !signal.aborted)) return;
    throw new Error(UNCONFIRMED);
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
    const repeat = this.unsent.get(id)?.repeat;
    if (repeat) this.dismiss(repeat);
    this.unsent.delete(id);
  }

  private repeatUnsent(): void {
    for (const each of this.unsent.values()) {
      const earlier = each.repeat && this.sending.get(each.repeat.id);
      if (earlier && !earlier.failure) continue;
      if (earlier) this.dismiss(earlier);
      const task = (each.repeat = new Task(String(this.count++), each.name));
      void this.follow(this.sending, task, async () => void (await this.transfers.put(each.bytes, task)));
    }
  }
}
