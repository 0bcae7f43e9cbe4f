import assert from "node:assert/strict";
import { type IncomingMessage, request } from "node:http";
import { connect } from "node:net";
import { test } from "node:test";
import { scratchFolder, startNode } from "./harness/nodes";

const UPGRADE = {
  connection: "Upgrade",
  upgrade: "websocket",
  "sec-websocket-version": "13",
  "sec-websocket-key": Buffer.alloc(16).toString("base64"),
};

function get(url: string, headers = {}): Promise<IncomingMessage> {
  return new Promise((answered, failed) => {
    const finish = (answer: IncomingMessage) => (answered(answer), answer.socket.destroy());
    request(url, { headers }).on("response", finish).on("upgrade", finish).on("error", failed).end();
  });
}

test("the node's HTTP port", async (t) => {
  const { page } = await startNode(t, scratchFolder(), "host");
  const { origin, port } = new URL(page);
  const status = async (url: string, headers = {}) => (await get(url, headers)).statusCode;

  await t.test("serves the printed address, and lets the page load nothing from elsewhere", async () => {
    assert.match(String((await get(page)).headers["content-security-policy"]), /default-src 'none'/);
    assert.equal(await status(`${page}metrics`), 200);
    assert.equal(await status(`${page}api`, { ...UPGRADE, origin }), 101);
    assert.equal(await status(`${page}nothing`), 404);
  });

  await t.test("refuses a wrong token, Host or Origin", async () => {
    assert.equal(await status(`${origin}/`), 403);
    assert.equal(await status(`${origin}/${"0".repeat(32)}/api`, { ...UPGRADE, origin }), 403);
    assert.equal(await status(page, { host: `evil.test:${port}` }), 403);
    assert.equal(await status(`${page}api`, { ...UPGRADE, origin: "http://evil.test" }), 403);
  });

  await t.test("listens on 127.0.0.1 alone", async () => {
    await assert.rejects(get(page.replace("127.0.0.1", "127.0.0.2")), { code: "ECONNREFUSED" });
  });

  await t.test("outlasts rubbish and a crowd of idle strangers", async () => {
    const crowd = Array.from({ length: 200 }, () => connect(Number(port), "127.0.0.1").on("error", () => {}));
    await Promise.all(
      crowd.map(
        (socket, i) => new Promise((sent) => socket.write(i % 2 ? "GET /" : "\0".repeat(20_000), sent)),
      ),
    );
    assert.equal(await status(page), 200);
    for (const socket of crowd) socket.destroy();
  });
});
