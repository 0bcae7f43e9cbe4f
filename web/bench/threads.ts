// Where a browser's processor time goes, by the names of its threads.

import { readdirSync } from "node:fs";
import { browserProcesses, read } from "./processor";

/** Seconds so far, by thread. A key is the kind of process, the thread's name and, last, its id. */
export function threadSeconds(): Map<string, number> {
  const seconds = new Map<string, number>();
  for (const pid of browserProcesses()) {
    const kind = read(`${pid}/cmdline`).match(
      /--(?:utility-sub-)?type=(renderer|gpu|network|audio|video)/,
    )?.[1];
    for (const thread of read(`${pid}/stat`) ? readdirSync(`/proc/${pid}/task`) : []) {
      const name = thread === pid ? "main" : read(`${pid}/task/${thread}/comm`).replace(/[\s\d#:]/g, "");
      const ranNs = Number(read(`${pid}/task/${thread}/schedstat`).split(" ")[0]);
      seconds.set(`${kind ?? "browser"}.${name} ${thread}`, ranNs / 1e9);
    }
  }
  return seconds;
}

/** The cores that the busiest kinds of thread took between two readings. */
export function busiestThreads(
  before: Map<string, number>,
  after: Map<string, number>,
  seconds: number,
): Record<string, number> {
  const cores = new Map<string, number>();
  for (const [thread, ran] of after) {
    const kind = thread.split(" ")[0]!;
    cores.set(kind, (cores.get(kind) ?? 0) + (ran - (before.get(thread) ?? 0)) / seconds);
  }
  return Object.fromEntries([...cores].filter(([, share]) => share >= 0.01).sort((a, b) => b[1] - a[1]));
}
