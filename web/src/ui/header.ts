import type { Meeting } from "../meeting";
import type { PeerId } from "../node/model";
import { list, t } from "../words";
import { byId, setAttribute, setHidden, setText } from "./dom";
import { showsFace } from "./layout";
import { judge } from "./verdict";

export function recordingNote(meeting: Meeting): string {
  const { recording, streaming = [] } = meeting.state;
  const note = (ids: PeerId[], words: (names: string) => string): string[] =>
    ids.length > 0 ? [words(list(ids.map((id) => meeting.nameOf(id))))] : [];
  return [
    ...note(streaming, (names) => t("This meeting is being streamed live by {names}.", { names })),
    ...note(
      recording.filter((id) => !streaming.includes(id)),
      (names) => t("This meeting is being recorded by {names}.", { names }),
    ),
  ].join(" ");
}

export function updateHeader(meeting: Meeting, now: number): void {
  const { people, state } = meeting;
  const title = state.title || "Tidemesh";
  setText(byId("title"), title);
  if (document.title !== title) document.title = title;

  const [present, cameras] = [meeting.headCount, people.filter(showsFace).length];
  const isKnown = meeting.node.inTouch && present > 0;
  const heads = meeting.state.headCountRough
    ? t("about {n} people", { n: present })
    : t("{n} person|{n} people", { n: present });
  setText(byId("headcount"), isKnown ? `${heads} · ${t("{n} camera|{n} cameras", { n: cameras })}` : "");
  const speaking = people.filter(({ id }) => meeting.isSpeaking(id, now)).map(({ id }) => meeting.nameOf(id));
  setText(
    byId("speaking"),
    speaking.length > 0 ? t("Speaking: {names}", { names: speaking.join(", ") }) : "",
  );

  setHidden(byId("recording"), state.recording.length === 0);
  setText(byId("recording"), t(state.streaming ? "Live" : "Recording"));
  setAttribute(byId("recording"), "title", recordingNote(meeting));
  setText(byId("room-chip"), meeting.rooms.summary);
  setHidden(byId("room-chip"), !meeting.rooms.summary);
  setHidden(byId("locked"), state.door !== "locked");
  setHidden(byId("audio-only-chip"), !meeting.audioOnly);
  const { tone, text } = judge(meeting, now);
  setText(byId("summary"), text);
  setAttribute(byId("summary"), "data-tone", tone);
}
