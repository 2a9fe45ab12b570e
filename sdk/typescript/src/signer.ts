import { createPrivateKey, createPublicKey, ECDH, type KeyObject, sign, verify } from "node:crypto";
import { readFile, realpath, stat } from "node:fs/promises";
import { dirname } from "node:path";
import { create } from "@bufbuild/protobuf";
import { ed25519 } from "@noble/curves/ed25519.js";
import { p256 } from "@noble/curves/nist.js";
import { LRUCache } from "lru-cache";
import { describe } from "./errors.js";
import { checkName } from "./format.js";
import { type Signature, SignatureSchema } from "./gen/calltree/v1/consortium_pb.js";
import { CalltreeError } from "./results.js";

export const signatureBytes = 64;
const ed25519KeyBytes = 32;

/** A member with its key. Implement it yourself for a key in an HSM. */
export interface Signer {
  readonly name: string;
  /** 32 bytes for Ed25519, or a compressed P-256 point of 33. */
  readonly publicKey: Uint8Array;
  /** Signs 32 bytes as a message: with Ed25519, or with ECDSA and SHA-256 as r and then s. */
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Makes a signer of an Ed25519 or P-256 private key. */
export function createSigner(name: string, key: KeyObject): Signer {
  checkName("signer", name);
  const isEd25519 = key.asymmetricKeyType === "ed25519";
  if (key.type !== "private" || (!isEd25519 && key.asymmetricKeyDetails?.namedCurve !== "prime256v1")) {
    throw signerError(`the key of ${name} must be a private key of Ed25519 or P-256`);
  }
  return {
    name,
    publicKey: wireKey(createPublicKey(key)),
    sign: (message) => sign(isEd25519 ? null : "sha256", message, { key, dsaEncoding: "ieee-p1363" }),
  };
}

/** Reads a PKCS #8 key file, such as `calltree member init` writes. It refuses one that other users can read. */
export async function loadSigner(name: string, path: string): Promise<Signer> {
  const text = await readFile(path);
  let key: KeyObject;
  try {
    key = createPrivateKey(text);
  } catch (cause) {
    throw signerError(`${path} is not a private key in PEM`, cause);
  }
  await checkPrivate(path);
  return createSigner(name, key);
}

const setGroupId = 0o2000;

/** A group may have access only if it is root's, or has been given the file's folder, as a pod's is by Kubernetes. */
async function checkPrivate(path: string): Promise<void> {
  const { mode, gid } = await stat(path);
  if (process.platform === "win32" || !(mode & 0o077)) return;
  const folder = await stat(dirname(await realpath(path)));
  const trusted = gid === 0 || (folder.mode & setGroupId && folder.gid === gid);
  if (mode & 0o007 || !trusted) throw signerError(`${path} is open to other users; run: chmod 600 ${path}`);
}

/** Returns a public key as it appears on the wire. */
export function wireKey(key: KeyObject): Uint8Array {
  const { x = "", y } = key.export({ format: "jwk" });
  if (y === undefined) return Buffer.from(x, "base64url");
  const point = Buffer.concat([Uint8Array.of(4), Buffer.from(x, "base64url"), Buffer.from(y, "base64url")]);
  return ECDH.convertKey(point, "prime256v1", undefined, undefined, "compressed") as Buffer;
}

export async function signatureOf(signer: Signer, digest: Uint8Array): Promise<Signature> {
  let signature: Uint8Array;
  try {
    signature = await signer.sign(digest);
  } catch (cause) {
    throw signerError(`${signer.name} did not sign: ${describe(cause)}`, cause);
  }
  if (signature.length !== signatureBytes) {
    throw signerError(`the signature of ${signer.name} has ${signature.length} bytes, and must have ${signatureBytes}`);
  }
  return create(SignatureSchema, { publicKey: signer.publicKey, signature });
}

/** Stops waiting for keys when the signal ends the wait. A signature that comes later is dropped. */
export function signedInTime<T>(signing: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const giveUp = () => reject(signerError(`${describe(signal.reason)}; a key has not signed`, signal.reason));
    signal.addEventListener("abort", giveUp);
    void signing.then(resolve, reject).finally(() => signal.removeEventListener("abort", giveUp));
    if (signal.aborted) giveUp();
  });
}

function signerError(reason: string, cause?: unknown): CalltreeError {
  return new CalltreeError("refused", "signer", reason, { cause });
}

const ed25519Keys = new LRUCache({
  max: 1024,
  memoMethod(x: string) {
    if (ed25519.Point.fromBytes(Buffer.from(x, "base64url")).isSmallOrder()) throw new Error("anyone could sign for the key");
    return createPublicKey({ key: { kty: "OKP", crv: "Ed25519", x }, format: "jwk" });
  },
});

/**
 * Verifies a signature by the ledgers' rule, which for Ed25519 is ZIP-215. OpenSSL is many times faster, and accepts
 * nothing more, but a lying validator can put a share in a true certificate that only ZIP-215 accepts.
 */
export function verifies({ publicKey, signature }: Pick<Signature, "publicKey" | "signature">, digest: Uint8Array): boolean {
  try {
    if (publicKey.length !== ed25519KeyBytes) return p256.verify(signature, digest, publicKey, { lowS: false });
    const key = ed25519Keys.memo(Buffer.from(publicKey).toString("base64url"));
    return verify(null, digest, key, signature) || ed25519.verify(signature, digest, publicKey, { zip215: true });
  } catch {
    return false; // A point is malformed.
  }
}
