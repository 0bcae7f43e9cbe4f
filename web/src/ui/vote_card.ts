import type { Meeting } from "../meeting";
import type { Vote } from "../node/votes";
import { isolated } from "../text";
import { dateTime, live, t } from "../words";
import { confirm } from "./confirm";
import { button, element, nameElement, setAttribute, setHidden, setText } from "./dom";
import { describeOwn, isSending, type Press } from "./own_vote";

function doubtsAbout({ late, outOfReach, disputed = [], unchecked, void: isVoid }: Vote): string[] {
  const names =
    outOfReach &&
    outOfReach.names.map(isolated).join(", ") + (outOfReach.nodes > outOfReach.names.length ? ", …" : "");
  return [
    late ? t("{n} vote came too late.|{n} votes came too late.", { n: late }) : "",
    names
      ? t("{n} member was out of reach: {names}.|{n} members were out of reach: {names}.", {
          n: outOfReach.nodes,
          names,
        })
      : "",
    ...disputed.map((counts) => t("Disputed: it was also closed at {counts}.", { counts: counts.join("–") })),
    isVoid ? t("Disputed: the chair who closed it has been dismissed.") : "",
    unchecked ? t("This is the chair's count. Some of its ballots are not here.") : "",
  ];
}

/** One question. Each choice is a button, and a bar that shows its share. */
export class VoteCard {
  readonly root = element("section", "vote");
  private readonly choices: { choice: HTMLButtonElement; count: HTMLElement }[];
  private readonly asked = element("time", "quiet");
  private readonly sum = element("p", "quiet");
  private readonly own = element("p");
  private readonly close: HTMLButtonElement;
  private pressed: Press | null = null;
  private isClosing = false;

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
    this.root.append(nameElement("b", question), this.asked, ...buttons, this.sum, this.own, this.close);
  }

  update(vote: Vote): void {
    const { counts, own, closed, struck, sinceClose } = vote;
    if (this.pressed?.isAnswered && this.pressed.place === own?.choice) this.pressed = null;
    setText(this.asked, dateTime(vote.asked));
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
      ...doubtsAbout(vote),
      this.isClosing && !closed && t("Waiting for the votes that are on their way…"),
    ];
    setText(this.sum, sentences.filter(Boolean).join(" "));
    const { votesComplete, mustCome } = this.meeting.state;
    setText(this.own, describeOwn(vote, this.pressed, !!votesComplete, !!mustCome));
    setHidden(this.close, (!!closed && !vote.void) || !this.meeting.state.chair);
  }

  private async vote(question: string, choice: string, place: number): Promise<void> {
    // Each voter has only so many ballots.
    const vote = this.meeting.state.votes?.find(({ id }) => id === question);
    const standing = vote?.lacksLatest || this.pressed ? undefined : vote?.own?.choice;
    if (place === (isSending(this.pressed) ? this.pressed!.place : standing)) return;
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
    if (!(await confirm(t("Close the vote?"), consequence, t("Close the vote")))) return;
    this.isClosing = true;
    this.meeting.changed.raise();
    const isClosed = await this.meeting.ask({ do: "close_vote", question });
    this.isClosing = false;
    const { node, state } = this.meeting;
    if (isClosed || !node.connected || state.votes?.find(({ id }) => id === question)?.closed) return;
    if (
      await confirm(
        t("Close it all the same?"),
        t("Votes that have not come will not count."),
        t("Close the vote"),
      )
    )
      this.meeting.act({ do: "close_vote", question, now: true });
  }
}
