import type { Meeting } from "../meeting";
import { Controls } from "./controls";
import { byId, setAttribute, setHidden, setText } from "./dom";
import { Grid } from "./grid";
import { showInvitations } from "./invitation";
import { Lobby } from "./lobby";
import { Notices } from "./notices";
import { Panels } from "./panels";
import { count, summarise } from "./words";

// Who is speaking and which picture is held change with time alone. Pictures are painted apart from this.
const REDRAW_MS = 150;

function updateHeader({ members, status, node }: Meeting, speaking: string[]): void {
  const cameras = members.filter(({ camera }) => camera).length;
  setText(byId("headcount"), `${count(members.length, "person", "people")} · ${count(cameras, "camera")}`);
  setText(byId("speaking"), speaking.length > 0 ? `Speaking: ${speaking.join(", ")}` : "");
  const { tone, text } = summarise(status, node.connected);
  setText(byId("summary"), text);
  setAttribute(byId("summary"), "data-tone", tone);
}

/** Keeps the whole page in step with the meeting. */
export function showMeeting(meeting: Meeting): void {
  const panels = new Panels(meeting);
  const views = [
    new Notices(meeting),
    new Lobby(meeting),
    new Controls(meeting, panels),
    new Grid(meeting),
    panels,
  ];
  showInvitations(meeting.node);

  let pending = false;
  const redraw = () => {
    const now = performance.now();
    pending = false;
    setHidden(byId("lobby"), meeting.joined);
    setHidden(byId("meeting"), !meeting.joined);
    const speaking = meeting.members.filter(({ id }) => meeting.isSpeaking(id, now));
    updateHeader(
      meeting,
      speaking.map(({ name }) => name),
    );
    for (const view of views) view.update(now);
  };
  meeting.changed.listen(() => {
    if (!pending) queueMicrotask(redraw);
    pending = true;
  });
  document.addEventListener("visibilitychange", redraw);
  setInterval(redraw, REDRAW_MS);
  redraw();

  for (const touch of ["click", "keydown"])
    document.addEventListener(touch, () => meeting.players.loudspeaker.unblock());
}
