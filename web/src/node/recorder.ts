import { post } from "./form";

const LOOK_MS = 500;

const WORDS = {
  started: (file: string): string => `Recording to ${file}. Everybody can see that you do.`,
  saved: (file: string): string => `The recording is saved as ${file}.`,
  failed: (file: string, why: string): string =>
    `The recording has broken off${why && `: ${why}`}. Anything that it had is in ${file}.`,
  complains: (why: string): string => `The recording: ${why}.`,
  refused: (why: string): string => `Tidemesh cannot record: ${why}.`,
};

interface State {
  on: boolean;
  file: string;
  complaint: string;
  failed: boolean;
}

/** The recording that this page's node makes for it. That goes on through a reload. */
export class Recorder {
  on = false;
  /** What the user should know of it. */
  note: { tone: "good" | "warn"; text: string } = { tone: "good", text: "" };
  private file = "";
  private queue = Promise.resolve();
  private timer = 0;

  ask(record: "start" | "stop" | "look"): void {
    this.queue = this.queue
      .then(async () => this.follow(JSON.parse(await post({ record })) as State))
      .catch(({ message }: Error) => {
        if (record !== "look") this.note = { tone: "warn", text: WORDS.refused(message) };
      })
      .finally(() => {
        clearTimeout(this.timer);
        if (this.on) this.timer = window.setTimeout(() => this.ask("look"), LOOK_MS);
      });
  }

  private follow({ on, file, complaint, failed }: State): void {
    if (on && complaint) this.note = { tone: "warn", text: WORDS.complains(complaint) };
    else if (on) this.note = { tone: "good", text: WORDS.started(file) };
    // A node that has been restarted knows of no file.
    else if (failed || (this.on && !file))
      this.note = { tone: "warn", text: WORDS.failed(file || this.file, complaint) };
    else if (this.on) this.note = { tone: "good", text: WORDS.saved(file) };
    [this.on, this.file] = [on, file];
  }
}
