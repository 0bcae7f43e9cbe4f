import { CaptionsView } from "../captions/view";
import type { Meeting } from "../meeting";
import { endThriftIfDue } from "../thrift";
import { languageChanged } from "../words";
import { Announcer } from "./announcer";
import { Controls } from "./controls";
import { Devices } from "./devices";
import { byId, setHidden } from "./dom";
import { Grid } from "./grid";
import { updateHeader } from "./header";
import { showInvitations } from "./invitation";
import { Lobby } from "./lobby";
import { Notices } from "./notices";
import { Panels } from "./panels";
import { guardDoubleClicks } from "./pointer";
import { RelayingView } from "./relaying";
import { updateStageNote } from "./stage_note";

// Who is speaking and which picture is held change with time alone. Pictures are painted apart from this.
const REDRAW_MS = 150;

/** Shows one of the page's three main parts, and takes the keyboard's focus there. */
function showPart(shown: "lobby" | "outside" | "meeting"): void {
  if (!byId(shown).hidden) return;
  for (const part of ["lobby", "outside", "meeting"]) setHidden(byId(part), part !== shown);
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  // In the meeting, notices go where they move no list.
  if (shown === "meeting") byId("stage").before(byId("notices"));
  else document.body.prepend(byId("notices"));
  byId(shown).querySelector<HTMLElement>("#name, h1[tabindex]")?.focus();
}

/** Keeps the whole page in step with the meeting. */
export function showMeeting(meeting: Meeting): void {
  const panels = new Panels(meeting);
  const grid = new Grid(meeting);
  const views = [
    new Notices(meeting, panels, grid),
    new Lobby(meeting),
    new Devices(meeting),
    new RelayingView(meeting),
    panels,
    new Controls(meeting, panels, grid),
    grid,
    new CaptionsView(meeting),
    new Announcer(meeting),
  ];
  showInvitations(meeting);
  guardDoubleClicks();

  let pending = false;
  const redraw = () => {
    const now = performance.now();
    pending = false;
    showPart(!meeting.joined ? "lobby" : meeting.keptOut ? "outside" : "meeting");
    updateHeader(meeting, now);
    for (const view of views) view.update(now);
    updateStageNote(meeting);
    endThriftIfDue(meeting);
  };
  meeting.changed.listen(() => {
    if (!pending) queueMicrotask(redraw);
    pending = true;
  });
  document.addEventListener("visibilitychange", redraw);
  // Or a second try that has worked would seem refused, and one that has not would stay dismissed.
  document.addEventListener("submit", () => (meeting.node.forgetRefusal(), meeting.changed.raise()));
  languageChanged.listen(redraw);
  setInterval(redraw, REDRAW_MS);
  redraw();

  for (const touch of ["click", "keydown"])
    document.addEventListener(touch, () => meeting.players.loudspeaker.unblock());
}
