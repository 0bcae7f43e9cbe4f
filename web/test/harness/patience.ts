import { setTimeout as sleep } from "node:timers/promises";

/** Only a bound on waiting for what will never come. No test judges how long anything takes. */
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 120_000);

/** Asks until the answer is truthy, and returns it. */
export async function eventually<Value>(
  what: string,
  ask: () => Promise<Value> | Value,
): Promise<NonNullable<Value>> {
  for (const until = performance.now() + PATIENCE_MS; performance.now() < until; await sleep(50)) {
    const answer = await ask();
    if (answer) return answer;
  }
  throw new Error(`gave up waiting until ${what}`);
}

/** Whoever starts something hands its undoing to one of these, such as a test's context. */
export interface Owner {
  after(undo: () => unknown): void;
}
