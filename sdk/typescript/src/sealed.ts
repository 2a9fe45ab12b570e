import { createDecipheriv } from "node:crypto";
import { x25519 } from "@noble/curves/ed25519.js";
import { digest } from "./digest.js";

const keyBytes = 32;
const tagBytes = 16;
const nonceBytes = 12;
const lengthBytes = 4;

/** Returns a new X25519 key pair, to which other ledgers seal the holds of one dry run. */
export const sealingKeys = () => x25519.keygen();

/** Returns the message in a box, or nothing if the box is not for this key. */
export function unseal(secretKey: Uint8Array, box: Uint8Array): Uint8Array | undefined {
  try {
    const sender = box.subarray(0, keyBytes);
    const key = digest("sealed", x25519.getSharedSecret(secretKey, sender), sender, x25519.getPublicKey(secretKey));
    const decipher = createDecipheriv("aes-256-gcm", key, new Uint8Array(nonceBytes)).setAuthTag(box.subarray(-tagBytes));
    const padded = Buffer.concat([decipher.update(box.subarray(keyBytes, -tagBytes)), decipher.final()]);
    return padded.subarray(lengthBytes, lengthBytes + padded.readUInt32BE());
  } catch {
    return undefined;
  }
}
