/** One browser is one guest, by whichever link, and the tab that joined last has the meeting. Only the browser can say so. */
export class Seat {
  private state: "free" | "held" | "lost" = "free";

  constructor(
    private readonly meeting: string,
    private readonly onLost: () => void,
  ) {}

  /** Another tab speaks for this guest, so this one must not. */
  get isLost(): boolean {
    return this.state === "lost";
  }

  async take(): Promise<void> {
    if (this.state === "held") return;
    this.state = "held";
    try {
      await navigator.locks.request(`tidemesh ${this.meeting}`, { steal: true }, () => new Promise(() => {}));
    } catch (error) {
      // A browser that blocks the site's storage refuses locks too. Each of its tabs is then a guest of its own.
      if ((error as Error).name !== "AbortError") return;
      this.state = "lost";
      this.onLost();
    }
  }

  /** The tab is back in the lobby. */
  forgetLoss(): void {
    if (this.isLost) this.state = "free";
  }
}
