// Keeps programs to some of the cores that this script may use.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { onPath } from "../test/harness/browser";
import { execute, scratchFolder } from "../test/harness/nodes";
import { read } from "./processor";

export const CORES = read("self/status")
  .match(/Cpus_allowed_list:\s*(\S+)/)![1]!
  .split(",")
  .flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number) as [number, number?];
    return Array.from({ length: last - first + 1 }, (_, i) => first + i);
  });
export const confine = (pid: number, cores: number[]) =>
  execute("taskset", ["-apc", cores.join(), String(pid)]);

/** The path of a script that starts that program on those cores. */
export function confined(program: string, cores: number[]): string {
  const path = join(scratchFolder(), "browser");
  writeFileSync(path, `#!/bin/sh\nexec taskset -c ${cores} ${onPath(program)} "$@"\n`, { mode: 0o755 });
  return path;
}
