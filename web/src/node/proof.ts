import { followSession, pageKey } from "./keys";
import { followRun } from "./run_address";

const bytesOf = (text: string) => new TextEncoder().encode(text);
const toHex = (bytes: Uint8Array) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/**
 * Tells whether the program behind this page's port is its node, without giving its key away. While the
 * node is stopped, another user of the computer can take that port.
 */
export class NodeProof {
  /** Where the node listens. That is not the page's port if one is forwarded to the other. */
  private port: string;

  constructor(private readonly url: URL) {
    this.port = url.port || "80";
    // The node has only just served this page.
    this.ask().then(
      (node) => (this.port = node?.port ?? this.port),
      () => {},
    );
  }

  /** A node that answers from another port is being passed on, by somebody who would see the token. */
  check(): Promise<"proven" | "stranger" | "gone"> {
    return this.ask().then(
      (node) => {
        if (node?.port !== this.port) return "stranger";
        followRun(node.runToken);
        followSession(node.session);
        return "proven";
      },
      () => "gone",
    );
  }

  /** The port that a holder of the key says it listens on, and the tokens of its run. */
  private async ask(): Promise<{ port: string; runToken: string; session: string } | undefined> {
    const challenge = toHex(crypto.getRandomValues(new Uint8Array(16)));
    const answer = await fetch(new URL(`/proof?${challenge}`, this.url), { referrerPolicy: "no-referrer" });
    const [port = "", mac, nonce] = (await answer.text()).split(" ");
    const secret = bytesOf(pageKey());
    const key = await crypto.subtle.importKey("raw", secret, { name: "HMAC", hash: "SHA-256" }, false, [
      "sign",
    ]);
    const macOf = async (text: string) =>
      toHex(new Uint8Array(await crypto.subtle.sign("HMAC", key, bytesOf(`tidemesh 1 ${text}`))));
    if (mac !== (await macOf(`page ${port} ${challenge}`))) return undefined;
    return { port, runToken: await macOf(`run ${nonce}`), session: await macOf(`session ${nonce}`) };
  }
}
