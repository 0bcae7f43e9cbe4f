import { fromNode, t } from "../words";
import { post } from "./form";

const LOOK_MS = 500;
// The recorder says when a trouble begins, and not when it ends.
const COMPLAINT_SHOWN_MS = 15_000;
// How the recorder begins to fail when it has written its file to the end.
const LACKS = "the file lacks";
const WITHIN_REACH = "this is all that is within reach";

const WORDS = {
  started: (file: string): string => t("Recording to {file}. Everybody can see that you do.", { file }),
  marred: (file: string): string =>
    t("Recording to {file}. Some of the call may be missing from it.", { file }),
  saved: (file: string): string => t("The recording is saved as {file}.", { file }),
  butForSilent: (): string => t("It has nothing from members while they were out of touch."),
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
  private isRefused = false;
  private complained = { complaint: "", at: 0 };
  private queue = Promise.resolve();
  private timer = 0;

  constructor(private readonly changed: () => void) {}

  /** What the user should know of it. */
  get note(): { tone: "good" | "warn"; text: string } {
    return { tone: this.told.tone, text: this.told.text() };
  }

  ask(record: "start" | "stop" | "look"): void {
    // So that an answer is shown again, though the last was the same and was dismissed.
    if (record === "start" || this.isRefused) this.tellNothing();
    this.queue = this.queue
      .then(async () => this.follow(JSON.parse(await post({ record })) as State))
      .catch(({ message }: Error) => {
        if (this.on) this.tellNothing();
        this.isRefused = record === "start" || (record === "stop" && this.on);
        if (this.isRefused) this.told = { tone: "warn", text: () => WORDS.refused(message) };
      })
      .finally(() => {
        clearTimeout(this.timer);
        if (this.on) this.timer = window.setTimeout(() => this.ask("look"), LOOK_MS);
      });
  }

  private tellNothing(): void {
    [this.told, this.isRefused] = [{ tone: "good", text: (): string => "" }, false];
    this.changed();
  }

  private follow({ on, file, complaint, failed }: State): void {
    const lastFile = file || this.file;
    if (complaint !== this.complained.complaint) this.complained = { complaint, at: performance.now() };
    const isFresh = performance.now() - this.complained.at < COMPLAINT_SHOWN_MS;
    if (on && complaint)
      this.told = { tone: "warn", text: () => (isFresh ? WORDS.complains(complaint) : WORDS.marred(file)) };
    else if (on) this.told = { tone: "good", text: () => WORDS.started(file) };
    else if (failed && complaint.startsWith(LACKS))
      this.told = { tone: "warn", text: () => `${WORDS.saved(file)} ${WORDS.complains(complaint)}` };
    else if (failed && complaint.startsWith(WITHIN_REACH))
      this.told = { tone: "good", text: () => `${WORDS.saved(file)} ${WORDS.butForSilent()}` };
    // A node that has been restarted knows of no file.
    else if (failed || (this.on && !file))
      this.told = { tone: "warn", text: () => WORDS.failed(lastFile, complaint) };
    else if (this.on) this.told = { tone: "good", text: () => WORDS.saved(file) };
    [this.on, this.file] = [on, file];
  }
}
