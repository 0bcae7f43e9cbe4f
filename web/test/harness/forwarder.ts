import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
// @ts-expect-error: it is the package `ws`, and comes without types
import { ws as WebSocket, wsServer as WebSocketServer } from "playwright-core/lib/utilsBundle";
import type { Owner } from "./patience";

/** One end of a WebSocket. */
export interface End {
  send(bytes: Buffer): void;
  onMessage(take: (bytes: Buffer | string) => void): void;
}

const endOf = (socket: InstanceType<typeof WebSocket>): End => ({
  send: (bytes) => socket.send(bytes),
  onMessage: (take) => socket.on("message", take),
});

/** Forwards a port to a node's page, and returns the page's address there. `join` carries the WebSockets' messages. */
export async function forward(owner: Owner, address: string, join: (page: End, node: End) => void) {
  const url = new URL(address);
  const { host } = url;
  const server = createServer((asked, answer) => {
    const { method, headers } = asked;
    const onward = request(`http://${host}${asked.url}`, { method, headers }, (given) =>
      given.pipe(answer.writeHead(given.statusCode!, given.headers)),
    );
    asked.pipe(onward.on("error", () => answer.destroy()));
  });
  const sockets = new WebSocketServer({ noServer: true });
  server.on("upgrade", (asked, line, head) => {
    const node = new WebSocket(`ws://${host}${asked.url}`, { origin: `http://${host}` });
    const hangUp = () => (line.destroy(), node.terminate());
    for (const side of [line, node]) side.on("error", hangUp).on("close", hangUp);
    node.on("open", () =>
      sockets.handleUpgrade(asked, line, head, (page: unknown) => join(endOf(page), endOf(node))),
    );
  });
  owner.after(() => (server.close(), server.closeAllConnections()));
  await once(server.listen(0, url.hostname), "listening");
  url.port = String((server.address() as AddressInfo).port);
  return url.href;
}
