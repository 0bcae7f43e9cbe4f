import type { Meeting } from "../meeting";
import { MAX_QUESTION_BYTES, type Vote } from "../node/votes";
import { asTyped } from "../text";
import { languageChanged, t } from "../words";
import { byId, List, setHidden } from "./dom";
import { limit } from "./text_box";
import { VoteCard } from "./vote_card";

/** The questions with their results, and for a chair the form that asks one. */
export class VotesPanel {
  private readonly cards: List<Vote>;
  private readonly question = byId<HTMLInputElement>("question");
  private readonly choices = byId<HTMLTextAreaElement>("question-choices");
  private isAsking = false;

  constructor(private readonly meeting: Meeting) {
    this.cards = new List(byId("vote-list"), (vote) => new VoteCard(meeting, vote));
    limit(this.question, MAX_QUESTION_BYTES);
    const suggest = (): void => {
      this.choices.defaultValue = [t("Yes"), t("No"), t("Abstain")].join("\n");
    };
    suggest();
    languageChanged.listen(suggest);
    byId("ask").addEventListener("submit", (event) => {
      event.preventDefault();
      void this.ask();
    });
  }

  update(): void {
    const { votes = [], votesComplete, attendanceMayLack, chair } = this.meeting.state;
    this.cards.show(votes);
    setHidden(byId("ask"), !chair);
    setHidden(byId("votes-may-lack"), votes.length === 0 || !attendanceMayLack);
    setHidden(byId("votes-incomplete"), votes.length === 0 || !!votesComplete);
  }

  private async ask(): Promise<void> {
    if (this.isAsking) return;
    const text = asTyped(this.question.value).trim();
    const choices = this.choices.value.split("\n").map((line) => asTyped(line).trim());
    const { meeting } = this;
    this.isAsking = true;
    const isAsked = await meeting.node.act({ do: "ask", text, choices: choices.filter(Boolean) });
    this.isAsking = false;
    if (isAsked) byId<HTMLFormElement>("ask").reset();
    else if (!meeting.node.connected) meeting.tellNotDone("That may not have been done");
  }
}
