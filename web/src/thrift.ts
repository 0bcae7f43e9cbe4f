// Audio only spares the download. Only a cap spares the upload: without one a node sends its voice to each
// listener itself, and relays for others. It is offered, not imposed, since guests may depend on that upload.

import type { Meeting } from "./meeting";
import { recall, remember } from "./memory";

/** A voice then leaves as one copy, for relays to pass on. Ten listeners missed none of it. */
const THRIFTY_CAP_KBPS = 300;

export const maySpareUpload = ({ audioOnly, node, status }: Meeting): boolean =>
  audioOnly && !node.isGuest && node.inTouch && !!status && (status.capKbps ?? Infinity) > THRIFTY_CAP_KBPS;

export function spareUpload({ node, status }: Meeting): void {
  remember("capBeforeThrift", { kbps: status?.capKbps ?? null });
  node.setCap(THRIFTY_CAP_KBPS);
}

/** No camera fits in that cap, so it ends with Audio only. One that the user has set since stays. */
export function endThriftIfDue({ audioOnly, node, status }: Meeting): void {
  const before = recall("capBeforeThrift");
  if (!before || node.isGuest || audioOnly || recall("audioOnly") || !node.connected || !status) return;
  if (status.capKbps === THRIFTY_CAP_KBPS) node.setCap(before.kbps);
  remember("capBeforeThrift", null);
}
