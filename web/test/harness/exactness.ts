import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import type { Frame } from "../../src/node/model";
import { codecName } from "../../src/play/codec_name";
import { References } from "../../src/play/references";

/** The SHA-256 of each picture that a fresh decoder makes of these frames. */
function decodeAll(page: Page, frames: Frame[]): Promise<string[]> {
  const chunks = frames.map(({ key, data }) => ({ key, data: [...data] }));
  const given = { codec: codecName(frames[0]!)!, chunks };
  return page.evaluate(async ({ codec, chunks }) => {
    const hash = async (picture: VideoFrame) => {
      const pixels = new Uint8Array(picture.allocationSize());
      await picture.copyTo(pixels);
      picture.close();
      return new Uint8Array(await crypto.subtle.digest("SHA-256", pixels)).join();
    };
    const hashes: Promise<string>[] = [];
    const decoder = new VideoDecoder({ output: (picture) => hashes.push(hash(picture)), error: reportError });
    decoder.configure({ codec });
    for (const { key, data } of chunks)
      decoder.decode(
        new EncodedVideoChunk({ type: key ? "key" : "delta", timestamp: 0, data: Uint8Array.from(data) }),
      );
    await decoder.flush();
    decoder.close();
    return Promise.all(hashes);
  }, given);
}

/** Drops frames of the upper layers. Each picture that can still be shown must be the same as without loss. */
export async function assertExactAfterLoss(page: Page, frames: Frame[]): Promise<void> {
  const playable = (arriving: Frame[], references = new References()) =>
    arriving.filter((frame) => references.admit(frame));
  const whole = playable(frames);
  assert.deepEqual(new Set(whole.map(({ layer }) => layer)), new Set([0, 1, 2]));
  const truth = await decodeAll(page, whole);
  for (const period of [3, 5, 7]) {
    const thinned = playable(whole.filter(({ layer }, i) => layer === 0 || i % period !== 0));
    assert.deepEqual(
      await decodeAll(page, thinned),
      thinned.map((frame) => truth[whole.indexOf(frame)]),
    );
  }
}
