import type { Meeting } from "../meeting";
import type { Minutes } from "../node/model";
import { t } from "../words";
import { locale } from "../words/language";
import { byId } from "./dom";
import { download } from "./download";

function save(meeting: Meeting, { day, html, verdict }: Minutes): void {
  const file = new Blob([html], { type: "text/html" });
  if (verdict === "whole") return download(t("minutes-{day}.html", { day }), file);
  download(t("minutes-{day}-incomplete.html", { day }), file);
  meeting.news.tell("minutes", "warn", "Those minutes may be incomplete. The file says why.");
}

export function offerMinutes(meeting: Meeting): void {
  const { node, news } = meeting;
  const day = byId<HTMLInputElement>("minutes-day");
  let isAsking = false;
  day.form!.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (isAsking) return;
    isAsking = true;
    node.forgetRefusal();
    news.tell("minutes", "good", "The minutes are being made.");
    meeting.changed.raise();
    const minutes = await node.fetchMinutes({ do: "minutes", day: day.value, language: locale.language });
    isAsking = false;
    news.withdraw("minutes");
    if (minutes) save(meeting, minutes);
    else if (!node.connected) meeting.tellNotDone("The minutes were not fetched");
    meeting.changed.raise();
  });
}
