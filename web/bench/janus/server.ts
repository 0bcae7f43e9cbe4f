import { type ChildProcess, spawn } from "node:child_process";
import { mkdirSync, readdirSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { scratchFolder, stop } from "../../test/harness/nodes";
import { eventually, type Owner } from "../../test/harness/patience";

const API = "http://127.0.0.1:8088/janus";
export const ROOM = 1;

const ONE_ROOM = `room-${ROOM}: { publishers = 8; bitrate = 400000; videocodec = "vp8"; opus_fec = true }`;

/** Janus with its own defaults and one plugin: unless told otherwise, a video room at Tidemesh's rate. */
export async function startJanus(
  owner: Owner,
  plugin = "videoroom",
  settings = ONE_ROOM,
): Promise<ChildProcess> {
  const folder = scratchFolder();
  const installed = readdirSync("/usr/lib").find((name) => name.endsWith("-linux-gnu"))!;
  for (const [kind, library] of Object.entries({
    plugins: `libjanus_${plugin}.so`,
    transports: "libjanus_http.so",
  })) {
    mkdirSync(join(folder, kind));
    symlinkSync(join("/usr/lib", installed, "janus", kind, library), join(folder, kind, library));
  }
  const files = {
    janus: `general: { plugins_folder = "${folder}/plugins"; transports_folder = "${folder}/transports"
              loggers_folder = "${folder}"; session_timeout = 0 }`,
    "janus.transport.http": `general: { http = true; port = 8088 }`,
    [`janus.plugin.${plugin}`]: settings,
  };
  for (const [name, text] of Object.entries(files)) writeFileSync(join(folder, `${name}.jcfg`), text + "\n");
  const child = spawn("janus", ["--configs-folder", folder, "--config", join(folder, "janus.jcfg")], {
    stdio: "ignore",
  });
  owner.after(() => stop(child, "SIGKILL"));
  await eventually("Janus answers", () => fetch(`${API}/info`).catch(() => null));
  return child;
}

async function post(url: string, request: object) {
  const body = JSON.stringify({ transaction: "bench", ...request });
  return (await fetch(url, { method: "POST", body })).json();
}

/** A line to a plugin. Each call sends it a request and gives its answer. */
export async function attach(plugin = "videoroom") {
  const session = `${API}/${(await post(API, { janus: "create" })).data.id}`;
  const handle = `${session}/${(await post(session, { janus: "attach", plugin: `janus.plugin.${plugin}` })).data.id}`;
  return async (body: object, jsep?: RTCSessionDescriptionInit): Promise<{ sdp: string }> => {
    await post(handle, { janus: "message", body, jsep });
    for (;;) {
      const event = await (await fetch(session)).json();
      if (event.plugindata?.data.error) throw new Error(event.plugindata.data.error);
      if (event.transaction) return event.jsep;
    }
  };
}
