import { concat, utf8 } from "../node/bytes";
import type { Action, Minutes } from "../node/model";
import type { ChairChannel } from "./chair_channel";

// The host writes the file, which is then opened from the same disk as this page. No later policy can lift this one.
const NO_SCRIPTS = `<!doctype html><meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">`;

export async function askForMinutes(chair: ChairChannel, action: Action): Promise<Minutes> {
  const pieces = await chair.ask("minutes", [utf8(JSON.stringify(action))]);
  const minutes = JSON.parse(new TextDecoder().decode(concat(pieces))) as Minutes;
  return { ...minutes, html: minutes.html.replace(/^(<!doctype html>)?/, NO_SCRIPTS) };
}
