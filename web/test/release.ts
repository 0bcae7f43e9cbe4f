// `./dev release` runs this with ./isolated, on the release's folder. Each package is unpacked outside the checkout,
// and hosts a meeting. A guest joins by the release's own page. Nothing here judges timing: ports.ts does.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { ADA, BEN, browserOf, joinAs } from "./harness/browser";
import { execute, program, scratchFolder, stop } from "./harness/nodes";
import { eventually, type Owner } from "./harness/patience";
import { hears, sees } from "./harness/senses";

const RELEASE = process.argv[2]!;
// An emulator is many times slower than the processor under it.
const DEADLINE_MS = 1000;

const fileOf = (ending: string): string =>
  join(RELEASE, readdirSync(RELEASE).find((name) => name.endsWith(ending))!);

/** Each unpacks its package in a folder, and gives the command that runs its program. */
const PACKAGES: Record<string, (root: string, owner: Owner) => Promise<string[]>> = {
  async amd64(root) {
    await execute("dpkg-deb", ["-x", fileOf("_amd64.deb"), root]);
    return [join(root, "usr/bin/tidemesh")];
  },
  async arm64(root) {
    await execute("dpkg-deb", ["-x", fileOf("_arm64.deb"), root]);
    return ["qemu-aarch64", "-L", program("../build-arm64/libraries"), join(root, "usr/bin/tidemesh")];
  },
  async windows(root, owner) {
    await execute("cmake", ["-E", "tar", "xf", fileOf("_windows.zip")], { cwd: root });
    // Wine's sockets are made by its server, so that must start in this network.
    await execute("sh", [
      "-c",
      "exec </dev/null >/dev/null 2>&1; wineserver -k; wineserver -w; wineserver -p; wineboot",
    ]);
    owner.after(() => execute("wineserver", ["-k"]));
    return ["wine", join(root, "tidemesh.exe")];
  },
};

Object.entries(PACKAGES).forEach(([name, unpack], index) => {
  test(`the package for ${name} holds a call with a guest`, async (t) => {
    const root = scratchFolder();
    const [file, ...words] = await unpack(root, t);
    const state = ["--state", join(root, "state")];
    const options = { cwd: root, env: { ...process.env, XDG_CONFIG_HOME: root } };
    const ask = async (...command: string[]): Promise<string> =>
      (await execute(file!, [...words, ...command, ...state], options)).stdout.trim();

    const flags = `--name ${ADA.name} --listen 203.0.113.${index + 1}:${7400 + index} --no-port-mapping`;
    const command = [
      "host",
      ...`${flags} --cap-kbps 100000 --deadline-ms ${DEADLINE_MS}`.split(" "),
      ...state,
    ];
    const node = spawn(file!, [...words, ...command], { ...options, stdio: ["ignore", "pipe", "inherit"] });
    t.after(() => stop(node, "SIGKILL"));
    let printed = "";
    node.stdout.on("data", (text) => (printed += text));
    const page = await eventually("it prints its page", () => printed.match(/http:\S+(?=\s)/)?.[0]);

    const [ada, ben] = [await browserOf(t, ADA), await browserOf(t, BEN)];
    await joinAs(ada, page, ADA.name);
    await joinAs(ben, `${pathToFileURL(fileOf("-guest.html"))}#${await ask("invite")}`, BEN.name);
    await Promise.all([sees(ada, BEN), hears(ada, BEN), sees(ben, ADA), hears(ben, ADA)]);
    assert.match(await ask("attendance"), new RegExp(BEN.name));
  });
});
