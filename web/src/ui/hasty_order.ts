import type { Meeting } from "../meeting";
import type { Action } from "../node/model";
import { t } from "../words";
import { confirm } from "./confirm";

const RISKS = {
  new_link:
    "This computer may not know of everybody who has come. Some of them may then have to be admitted.",
  dismiss:
    "This computer has not heard what happened while it was away. That chair's orders of that time are then undone, but for removals.",
} as const;

/** Gives an order that a node may want to put off until it has heard from the others. If so, its user decides. */
export async function orderEvenIfAlone(
  meeting: Meeting,
  action: Action & { do: keyof typeof RISKS },
): Promise<boolean> {
  const { node } = meeting;
  if (await meeting.ask(action)) return true;
  if (!node.refusal.includes("--now`")) return false;
  node.forgetRefusal();
  const atOnce = { ...action, now: true };
  return (
    (await confirm(t("Do it without waiting?"), t(RISKS[action.do]), t("Do it now"))) && meeting.ask(atOnce)
  );
}
