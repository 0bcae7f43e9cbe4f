import assert from "node:assert/strict";
import { test } from "node:test";
import { type Access, Association } from "../src/guest/association";

class FullChannel {
  send(): void {
    throw new DOMException("the buffer is full", "OperationError");
  }
}

class Peer {
  createDataChannel = () => new FullChannel();
  setLocalDescription = () => new Promise(() => undefined);
  close = () => undefined;
}

void test("a message that the browser refuses closes the connection, and throws nothing", () => {
  const browser = { RTCPeerConnection: Peer, RTCDataChannel: FullChannel, navigator: { userAgent: "" } };
  for (const [name, value] of Object.entries(browser)) Object.defineProperty(globalThis, name, { value });
  const association = new Association({} as Access, { addresses: [] }, { addresses: [], tcpOnly: false });
  const channel = association.open({ id: 0 }, () => undefined);
  assert.equal(association.closed, false);
  channel.send(new Uint8Array(1));
  assert.equal(association.closed, true);
});
