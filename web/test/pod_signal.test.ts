import assert from "node:assert/strict";
import { test } from "node:test";
import { readSignal, writeSignal } from "../src/guest/pod/signal";

const SIGNAL = {
  ufrag: "a+/9",
  password: "p".repeat(24),
  fingerprint: "0f".repeat(32),
  ip: "11.0.0.4",
  port: 50_000,
};
const pass = (change: object) => readSignal(writeSignal({ ...SIGNAL, ...change }));

void test("a signal with a public address comes through as it was", () => {
  for (const ip of ["11.0.0.4", "100.128.0.1", "172.32.0.1", "223.255.255.254", "2001:db8::4"])
    assert.deepEqual(pass({ ip }), { ...SIGNAL, ip });
});

void test("no signal can aim a guest at its own network, however the address is written", () => {
  const inside =
    "10.0.0.1 192.168.1.1 172.31.0.1 127.0.0.1 0.0.0.0 169.254.0.1 100.64.0.1 224.0.0.251 255.255.255.255";
  const disguised =
    "010.0.0.1 10.1 167772161 1.2.3.4. 1.2.3.256 ::1 fe80::1 fd00::1 ::ffff:10.0.0.1 a.local dead.beef";
  for (const ip of `${inside} ${disguised}`.split(" ")) assert.equal(pass({ ip }), null, ip);
  for (const port of [53, "0053", 65_536]) assert.equal(pass({ port }), null);
});

void test("no change to a signal puts a line of its own into a session description", () => {
  const bytes = writeSignal(SIGNAL);
  for (let at = 0; at <= bytes.length; at++) {
    for (let byte = 0; byte < 256; byte++) {
      const read = readSignal(Uint8Array.of(...bytes.subarray(0, at), byte, ...bytes.subarray(at)));
      for (const field of Object.values(read ?? {})) assert.match(String(field), /^[\w+/.:]+$/);
    }
  }
});
