import type { News } from "../news";
import type { Connection } from "../node/connection";
import { isolated } from "../text";
import { t } from "../words";
import type { PrivateWord } from "./model";

const MOST_KEPT = 1000;

/** The private words that the user has written or been sent, the oldest first. The page stores none. */
export class PrivateWords {
  unread = 0;
  private readonly byId = new Map<string, PrivateWord>();

  constructor(node: Connection, news: News, changed: () => void) {
    node.browse({ words: true });
    node.words.listen((words) => {
      for (const word of words) {
        const id = `${word.from} ${word.id}`;
        const before = this.byId.get(id);
        this.byId.set(id, { ...word, id });
        if (word.state === "not_delivered" && before?.state === "sending")
          news.insist("word failed", "bad", "A private message of yours was not delivered.");
        if (before || word.state !== "received") continue;
        this.unread++;
        news.tell("word", "good", () =>
          t("{name} has written to you in private.", { name: isolated(word.name) }),
        );
      }
      for (const id of [...this.byId.keys()].slice(0, -MOST_KEPT)) this.byId.delete(id);
      changed();
    });
    // A node that has restarted tries no more.
    node.closed.listen(() => {
      for (const word of node.isGuest ? [] : this.byId.values())
        if (word.state === "sending") word.state = "not_delivered";
    });
  }

  get all(): PrivateWord[] {
    return [...this.byId.values()];
  }
}
