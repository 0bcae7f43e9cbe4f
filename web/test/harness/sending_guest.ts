import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { execute, program, scratchFolder } from "./nodes";

/** The address of a page that runs sending_page.ts, or a script that imports it. */
export async function buildSendingPage(script = "test/harness/sending_page.ts"): Promise<string> {
  const flags = ["--bundle", "--format=esm", `--alias:wasm=${program("wasm")}`, "--loader:.wasm=binary"];
  const bundle = async (entry: string): Promise<string> =>
    (await execute("esbuild", [entry, ...flags], { maxBuffer: 1 << 26 })).stdout;
  const file = join(scratchFolder(), "page.html");
  writeFileSync(
    file,
    `<body><script type="text/plain" id="decoder.js">${await bundle("src/guest/decoder_worker.ts")}</script>
    <script type="module">${await bundle(script)}</script>`,
  );
  return pathToFileURL(file).href;
}
