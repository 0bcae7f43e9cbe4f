// What the page says about far partners.

import type { Meeting } from "../meeting";
import type { Person } from "../node/model";
import { t } from "../words";

/** The deadline between the user and that person, if it is not the meeting's for their sake. */
export function farLabel(meeting: Meeting, { id, extensionMs }: Person): string {
  if (!extensionMs || !meeting.status) return "";
  return t("Far · {ms} ms", { ms: meeting.status.deadlineMs + (meeting.isSelf(id) ? 0 : extensionMs) });
}
