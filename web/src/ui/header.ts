import type { Meeting } from "../meeting";
import { byId, setAttribute, setHidden, setText } from "./dom";
import { showsFace } from "./layout";
import { judge } from "./verdict";
import { count } from "./words";

export function recordingNote(meeting: Meeting): string {
  const names = meeting.state.recording.map((id) => meeting.nameOf(id));
  return names.length > 0 ? `This meeting is being recorded by ${names.join(" and ")}.` : "";
}

export function updateHeader(meeting: Meeting, now: number): void {
  const { people, state } = meeting;
  const title = state.title || "Tidemesh";
  setText(byId("title"), title);
  if (document.title !== title) document.title = title;

  const [present, cameras] = [meeting.headCount, people.filter(showsFace).length];
  const isKnown = meeting.node.inTouch && present > 0;
  setText(
    byId("headcount"),
    isKnown ? `${count(present, "person", "people")} · ${count(cameras, "camera")}` : "",
  );
  const speaking = people.filter(({ id }) => meeting.isSpeaking(id, now)).map(({ id }) => meeting.nameOf(id));
  setText(byId("speaking"), speaking.length > 0 ? `Speaking: ${speaking.join(", ")}` : "");

  setHidden(byId("recording"), state.recording.length === 0);
  setAttribute(byId("recording"), "title", recordingNote(meeting));
  setHidden(byId("locked"), state.door !== "locked");
  setHidden(byId("audio-only-chip"), !meeting.audioOnly);
  const { tone, text } = judge(meeting, now);
  setText(byId("summary"), text);
  setAttribute(byId("summary"), "data-tone", tone);
}
