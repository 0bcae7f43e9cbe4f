const MOST_RECENT = 4;

/** What a guest's next message must stand behind. A recent one can yet move, once its host gets what that names. */
export class SeenMessages {
  private last = { id: "", order: "" };
  private recent: string[] = [];

  note(id: string, order: string): void {
    if (order > this.last.order) this.last = { id, order };
    this.recent = [...new Set([id, ...this.recent])].slice(0, MOST_RECENT);
  }

  /** The last in the chat comes first. */
  toName(): string[] {
    return [...new Set([this.last.id, ...this.recent])];
  }
}
