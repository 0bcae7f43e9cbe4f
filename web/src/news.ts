import { type Label, t } from "./words";

// Long enough to be noticed by somebody who was looking at the speaker.
const SHOWN_MS = 12_000;

export type Tone = "good" | "warn" | "bad";
/** They are put into the language of the moment at which they are shown. */
type Words = Label | (() => string);

/** What has just happened to the user. Unlike a state it cannot stop being true, so it is shown for a while. */
export class News {
  private readonly bySubject = new Map<string, { tone: Tone; text: Words; at: number; stays?: boolean }>();

  get recent(): { tone: Tone; text: string; toldAt: number }[] {
    return [...this.bySubject.values()]
      .filter(({ at, stays }) => stays || performance.now() - at < SHOWN_MS)
      .map(({ tone, text, at }) => ({ tone, text: typeof text === "string" ? t(text) : text(), toldAt: at }));
  }

  /** It replaces the last on that subject. */
  tell(subject: string, tone: Tone, text: Words): void {
    this.bySubject.set(subject, { tone, text, at: performance.now() });
  }

  /** For what the user must act on. It stays until they dismiss it. */
  insist(subject: string, tone: Tone, text: Words): void {
    this.bySubject.set(subject, { tone, text, at: performance.now(), stays: true });
  }

  withdraw(subject: string): void {
    this.bySubject.delete(subject);
  }
}
