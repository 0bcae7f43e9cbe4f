import { asTyped } from "../text";
import type { CaptionAction, CaptionLine, Typed } from "./model";

// No letter takes over four of a caption's 400 bytes.
const MOST_LETTERS = 100;
// A node takes five captions a second, and a guest's host four.
const AT_ONCE = 3;
// Of the 20 that a node takes in a burst.
const LONGEST_BURST = 16;
const REPEAT_AFTER_MS = 3000;
// Subtitles are put in order by their times, which the way to the node blurs. So pasted ones begin one by one.
const APART_MS = 300;
const LONGEST_AGO_MS = 600_000;
// Fewer than a node shows to a page that has just connected, and more than it takes before it says that few have them.
const MOST_DOUBTED = 32;

export type Begun = Pick<Unconfirmed, "line" | "speaker" | "text" | "begunAt" | "wasShown">;

interface Unconfirmed extends Typed {
  begunAt: number;
  sentAt: number;
  /** By a node that may have died with it. */
  wasShown?: boolean;
}

function send(now: number, each: Unconfirmed): CaptionAction {
  each.sentAt = now;
  const { line, speaker, text, done } = each;
  return {
    do: "caption",
    line,
    speaker,
    text,
    done,
    ago_ms: Math.min(Math.round(now - each.begunAt), LONGEST_AGO_MS),
  };
}

/** Makes lines of what a captioner types, and offers each until the meeting shows it. Call `due` about once a second. */
export class Typist {
  private readonly unconfirmed = new Map<number, Unconfirmed>();
  private confirmed: Unconfirmed[] = [];
  private open: Pick<Unconfirmed, "line" | "speaker" | "begunAt"> | null = null;
  private openText = "";
  private lastEnded: Unconfirmed | null = null;
  private lastBegunAt = -Infinity;

  /** `lastLine` must be above all that an earlier page has used, as the date is. `date` keeps two tabs' numbers apart. */
  constructor(
    private lastLine: number,
    private readonly date = (): number => 0,
  ) {}

  /** The box now holds `typed`. Returns what is to stay in it. A line keeps the speaker that it began with. */
  write(now: number, typed: string, speaker: string, ends: boolean): string {
    let letters = [...typed];
    while (letters.length > MOST_LETTERS) {
      const cut = letters.lastIndexOf(" ", MOST_LETTERS - 1) + 1 || MOST_LETTERS;
      this.revise(now, letters.slice(0, cut).join(""), speaker, true);
      letters = letters.slice(cut);
    }
    this.revise(now, letters.join(""), speaker, ends);
    return ends ? "" : letters.join("");
  }

  /** Gives the open line another speaker. */
  rename(speaker: string): void {
    if (!this.open) return;
    this.open.speaker = speaker;
    this.revise(this.open.begunAt, this.openText, speaker, false);
  }

  /** Opens the last line again, and returns its text. */
  reopen(): string {
    if (!this.lastEnded) return "";
    const { line, speaker, begunAt, text } = this.lastEnded;
    this.open = { line, speaker, begunAt };
    this.confirmed = this.confirmed.filter((each) => each.line !== line);
    return (this.openText = text);
  }

  due(now: number): CaptionAction[] {
    const lines = this.inTurn.filter(
      ({ begunAt, sentAt }) => begunAt <= now && now - sentAt >= REPEAT_AFTER_MS,
    );
    return lines.slice(0, AT_ONCE).map((each) => send(now, each));
  }

  /** For a captioner who is leaving: no line waits for its turn. */
  rest(now: number): CaptionAction[] {
    const lines = this.inTurn.slice(0, LONGEST_BURST);
    const latest = Math.max(now, ...lines.map(({ begunAt }) => begunAt));
    return lines.map((each) => send(latest, each));
  }

  /** While fewer than three other members have some of its lines, it keeps them all. */
  confirm(shown: CaptionLine[], haveFewCopies = false): void {
    for (const { line, speaker, text, done } of shown) {
      // Its numbers put its lines in order, and its clock may have been set back.
      this.lastLine = Math.max(this.lastLine, line);
      const own = this.unconfirmed.get(line);
      if (own?.text !== text || own.done !== done || (!done && own.speaker !== speaker)) continue;
      this.unconfirmed.delete(line);
      if (done) this.confirmed = [...this.confirmed.filter((each) => each.line !== line), own];
      if (!haveFewCopies) this.confirmed = this.confirmed.slice(-MOST_DOUBTED);
    }
  }

  /** The node that showed the last lines may have died with them. They are offered again, unless the next shows them soon. */
  doubt(now: number): void {
    for (const each of this.confirmed.splice(0))
      if (now - each.begunAt < LONGEST_AGO_MS && !this.unconfirmed.has(each.line))
        this.unconfirmed.set(each.line, { ...each, sentAt: now, wasShown: true });
  }

  /** Ends the open line, and gives all that the meeting has yet to show. */
  close(now: number, typed: string): Begun[] {
    this.write(now, typed, "", true);
    return [...this.unconfirmed.values()];
  }

  /** All that would be lost if the page and its node were to die now. */
  unsaved(now: number): Begun[] {
    const shown = this.confirmed
      .filter(({ begunAt }) => now - begunAt < LONGEST_AGO_MS)
      .map((each) => ({ ...each, wasShown: true }));
    const open = this.open ? [{ ...this.open, text: this.openText }] : [];
    return [
      ...new Map([...shown, ...this.unconfirmed.values(), ...open].map((each) => [each.line, each])).values(),
    ];
  }

  /** What would end the open line as it is now. */
  ending(now: number): CaptionAction | null {
    if (!this.open) return null;
    return send(Math.max(now, this.open.begunAt), {
      ...this.open,
      text: this.openText,
      done: true,
      sentAt: now,
    });
  }

  /** Takes on what `close` or `unsaved` gave in another page. Returns those that are too old for a node to take. */
  resume(now: number, lines: Begun[]): Begun[] {
    const tooOld = lines.filter(({ begunAt }) => now - begunAt >= LONGEST_AGO_MS);
    for (const each of lines.filter((line) => !tooOld.includes(line)))
      this.unconfirmed.set(each.line, { ...each, done: true, sentAt: each.wasShown ? now : -Infinity });
    return tooOld;
  }

  /** Those that no node has ever shown come first. */
  private get inTurn(): Unconfirmed[] {
    return [...this.unconfirmed.values()].sort((a, b) => Number(!!a.wasShown) - Number(!!b.wasShown));
  }

  private revise(now: number, typed: string, speaker: string, done: boolean): void {
    const text = asTyped(typed);
    if (!text && !this.open) return;
    this.open ??= {
      line: (this.lastLine = Math.max(this.lastLine + 1, this.date())),
      speaker,
      begunAt: (this.lastBegunAt = Math.max(now, this.lastBegunAt + APART_MS)),
    };
    // A line that has been saved is corrected only by another saved one.
    const version = {
      ...this.open,
      text,
      done: done || this.open.line === this.lastEnded?.line,
      sentAt: -Infinity,
    };
    this.unconfirmed.set(version.line, version);
    this.openText = text;
    if (done) [this.open, this.lastEnded] = [null, version];
  }
}
