import assert from "node:assert/strict";
import { createHash, createPrivateKey, createPublicKey, webcrypto } from "node:crypto";
import { test } from "node:test";
import { Identity } from "../src/guest/keys";

if (!("crypto" in globalThis)) Object.assign(globalThis, { crypto: webcrypto }); // Node.js 18

void test("a seed gives the public key that OpenSSL gives", async () => {
  for (let number = 0; number < 100; number++) {
    const seed = createHash("sha256").update(String(number)).digest();
    const key = Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), seed]);
    const known = createPublicKey(createPrivateKey({ key, format: "der", type: "pkcs8" }));
    const wanted = known.export({ format: "der", type: "spki" }).subarray(-32).toString("hex");
    assert.equal((await Identity.of(seed)).id, wanted);
  }
});
