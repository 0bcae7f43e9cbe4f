import type { Meeting } from "../meeting";
import type { Verdict } from "../node/verdict";
import { t } from "../words";
import { locale } from "../words/language";
import { byId, setHidden } from "./dom";
import { download } from "./download";

interface Minutes {
  day: string;
  html: string;
  verdict: Verdict;
}

function save(meeting: Meeting, { day, html, verdict }: Minutes): void {
  const file = new Blob([html], { type: "text/html" });
  if (verdict === "whole") return download(t("minutes-{day}.html", { day }), file);
  download(t("minutes-{day}-incomplete.html", { day }), file);
  meeting.news.tell("minutes", "warn", "Those minutes may be incomplete. The file says why.");
}

/** The node makes them, so a chair who is a guest has no such form. */
export function offerMinutes(meeting: Meeting): void {
  const { node, news } = meeting;
  const day = byId<HTMLInputElement>("minutes-day");
  let isAsking = false;
  setHidden(byId("minutes"), !node.answerTo);
  day.form!.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (isAsking) return;
    isAsking = true;
    node.forgetRefusal();
    news.tell("minutes", "good", "The minutes are being made.");
    meeting.changed.raise();
    const answer = await node.answerTo!({ do: "minutes", day: day.value, language: locale.language });
    isAsking = false;
    news.withdraw("minutes");
    if (answer) save(meeting, JSON.parse(answer) as Minutes);
    else if (!node.connected) meeting.tellNotDone("The minutes were not fetched");
    meeting.changed.raise();
  });
}
