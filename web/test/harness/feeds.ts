import { once } from "node:events";
import { connect } from "node:net";
import { NodeClock, readClocks } from "../../src/node/clock";
import { readNotices, request } from "../../src/node/messages";
import type { OwnFrame } from "../../src/node/model";
import type { MemberNode } from "./guests";
import type { Owner } from "./patience";

/** A client of a node's local API, which makes these requests and then publishes frames. */
export async function openFeed(
  owner: Owner,
  { socket: path }: Pick<MemberNode, "socket">,
  requests: Uint8Array[],
): Promise<(frame: OwnFrame, now: number) => void> {
  const [socket, clock] = [connect(path).on("error", () => undefined), new NodeClock()];
  owner.after(() => socket.destroy());
  let [asked, unread] = [readClocks(), Buffer.alloc(0)];
  socket.on("data", (more) => {
    unread = Buffer.concat([unread, more]);
    while (unread.length >= 4 && unread.length >= 4 + unread.readUInt32LE()) {
      const [notice] = readNotices(unread.subarray(0, 4 + unread.readUInt32LE()));
      unread = unread.subarray(4 + unread.readUInt32LE());
      if (notice?.type !== "clock") continue;
      clock.learn(asked, notice.now, performance.now());
      socket.emit("timed");
      setTimeout(askTime, 500).unref();
    }
  });
  function askTime(): void {
    asked = readClocks();
    socket.write(request.getClock());
  }
  for (const each of [request.hello(), ...requests]) socket.write(each);
  askTime();
  await once(socket, "timed");
  return (frame, now) => socket.write(request.publish(frame, now - frame.capturedAt, clock.nodeNow(now)));
}
