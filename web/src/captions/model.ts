// The `captions` notice and the action `caption`: see docs/captions.md.

export interface CaptionLine {
  order: string;
  line: number;
  /** Milliseconds since 1970, by the members' clocks. */
  time: number;
  speaker: string;
  text: string;
  done: boolean;
}

export interface CaptionNews {
  now: number;
  /** The one that names the captioner, or empty. */
  order: string;
  lines: CaptionLine[];
}

export type Typed = Pick<CaptionLine, "line" | "speaker" | "text" | "done">;
export type CaptionAction = Typed & { do: "caption"; ago_ms: number };
