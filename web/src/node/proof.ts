const bytesOf = (text: string) => new TextEncoder().encode(text);
const toHex = (bytes: Uint8Array) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/**
 * Tells whether the program behind this page's port is its node, without giving the token away. While the
 * node is stopped, another user of the computer can take that port.
 */
export class NodeProof {
  /** Where the node listens. That is not the page's port if one is forwarded to the other. */
  private port: string;

  constructor(private readonly url: URL) {
    this.port = url.port || "80";
    // The node has only just served this page.
    this.ask().then(
      (port) => (this.port = port ?? this.port),
      () => {},
    );
  }

  /** A node that answers from another port is being passed on, by somebody who would see the token. */
  check(): Promise<"proven" | "stranger" | "gone"> {
    return this.ask().then(
      (port) => (port === this.port ? "proven" : "stranger"),
      () => "gone",
    );
  }

  /** The port that a holder of the token says it listens on. */
  private async ask(): Promise<string | undefined> {
    const challenge = toHex(crypto.getRandomValues(new Uint8Array(16)));
    const answer = await fetch(new URL(`/proof?${challenge}`, this.url), { referrerPolicy: "no-referrer" });
    const [port, mac] = (await answer.text()).split(" ");
    const token = bytesOf(this.url.pathname.split("/")[1]!);
    const key = await crypto.subtle.importKey("raw", token, { name: "HMAC", hash: "SHA-256" }, false, [
      "sign",
    ]);
    const right = await crypto.subtle.sign("HMAC", key, bytesOf(`tidemesh 1 page ${port} ${challenge}`));
    return mac === toHex(new Uint8Array(right)) ? port : undefined;
  }
}
