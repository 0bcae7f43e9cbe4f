import ids from "effect-ids";
import { Progress, type Transfers } from "../files/transfers";
import { runAddress } from "../node/run_address";
import { addressOfScript } from "../scripts";

/** Fetches the effects' files, which every node has built in: from a member's own node, or from a guest's host. */
export class Parts {
  /** `host` is null for a member. */
  constructor(private readonly host: Transfers | null) {}

  async bytes(name: keyof typeof ids): Promise<Uint8Array<ArrayBuffer>> {
    // A transfer is checked against its id, so a host cannot slip in a program of its own.
    const packed = this.host
      ? new Response(await this.host.get(ids[name], new Progress()))
      : await fetch(runAddress(ids[name]));
    return new Uint8Array(
      await new Response(packed.body!.pipeThrough(new DecompressionStream("gzip"))).arrayBuffer(),
    );
  }

  /** Gives what says where the script is, since a member's address changes with its node's run. */
  async script(name: "quiet.js" | "blur.js"): Promise<() => string> {
    const text = this.host ? new TextDecoder().decode(await this.bytes(name)) : undefined;
    return () => addressOfScript(name, text);
  }
}
