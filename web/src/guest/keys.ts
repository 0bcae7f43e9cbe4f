import { ed25519 } from "@noble/curves/ed25519";
import { blake2b } from "@noble/hashes/blake2";
import { concat, fromHex, toHex, utf8 } from "../node/bytes";
import type { PeerId } from "../node/model";

export type Bytes = Uint8Array<ArrayBuffer>;

export const keyedHash = (key: Uint8Array, message: Uint8Array, dkLen = 32): Bytes =>
  blake2b(message, { key, dkLen }) as Bytes;
export const deriveKey = (secret: Uint8Array, purpose: string): Bytes => keyedHash(secret, utf8(purpose));
export const macOf = (key: Uint8Array, message: Uint8Array): Bytes => keyedHash(key, message, 16);
export const sha256 = async (bytes: Bytes): Promise<Bytes> =>
  new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));

export const fromBase64 = (text: string): Bytes =>
  Uint8Array.from(atob(text.replace(/-/g, "+").replace(/_/g, "/")), (letter) => letter.charCodeAt(0));

export async function isSignedBy(id: PeerId, signature: Bytes, ...parts: Uint8Array[]): Promise<boolean> {
  try {
    const key = await crypto.subtle.importKey("raw", fromHex(id), "Ed25519", false, ["verify"]);
    return await crypto.subtle.verify("Ed25519", key, signature, concat(parts));
  } catch {
    return false; // it is no key
  }
}

const BEFORE_SCALAR = fromHex("302e020100300506032b656e04220420");
const BEFORE_SEED = fromHex("302e020100300506032b657004220420");

/** An Ed25519 key, like a member's. */
export class Identity {
  private constructor(
    readonly id: PeerId,
    private readonly key: CryptoKey,
    private readonly seed: Bytes,
  ) {}

  /** Fails in a browser that lacks Ed25519. */
  static async of(seed: Uint8Array): Promise<Identity> {
    const key = await crypto.subtle.importKey("pkcs8", concat([BEFORE_SEED, seed]), "Ed25519", false, [
      "sign",
    ]);
    // Not every browser will give the public half.
    return new Identity(toHex(ed25519.getPublicKey(seed)), key, concat([seed]));
  }

  /** The X25519 key that corresponds to it. */
  exchangeKey(): Promise<CryptoKey> {
    const scalar = ed25519.utils.toMontgomerySecret(this.seed);
    return crypto.subtle.importKey("pkcs8", concat([BEFORE_SCALAR, scalar]), "X25519", false, ["deriveBits"]);
  }

  async sign(...parts: Uint8Array[]): Promise<Bytes> {
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.key, concat(parts)));
  }
}
