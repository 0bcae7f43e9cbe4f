import type { Frame } from "../node/model";

const H264_PARAMETER_SET = 7;

/** What WebCodecs calls the codec of a key frame; null if it is nothing that a browser could show. */
export function codecName({ codec, data }: Pick<Frame, "codec" | "data">): string | null {
  if (codec === "vp8") return "vp8";
  if (codec !== "h264") return null;
  for (let i = 0; i + 7 <= data.length; i++) {
    const startsUnit = data[i] === 0 && data[i + 1] === 0 && data[i + 2] === 1;
    if (!startsUnit || (data[i + 3]! & 0x1f) !== H264_PARAMETER_SET) continue;
    const profileAndLevel = Array.from(data.subarray(i + 4, i + 7), (byte) =>
      byte.toString(16).padStart(2, "0"),
    );
    return `avc1.${profileAndLevel.join("")}`;
  }
  return null;
}
