/** How much of the record an answer is known to hold: see docs/guarantees.md. */
export type Verdict = "whole" | "but_for_silent" | "partial";
