// The processor time of the browsers that this script has started, as Linux counts it.

import { readdirSync, readFileSync } from "node:fs";
import { sum } from "./script";

const TICKS_PER_SECOND = 100;

/** Empty if the process has ended. */
export function read(path: string): string {
  try {
    return readFileSync(`/proc/${path}`, "utf8");
  } catch {
    return "";
  }
}

const fieldsOf = (task: string): string[] => read(`${task}/stat`).replace(/.*\) /, "").split(" ");
const secondsOf = (task: string): number => sum(fieldsOf(task).slice(11, 13).map(Number)) / TICKS_PER_SECOND;

function isOurs(pid: string): boolean {
  const [, parent] = fieldsOf(pid);
  return parent !== undefined && (Number(parent) === process.pid || isOurs(parent));
}

export const browserProcesses = (): string[] =>
  readdirSync("/proc").filter(
    (name) => /^\d+$/.test(name) && isOurs(name) && /chromium|firefox/.test(read(`${name}/cmdline`)),
  );

/** Of all their processes, and of the thread on which the busiest page runs. */
export function browserSeconds(): { all: number; page: number } {
  const all = browserProcesses();
  const pages = all.filter((pid) => /--type=renderer|-contentproc/.test(read(`${pid}/cmdline`)));
  return {
    all: sum(all.map(secondsOf)),
    page: Math.max(...pages.map((pid) => secondsOf(`${pid}/task/${pid}`))),
  };
}
