/** Whether a node's refusal is one that passes by itself, as while it catches up. What was refused was not done. */
export const willPass = (reason: string): boolean =>
  /; (try again in a moment|wait a moment|send them again)$/.test(reason);
