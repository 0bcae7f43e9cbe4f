// What the page says about a field line.

import type { Meeting } from "../meeting";
import { number, t } from "../words";
import { RESERVE_MS } from "./terms";

/** From a speaker's mouth to the user's ear. */
export function secondsBehind({ node, status, players }: Meeting): string {
  const { delayMs } = node.field!.status("", status?.guest?.rttMs ?? 0);
  const waitMs = players.bridgedTimeline.speechDelay(performance.now()) ?? RESERVE_MS;
  return number(Math.round((delayMs + waitMs) / 100) / 10);
}

export const explainFieldLine = (): string =>
  t(
    "A member’s computer mixes the voices for you, and passes yours on. You hear and are heard late, so leave a pause before you answer. Cameras are off, and a shared screen comes slowly.",
  );
