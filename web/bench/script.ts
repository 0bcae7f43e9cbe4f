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

export function quantile(values: number[], share: number): number {
  return Float64Array.from(values).sort()[Math.round(share * (values.length - 1))] ?? NaN;
}
