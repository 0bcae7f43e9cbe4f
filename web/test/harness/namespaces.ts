// Running programs in a further network namespace within that of ../../isolated.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { scratchFolder } from "./nodes";

/** Makes a program that runs that one there. */
export function inside(namespace: string, path: string): string {
  const wrapper = join(scratchFolder(), "inside");
  writeFileSync(wrapper, `#!/bin/sh\nexec nsenter --net=/run/netns/${namespace} '${path}' "$@"\n`, {
    mode: 0o700,
  });
  return wrapper;
}

/** A port of the test's loopback that leads to the same there. Puppeteer drives Firefox by one. */
export async function sharePort(namespace: string): Promise<number> {
  const server = createServer((socket) => {
    const script = `process.stdin.pipe(net.connect(${socket.localPort}, "127.0.0.1").on("close", () => process.stdin.destroy())).pipe(process.stdout)`;
    const far = spawn(inside(namespace, process.execPath), ["-e", script], {
      stdio: ["pipe", "pipe", "ignore"],
    });
    socket.on("error", () => far.kill()).pipe(far.stdin.on("error", () => socket.destroy()));
    far.stdout.pipe(socket.on("close", () => far.kill()));
  });
  await once(server.unref().listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}
