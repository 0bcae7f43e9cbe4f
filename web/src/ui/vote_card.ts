import type { Meeting } from "../meeting";
import type { Vote } from "../node/votes";
import { live, t } from "../words";
import { confirm } from "./confirm";
import { button, element, nameElement, setAttribute, setHidden, setText } from "./dom";

/** One question. Each choice is a button, and a bar that shows its share. */
export class VoteCard {
  readonly root = element("section", "vote");
  private readonly choices: { choice: HTMLButtonElement; count: HTMLElement }[];
  private readonly sum = element("p", "quiet");
  private readonly own = element("p");
  private readonly close: HTMLButtonElement;
  /** The user's last press, until it is known to be counted. */
  private pressed: { place: number; isAnswered: boolean; isTaken: boolean } | null = null;

  constructor(
    private readonly meeting: Meeting,
    { id, question, choices }: Vote,
  ) {
    this.choices = choices.map((words, place) => {
      const count = element("span", "share");
      const choice = button("", () => void this.vote(id, words, place));
      choice.append(nameElement("span", words), count);
      return { choice, count };
    });
    this.close = button(live("Close the vote"), () => void this.closeVote(id), "small");
    this.own.role = "status";
    this.root.role = "group";
    this.root.ariaLabel = question;
    const buttons = this.choices.map(({ choice }) => choice);
    this.root.append(nameElement("b", question), ...buttons, this.sum, this.own, this.close);
  }

  update(vote: Vote): void {
    const { counts, own, closed, struck, sinceClose } = vote;
    if (this.pressed?.isAnswered && this.pressed.place === own?.choice) this.pressed = null;
    const total = counts.reduce((sum, count) => sum + count, 0);
    for (const [place, { choice, count }] of this.choices.entries()) {
      const n = counts[place] ?? 0;
      setText(count, t("{n} vote|{n} votes", { n }));
      setAttribute(choice, "aria-pressed", own?.choice === place && own.state !== "late");
      choice.style.setProperty("--share", `${(100 * n) / Math.max(total, 1)}%`);
      choice.disabled = !!closed || !!own?.final;
    }
    const sentences = [
      closed
        ? t("Closed. {n} person voted.|Closed. {n} people voted.", { n: total })
        : total === 0
          ? t("Nobody has voted yet.")
          : t("{n} person has voted so far.|{n} people have voted so far.", { n: total }),
      sinceClose &&
        t("{n} vote was still on its way at the close.|{n} votes were still on their way at the close.", {
          n: sinceClose,
        }),
      struck &&
        t("{n} vote is left out because of a removal.|{n} votes are left out because of a removal.", {
          n: struck,
        }),
    ];
    setText(this.sum, sentences.filter(Boolean).join(" "));
    setText(this.own, this.describeOwn(vote));
    setHidden(this.close, !!closed || !this.meeting.state.chair);
  }

  /** The answer to a press can come before the state that shows it. */
  private get isSending(): boolean {
    return !!this.pressed && (!this.pressed.isAnswered || this.pressed.isTaken);
  }

  private describeOwn({ own, closed, lacksLatest }: Vote): string {
    const isRepeated = lacksLatest && !own?.final && !(closed && this.meeting.state.votesComplete);
    if (this.isSending || own?.state === "saving" || isRepeated) return t("Sending…");
    if (own?.state === "late") return t("Your vote came too late.");
    if (lacksLatest || (this.pressed && this.pressed.place !== own?.choice))
      return t(own ? "Your change was not taken, so your earlier vote stands." : "Your vote was not taken.");
    if (!own) return "";
    if (own.final && !closed) return t("Your vote is counted. You have changed it as often as one can.");
    return t(closed ? "Your vote is counted." : "Your vote is counted. You can change it until the close.");
  }

  private async vote(question: string, choice: string, place: number): Promise<void> {
    // Each voter has only so many ballots.
    const vote = this.meeting.state.votes?.find(({ id }) => id === question);
    const standing = vote?.lacksLatest || this.pressed ? undefined : vote?.own?.choice;
    if (place === (this.isSending ? this.pressed!.place : standing)) return;
    const press = (this.pressed = { place, isAnswered: false as boolean, isTaken: false as boolean });
    this.meeting.changed.raise();
    const isTaken = await this.meeting.node.insist(
      { do: "vote", question, choice },
      () => this.pressed === press,
    );
    press.isAnswered = true;
    press.isTaken = isTaken;
  }

  private async closeVote(question: string): Promise<void> {
    const consequence = t("Nobody can vote any more, and it cannot be opened again.");
    if (await confirm(t("Close the vote?"), consequence, t("Close the vote")))
      this.meeting.act({ do: "close_vote", question });
  }
}
