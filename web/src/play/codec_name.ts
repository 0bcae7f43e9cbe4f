import { toHex } from "../node/bytes";
import type { Frame } from "../node/model";
import { h264Units } from "./picture_size";

const H264_PARAMETER_SET = 7;
/** Profile 0, up to 720 lines, in eight bits. */
export const VP9 = "vp09.00.31.08";

/** What WebCodecs calls the codec of a key frame; null if it is nothing that a browser could show. */
export function codecName({ codec, data }: Pick<Frame, "codec" | "data">): string | null {
  if (codec === "vp8") return "vp8";
  if (codec === "vp9") return VP9;
  if (codec !== "h264") return null;
  for (const unit of h264Units(data))
    if (unit.length >= 4 && (unit[0]! & 0x1f) === H264_PARAMETER_SET)
      return `avc1.${toHex(unit.subarray(1, 4))}`;
  return null;
}
