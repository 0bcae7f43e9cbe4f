import type { Owner } from "../test/harness/patience";

/** Runs `work`, and then undoes all that it started, last first. */
export async function owning<Value>(work: (owner: Owner) => Promise<Value>): Promise<Value> {
  const undoings: (() => unknown)[] = [];
  try {
    return await work({ after: (undo) => undoings.unshift(undo) });
  } finally {
    for (const undo of undoings) await undo();
  }
}

export const sum = (values: number[]): number => values.reduce((a, b) => a + b, 0);

export function quantile(values: number[], share: number): number {
  return Float64Array.from(values).sort()[Math.round(share * (values.length - 1))] ?? NaN;
}

/** One line of results: `label  key=value ...`. */
export function report(label: string, figures: Record<string, number>): void {
  const pairs = Object.entries(figures).map(
    ([key, value]) => `${key}=${Number(value.toFixed(value < 10 ? 2 : 1))}`,
  );
  console.log(label.padEnd(24), pairs.join(" "));
}
