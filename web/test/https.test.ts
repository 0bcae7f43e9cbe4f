// What a web door is to a stranger. Run it with ./isolated.

import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, type Socket } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect as connectByTls } from "node:tls";
import { execute, program, scratchFolder, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { Authority, startWebDoor } from "./harness/web_doors";

const NAME = "call.example";
// As in src/https/server.h.
const MOST_STRANGERS = 384;

void test("a web door", async (t) => {
  const authority = await Authority.found();
  const door = await startWebDoor(t, authority, NAME, "host");
  const curl = async (path: string, ...flags: string[]): Promise<string> => {
    const always = ["-sS", "--noproxy", "*", "--path-as-is", "--cacert", authority.certificate];
    return (await execute("curl", [...always, ...flags, `https://${NAME}${path}`], { maxBuffer: 1e7 }))
      .stdout;
  };
  const statusOf = (path: string, ...flags: string[]): Promise<string> =>
    curl(path, "-o", "/dev/null", "-w", "%{http_code} %{size_download}", ...flags);
  const serialShown = async (): Promise<string> => {
    const socket = connectByTls({ host: NAME, port: 443, ca: readFileSync(authority.certificate) });
    await once(socket, "secureConnect");
    const { serialNumber } = socket.getPeerCertificate();
    socket.destroy();
    return serialNumber;
  };

  await t.test("serves the guests' page, packed or not, and not twice to one browser", async () => {
    const page = readFileSync(program("tidemesh-guest.html"), "utf8");
    assert((await curl("/")) === page && (await curl("/?from=mail", "--compressed")) === page);
    assert(Number((await statusOf("/", "--compressed")).split(" ")[1]) < page.length / 2);
    const tag = /ETag: (.*)/.exec(await curl("/", "--head"))![1];
    assert.equal(await statusOf("/", "-H", `If-None-Match: ${tag}`), "304 0");
    assert.equal(await statusOf("/", "-X", "DELETE"), "405 0");
  });

  await t.test("has nothing of the local page or its API, even for one who has the token", async () => {
    const upgrade = ["Connection: upgrade", "Upgrade: websocket", "Host: 127.0.0.1"].flatMap((each) => [
      "-H",
      each,
    ]);
    for (const folder of ["/", "/../", new URL(door.page).pathname]) {
      for (const name of ["index.html", "page.js", "metrics", "form", "proof?00", "socket"])
        assert.equal(await statusOf(folder + name), "404 0");
      assert.equal(await statusOf(`${folder}api`, ...upgrade), "404 0");
    }
  });

  await t.test("keeps only so many strangers, and still serves somebody else", async () => {
    const open = new Set<Socket>();
    t.after(() => open.forEach((socket) => socket.destroy()));
    for (let i = 0; i < MOST_STRANGERS + 200; i++) {
      const socket = connect({ host: door.address, port: 443, localAddress: "203.0.113.99" }).resume();
      socket.on("error", () => open.delete(socket)).on("close", () => open.delete(socket));
      open.add(socket);
      await once(socket, "connect");
    }
    assert.match(await statusOf("/", "--compressed"), /^200 /);
    const held = await execute("ss", ["-Htn", "state", "established", "src", `${door.address}:443`]);
    assert(held.stdout.trim().split("\n").length <= MOST_STRANGERS);
    await eventually("those who ask for nothing are sent away", () => open.size === 0);
  });

  await t.test("takes up renewed files, and keeps its certificate while they make no pair", async () => {
    const { chain, key } = await authority.issue(NAME);
    const renewed = new X509Certificate(readFileSync(chain)).serialNumber;
    await eventually("it shows the new one", async () => (await serialShown()) === renewed);
    writeFileSync(key, "half written");
    await sleep(3000);
    assert.equal(await serialShown(), renewed);
  });

  await t.test("does not start with the wrong files, and says why", async () => {
    const [own, other] = [await authority.issue(NAME), await authority.issue("other.example")];
    const host = (...flags: string[]): Promise<string> =>
      tidemesh(
        scratchFolder(),
        "host",
        "--listen",
        `${door.address}:0`,
        "--no-port-mapping",
        "--https",
        NAME,
        ...flags,
      );
    await assert.rejects(host(), /give both --https and --certificate/);
    await assert.rejects(host("--certificate", "missing.pem"), /missing.pem is missing/);
    await assert.rejects(
      host("--certificate", own.chain, "--certificate-key", other.key),
      /does not hold the key/,
    );
    await assert.rejects(
      host("--certificate", other.chain, "--certificate-key", other.key),
      /is not for call.example/,
    );
    await assert.rejects(
      host("--certificate", own.chain, "--certificate-key", own.key),
      /stop what uses that port/,
    );
  });
});
