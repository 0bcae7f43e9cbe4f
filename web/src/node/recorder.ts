import { fromNode, t } from "../words";
import { post } from "./form";

const LOOK_MS = 500;

const WORDS = {
  started: (file: string): string => t("Recording to {file}. Everybody can see that you do.", { file }),
  saved: (file: string): string => t("The recording is saved as {file}.", { file }),
  failed: (file: string, why: string): string =>
    t("The recording has broken off{reason}. Anything that it had is in {file}.", {
      reason: why && ": " + fromNode(why),
      file,
    }),
  complains: (why: string): string => t("The recording: {why}.", { why: fromNode(why) }),
  refused: (why: string): string => t("Tidemesh cannot record: {why}.", { why: fromNode(why) }),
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
  private told: { tone: "good" | "warn"; text: () => string } = { tone: "good", text: () => "" };
  private file = "";
  private queue = Promise.resolve();
  private timer = 0;

  /** What the user should know of it. */
  get note(): { tone: "good" | "warn"; text: string } {
    return { tone: this.told.tone, text: this.told.text() };
  }

  ask(record: "start" | "stop" | "look"): void {
    this.queue = this.queue
      .then(async () => this.follow(JSON.parse(await post({ record })) as State))
      .catch(({ message }: Error) => {
        if (record !== "look") this.told = { tone: "warn", text: () => WORDS.refused(message) };
      })
      .finally(() => {
        clearTimeout(this.timer);
        if (this.on) this.timer = window.setTimeout(() => this.ask("look"), LOOK_MS);
      });
  }

  private follow({ on, file, complaint, failed }: State): void {
    if (on && complaint) this.told = { tone: "warn", text: () => WORDS.complains(complaint) };
    else if (on) this.told = { tone: "good", text: () => WORDS.started(file) };
    // A node that has been restarted knows of no file.
    else if (failed || (this.on && !file))
      this.told = { tone: "warn", text: () => WORDS.failed(file || this.file, complaint) };
    else if (this.on) this.told = { tone: "good", text: () => WORDS.saved(file) };
    [this.on, this.file] = [on, file];
  }
}
