import type { Connection } from "../node/connection";
import { request, type TransferNotice } from "../node/messages";
import { willPass } from "../node/refusals";
import { idOf, sizeOf } from "./file_id";

const CHUNK_BYTES = 64 << 10;
const RETRY_MS = 500;
// A node that the page has only just reached may have yet to admit it, or to get the chat.
const SETTLES_MS = 5000;
const CHANGED = "the file was changed on the way; try again";

/** One file on its way. */
export class Progress {
  /** From 0 to 1. Null while it waits for its turn. */
  share: number | null = null;
  readonly stopper = new AbortController();
}

type Step<Outcome> = (notice: TransferNotice) => Outcome | undefined;

/** Takes files to and from the node, one at a time each way. They go on at a new node or host. */
export class Transfers {
  private readonly listeners = new Map<number, (notice: TransferNotice | null) => void>();
  private readonly turns: Record<"get" | "put", Promise<unknown>> = {
    get: Promise.resolve(),
    put: Promise.resolve(),
  };
  private count = 0;
  private openedAt = -Infinity;

  constructor(private readonly node: Connection) {
    node.transfer.listen((notice) => this.listeners.get(notice.transfer)?.(notice));
    node.closed.listen(() => this.listeners.forEach((listener) => listener(null)));
    node.opened.listen(() => (this.openedAt = performance.now()));
  }

  get(id: string, progress: Progress): Promise<Uint8Array<ArrayBuffer>> {
    return this.inTurn("get", async () => {
      const bytes = new Uint8Array(sizeOf(id));
      // A guest's host must have it all first.
      const lastHop = this.node.isGuest ? 0.5 : 0.05;
      let filled = 0;
      const begin = (transfer: number): Uint8Array<ArrayBuffer> => request.getFile(transfer, filled, id);
      await this.run(progress, begin, (notice) => {
        if (notice.type === "transfer") {
          if (filled === 0) progress.share = Math.min(notice.bytes / bytes.length, 1) * (1 - lastHop);
          return undefined;
        }
        bytes.set(notice.data.subarray(0, bytes.length - filled), filled);
        filled += notice.data.length;
        progress.share = 1 - lastHop + (lastHop * filled) / bytes.length;
        return filled >= bytes.length || undefined;
      });
      if ((await idOf(bytes)) !== id) throw new Error(CHANGED);
      return bytes;
    });
  }

  /** Gives its id. */
  put(bytes: Uint8Array<ArrayBuffer>, progress: Progress): Promise<string> {
    return this.inTurn("put", async () => {
      let sent = 0;
      const begin = (transfer: number): Uint8Array<ArrayBuffer> => {
        sent = 0;
        return request.putFile(transfer, bytes.length);
      };
      const taken = await this.run(progress, begin, (notice) => {
        if (notice.type !== "transfer") return undefined;
        while (notice.stage === "wanted" && sent < Math.min(notice.bytes, bytes.length)) {
          const chunk = bytes.subarray(sent, Math.min(notice.bytes, sent + CHUNK_BYTES));
          this.node.sendAboutFile(request.fileData(notice.transfer, sent, chunk));
          progress.share = (sent += chunk.length) / bytes.length;
        }
        return notice.stage === "taken" ? notice.text : undefined;
      });
      if ((await idOf(bytes)) !== taken) throw new Error(CHANGED);
      return taken;
    });
  }

  private inTurn<Outcome>(way: "get" | "put", work: () => Promise<Outcome>): Promise<Outcome> {
    const outcome = this.turns[way].then(work);
    const forget = (): void => undefined;
    this.turns[way] = outcome.then(forget, forget);
    return outcome;
  }

  private async run<Outcome>(
    progress: Progress,
    begin: (transfer: number) => Uint8Array<ArrayBuffer>,
    step: Step<Outcome>,
  ): Promise<Outcome> {
    const { signal } = progress.stopper;
    for (progress.share = 0; ; await new Promise((resume) => setTimeout(resume, RETRY_MS))) {
      signal.throwIfAborted();
      if (!this.node.connected) continue;
      const transfer = this.count++;
      this.node.sendAboutFile(begin(transfer));
      const outcome = await this.follow(transfer, signal, step);
      this.listeners.delete(transfer);
      if (outcome instanceof Error) throw outcome;
      if (outcome !== null) return outcome;
      this.node.sendAboutFile(request.endTransfer(transfer));
    }
  }

  /** Null if it was cut short. */
  private follow<Outcome>(
    transfer: number,
    signal: AbortSignal,
    step: Step<Outcome>,
  ): Promise<Outcome | Error | null> {
    return new Promise((settle) => {
      signal.onabort = (): void => settle(null);
      this.listeners.set(transfer, (notice) => {
        if (notice?.type === "transfer" && notice.stage === "failed") {
          const passes = willPass(notice.text) || performance.now() - this.openedAt < SETTLES_MS;
          return settle(passes ? null : new Error(notice.text));
        }
        const outcome = notice && step(notice);
        if (outcome !== undefined) settle(outcome);
      });
    });
  }
}
