import { setTimeout as sleep } from "node:timers/promises";
import { start } from "./nodes";
import type { Owner } from "./patience";

const PEOPLE_PER_NODE = 65;

/** Brings so many people into a meeting on loopback: real nodes, each with made-up guests. */
export async function addCrowd(
  owner: Owner,
  invitation: string,
  people: number,
  { messages = 0, perSecond = Infinity }: { messages?: number; perSecond?: number } = {},
): Promise<void> {
  for (let first = 0; first < people; first += PEOPLE_PER_NODE) {
    const here = Math.min(PEOPLE_PER_NODE, people - first);
    const flags = { first, guests: here - 1, messages: Math.round((messages * here) / people) };
    const words = Object.entries(flags).map(([flag, value]) => `--${flag}=${value}`);
    await start(owner, "bench/bench_crowd", [invitation, ...words], /ready/);
    await sleep((1000 * here) / perSecond);
  }
}
