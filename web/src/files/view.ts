import { button, byId, element, icon, List, nameElement, setAttribute, setHidden, setText } from "../ui/dom";
import { download } from "../ui/download";
import { fromNode, t } from "../words";
import { sizeOf } from "./file_id";
import type { Files, Task } from "./files";

function describeSize(files: Files, bytes: number): string {
  const n = files.minutesFor(bytes);
  const size =
    bytes < 1 << 20
      ? t("{size} kB", { size: Math.ceil(bytes / 1024) })
      : t("{size} MB", { size: Math.round((10 * bytes) / (1 << 20)) / 10 });
  return n > 0
    ? t("{size}: {n} minute or more on a field line|{size}: {n} minutes or more on a field line", { size, n })
    : size;
}

/** A file's name, how far it has come, and one button. */
class Card {
  private readonly note = element("span", "note");
  private readonly bar = element("progress");
  private readonly button: HTMLButtonElement;
  readonly root: HTMLElement;

  constructor(
    private readonly name: string,
    press: () => void,
  ) {
    this.button = button("", press, "small");
    this.bar.ariaLabel = name;
    const about = element("div", "about", nameElement("span", name), this.note, this.bar);
    this.root = element("div", "file", icon("file"), about, this.button);
  }

  show(task: Task | undefined, note: string, verb: string): void {
    setText(this.note, note);
    setText(this.button, verb);
    setAttribute(this.button, "aria-label", `${verb}: ${this.name}`);
    this.root.classList.toggle("failed", Boolean(task?.failure));
    setHidden(this.bar, !task || task.failure !== "");
    if (task?.share) setAttribute(this.bar, "value", task.share.toFixed(2));
    else this.bar.removeAttribute("value");
  }
}

/** A file in the chat. The page only ever saves it, and as a type that no browser shows or runs. */
export class FileCard {
  private readonly card: Card;
  readonly root: HTMLElement;

  constructor(
    private readonly files: Files,
    private readonly id: string,
    name: string,
  ) {
    this.card = new Card(name, () => {
      const task = files.fetching.get(id);
      if (task && !task.failure) return files.dismiss(task);
      files.fetch(id, (bytes) => download(name, new Blob([bytes], { type: "application/octet-stream" })));
    });
    this.root = this.card.root;
  }

  update(): void {
    const task = this.files.fetching.get(this.id);
    const note = task?.failure
      ? t("Not downloaded: {why}.", { why: fromNode(task.failure) })
      : describeSize(this.files, sizeOf(this.id));
    this.card.show(task, note, task && !task.failure ? t("Cancel#transfer") : t("Download#file"));
  }
}

/** Nobody sees what a clipboard holds, and a file cannot be taken back. */
function offerOf(
  files: Files,
  task: Task,
  file: File,
  card: Card,
): { root: HTMLElement; update: () => void } {
  const send = button("", () => files.accept(task), "small");
  card.root.append(send);
  const update = (): void => {
    const size = describeSize(files, file.size);
    const note = task.shelved ? t("{size}. It may not have been sent.", { size }) : size;
    card.show(undefined, note, t("Cancel#transfer"));
    setText(send, t("Send"));
    setAttribute(send, "aria-label", `${t("Send")}: ${task.name}`);
  };
  return { root: card.root, update };
}

/** Takes files that are picked, dropped or pasted, and shows them until they are in the chat. */
export class FileTray {
  private readonly list: List<Task>;

  constructor(private readonly files: Files) {
    this.list = new List(byId("chat-uploads"), (task) => {
      const card = new Card(task.name, () => files.cancel(task));
      if (task.offered) return offerOf(files, task, task.offered, card);
      const update = (): void =>
        task.failure
          ? card.show(task, t("Not sent: {why}.", { why: fromNode(task.failure) }), t("Dismiss#failure"))
          : card.show(task, t("Sending…"), t("Cancel#transfer"));
      return { root: card.root, update };
    });
    const send = (chosen: FileList | null | undefined): void =>
      Array.from(chosen ?? []).forEach((file) =>
        files.minutesFor(file.size) > 0 ? files.offer(file) : files.send(file),
      );
    const picker = byId<HTMLInputElement>("chat-picker");
    byId("chat-attach").addEventListener("click", () => picker.click());
    picker.addEventListener("change", () => {
      send(picker.files);
      picker.value = "";
    });
    takeDrops(byId("chat"), send);
    byId("chat").addEventListener("paste", (event) => {
      const { files: pasted, types } = event.clipboardData ?? new DataTransfer();
      // An office program adds a picture of the words that are copied.
      if (pasted.length === 0 || (types.includes("text/plain") && types.includes("text/html"))) return;
      event.preventDefault();
      Array.from(pasted).forEach((file) => files.offer(file));
    });
    addEventListener("beforeunload", (event) => files.isUploading && event.preventDefault());
  }

  update(): void {
    // The latest first, or failures would keep it out of sight.
    this.list.show([...this.files.sending.values()].reverse());
  }
}

/** A file that is dropped beside the target is not sent. Nor does the browser leave the meeting to show it. */
function takeDrops(target: HTMLElement, take: (files: FileList) => void): void {
  for (const type of ["dragover", "dragleave", "drop"] as const) {
    addEventListener(type, (event) => {
      if (!event.dataTransfer?.types.includes("Files")) return;
      event.preventDefault();
      const isInside = event.target instanceof Node && target.contains(event.target);
      event.dataTransfer.dropEffect = isInside ? "copy" : "none";
      target.classList.toggle("takes-drop", isInside && type === "dragover");
      if (isInside && type === "drop") take(event.dataTransfer.files);
    });
  }
}
