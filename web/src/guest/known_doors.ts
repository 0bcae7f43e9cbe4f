// The members in a link may all have left, so the page keeps the doors that it has learnt, as a node does.

import { recall, remember } from "../memory";
import type { Candidate, Hosts } from "./hosts";
import { isAddress } from "./invitation";

// Four rounds of dials, and a week of different links.
const DOORS_KEPT = 24;
const MEETINGS_KEPT = 7;
// The link's doors are the witnesses that no host has chosen, so they get a start.
const RECALL_AFTER_MS = 3000;
const SAVE_MS = 2000;

/** `meeting` stands for the whole link, so a link that replaces it begins afresh. */
export function keepDoors<Line extends Candidate>(meeting: string, hosts: Hosts<Line>): void {
  const saved = () => recall("guestDoors") ?? [];
  const earlier = saved().find((each) => each.meeting === meeting)?.doors ?? [];
  const doors = earlier.map((addresses) => ({ addresses: addresses.filter(isAddress) }));
  setTimeout(() => hosts.recall(doors), RECALL_AFTER_MS);

  let written = String(earlier);
  const save = () => {
    const learnt = hosts.learnt.slice(0, DOORS_KEPT).map(({ addresses }) => addresses);
    if (!hosts.host || String(learnt) === written) return;
    written = String(learnt);
    const others = saved().filter((each) => each.meeting !== meeting);
    remember("guestDoors", [{ meeting, doors: learnt }, ...others].slice(0, MEETINGS_KEPT));
  };
  hosts.moved.listen(save);
  setInterval(save, SAVE_MS);
}
