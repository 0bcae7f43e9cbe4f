import type { Meeting } from "./meeting";
import type { Letter } from "./remembered";

/** Sends the user's messages in order, and keeps each until a node confirms it or the chat shows it. */
export class Outbox {
  letters: Letter[] = [];
  /** A node confirms a message before it lists it. */
  private lastConfirmed: Letter | null = null;

  constructor(
    private readonly meeting: Meeting,
    private readonly onSent: (letter: Letter) => void,
  ) {}

  add(text: string): Letter {
    const letter: Letter = {
      id: crypto.randomUUID(),
      text,
      audience: this.meeting.rooms.company,
      state: "waiting",
    };
    this.letters.push(letter);
    void this.sendNext();
    return letter;
  }

  /** It stays bound to its room, unless the user has confirmed another. */
  retry(letter: Letter, audience = letter.audience): void {
    if (letter.state === "failed") Object.assign(letter, { state: "waiting", audience });
    void this.sendNext();
  }

  drop(letter: Letter): void {
    this.letters = this.letters.filter((each) => each !== letter);
  }

  /** Takes on those of the page before a reload. */
  restore(letters: Letter[]): void {
    for (const letter of letters) {
      const isRepeated = this.meeting.node.isGuest && ["sending", "repeated"].includes(letter.state);
      this.letters.push({ ...letter, state: isRepeated ? "repeated" : "failed" });
    }
  }

  /** A node or a page can die between a message's saving and its confirmation. The chat then shows it. */
  follow(): void {
    if (!this.meeting.node.connected) return;
    for (const letter of this.letters)
      if (letter.state !== "sending" && this.isListed(letter)) this.settle(letter);
  }

  private async sendNext(): Promise<void> {
    const letter = this.letters.find(({ state }) => state === "waiting");
    if (!letter || this.letters.some(({ state }) => state === "sending")) return;
    const [{ node }, { text, audience }, last] = [this.meeting, letter, this.lastConfirmed];
    letter.state = "sending";
    letter.twins ??= {
      listed: this.idsOf(text),
      unlisted: Number(last?.text === text && !this.isListed(last)),
    };
    if (await node.insist({ do: "say", text, audience }, () => this.meeting.joined)) {
      this.settle((this.lastConfirmed = letter));
    } else {
      letter.state = "failed";
      if (!node.connected) this.meeting.tellNotDone("Your message may not have been sent");
    }
    await this.sendNext();
  }

  private settle(letter: Letter): void {
    this.drop(letter);
    this.onSent(letter);
  }

  private isListed({ text, twins }: Letter): boolean {
    return !!twins && this.idsOf(text).filter((id) => !twins.listed.includes(id)).length > twins.unlisted;
  }

  private idsOf(words: string): string[] {
    const { meeting } = this;
    return meeting.chat.messages
      .filter(({ from, text }) => text === words && meeting.isSelf(from))
      .map(({ id }) => id);
  }
}
