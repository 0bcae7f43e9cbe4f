// What a guest who chairs asks of its host: see "A guest who chairs" in docs/protocol.md.

import { concat, Reader, write } from "../node/bytes";
import type { Carrier, Channel } from "./association";
import type { Bytes } from "./keys";

const REQUESTS = ["draft", "signatures", "attendance", "minutes"] as const;
const [PIECE, DONE] = [0, 1];
// A host gives up on passing an order on after 50 s.
const PATIENCE_MS = 60_000;
const MOST_PIECES = 100_000;

/** The host's own reason. */
export class Refusal extends Error {}
/** The host has gone, or does not answer. */
export class Silence extends Error {}

interface Question {
  pieces: Bytes[];
  timer: number;
  settle(outcome: Bytes[] | Error): void;
}

export class ChairChannel {
  private readonly channel: Channel;
  private readonly questions = new Map<number, Question>();
  private asked = 0;

  constructor(carrier: Pick<Carrier, "open">) {
    this.channel = carrier.open({ id: 3 }, (bytes) => this.take(new Reader(bytes)));
  }

  ask(request: (typeof REQUESTS)[number], fields: Uint8Array[] = []): Promise<Bytes[]> {
    if (this.channel.readyState !== "open") return Promise.reject(new Silence());
    const number = this.asked++;
    this.channel.send(concat([write.u32(number), write.u8(REQUESTS.indexOf(request)), ...fields]));
    return new Promise((resolve, reject) => {
      const question: Question = {
        pieces: [],
        timer: 0,
        settle: (outcome) => {
          clearTimeout(question.timer);
          this.questions.delete(number);
          if (outcome instanceof Error) reject(outcome);
          else resolve(outcome);
        },
      };
      this.questions.set(number, question);
      waitOn(question);
    });
  }

  close(): void {
    for (const question of this.questions.values()) question.settle(new Silence());
  }

  private take(from: Reader): void {
    const [question, kind] = [this.questions.get(from.u32()), from.u8()];
    if (!question) return;
    if (kind === DONE) {
      // What it says at the end, if anything, is the last piece.
      const last = from.bytes() as Bytes;
      return question.settle(last.length > 0 ? [...question.pieces, last] : question.pieces);
    }
    if (kind !== PIECE) return question.settle(new Refusal(from.text()));
    if (question.pieces.push(from.bytes() as Bytes) > MOST_PIECES) return question.settle(new Silence());
    waitOn(question);
  }
}

function waitOn(question: Question): void {
  clearTimeout(question.timer);
  question.timer = window.setTimeout(() => question.settle(new Silence()), PATIENCE_MS);
}
