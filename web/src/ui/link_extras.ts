// What goes with a link in the invitation's dialog: its QR code, and a calendar file.

/*! QR codes are drawn by qrcode-generator, copyright (c) 2009 Kazuhiko Arase, under the MIT licence. */
import qrcode from "qrcode-generator";
import { calendarFile } from "../calendar";
import type { Meeting } from "../meeting";
import { t } from "../words";
import { byId, setHidden } from "./dom";
import { download } from "./download";

const describe = (link: string): string =>
  t(
    "Join in a browser:\n{link}\n\nIf you have Tidemesh installed, paste the same link into it. Anyone who has the link can join, so keep it to yourself.",
    { link },
  );

// In modules, as the standard asks.
const QUIET_ZONE = 4;
// What the largest code holds.
const MOST_LETTERS = 2953;

function drawQrCode(canvas: HTMLCanvasElement, link: string): void {
  const code = qrcode(0, "L");
  code.addData(link);
  code.make();
  const size = code.getModuleCount();
  canvas.width = canvas.height = size + 2 * QUIET_ZONE;
  const pen = canvas.getContext("2d")!;
  pen.fillStyle = "white";
  pen.fillRect(0, 0, canvas.width, canvas.height);
  pen.fillStyle = "black";
  for (let row = 0; row < size; row++) {
    for (let column = 0; column < size; column++)
      if (code.isDark(row, column)) pen.fillRect(QUIET_ZONE + column, QUIET_ZONE + row, 1, 1);
  }
}

function nextHour(): string {
  const local = new Date(Date.now() + (60 - new Date().getTimezoneOffset()) * 60_000);
  return `${local.toISOString().slice(0, 13)}:00`;
}

/** Returns what offers them for a link, or hides them for an empty one. */
export function linkExtras(meeting: Meeting): (link: string) => void {
  const field = (id: string): HTMLInputElement => byId(id);
  let link = "";
  byId("calendar").addEventListener("submit", (event) => {
    event.preventDefault();
    const file = calendarFile({
      id: meeting.id.slice(0, 32),
      title: meeting.state.title || t("Tidemesh meeting"),
      description: describe(link),
      link,
      start: new Date(field("event-start").value),
      minutes: field("event-minutes").valueAsNumber,
      repeats: field("event-repeats").value,
    });
    download(t("meeting.ics"), new Blob([file], { type: "text/calendar" }));
  });
  return (offered) => {
    setHidden(byId("link-extras"), offered === "");
    if (offered === "") return;
    link = new URL(offered).href;
    field("event-start").value ||= nextHour();
    setHidden(byId("qr-code"), link.length > MOST_LETTERS);
    if (link.length <= MOST_LETTERS) drawQrCode(byId("qr-code"), link);
  };
}
