import type { Verdict } from "../node/verdict";

// The `captions` notice and the action `caption`: see docs/captions.md.

export interface CaptionLine {
  order: string;
  line: number;
  /** Milliseconds since 1970, by the members' clocks. */
  time: number;
  speaker: string;
  text: string;
  done: boolean;
  /** The line before it is missing. */
  afterGap?: boolean;
  /** No order that stands named its author then. */
  inDoubt?: boolean;
}

export interface TranscriptPart {
  from: number;
  last: boolean;
  complete: boolean;
  /** With the last. */
  verdict?: Verdict;
  lines: CaptionLine[];
}

export interface CaptionNews {
  now: number;
  /** The one that names the captioner, or empty. */
  order: string;
  lines: CaptionLine[];
  transcript?: TranscriptPart;
}

export type Typed = Pick<CaptionLine, "line" | "speaker" | "text" | "done">;
export type CaptionAction = Typed & { do: "caption"; ago_ms: number };
