import { hash } from "node:crypto";
import { same } from "./format.js";
import type { Proof } from "./gen/calltree/v1/block_pb.js";
import type { Call } from "./gen/calltree/v1/call_pb.js";

export const hashBytes = 32;
const maxDepth = 32;
const leafTag = 0;
const innerTag = Uint8Array.of(1);

export function sha256(...parts: Uint8Array[]): Uint8Array {
  return hash("sha256", Buffer.concat(parts), "buffer");
}

function bigEndian(value: number): Uint8Array {
  return Uint8Array.of(value >>> 24, value >>> 16, value >>> 8, value);
}

/** Hashes for one purpose. Each part follows its length, so that a digest never stands for another. */
export function digest(
  purpose: "call" | "attempt" | "intent" | "query" | "permit" | "header" | "sealed" | "cut" | "barred-id",
  ...parts: Uint8Array[]
) {
  return hashIn(`calltree/v1/${purpose}`, parts);
}

function hashIn(domain: string, parts: Uint8Array[]): Uint8Array {
  return sha256(...[Buffer.from(domain), ...parts].flatMap((part) => [bigEndian(part.length), part]));
}

/** Joins two nodes of a batch that is signed at once. */
export function pairDigest(a: Uint8Array, b: Uint8Array): Uint8Array {
  return hashIn("calltree/v2/batch", Buffer.compare(a, b) <= 0 ? [a, b] : [b, a]);
}

/** What the signer in a given place signs. Only the first, the submitter, signs each attempt. */
export function signerDigest(call: Uint8Array, place: number, attempt: number): Uint8Array {
  return place > 0 ? call : digest("attempt", call, bigEndian(attempt));
}

/** Tells two calls with one id apart. */
export function intent({ method, args, signers, dryRun }: Call): Uint8Array {
  return digest("intent", Buffer.from(method), args, Buffer.from(signers.join(",")), Uint8Array.of(Number(dryRun)));
}

/** Reports whether a proof places its leaf, at its index, under a Merkle root. */
export function proves({ leaf, salt, index, path }: Proof, root: Uint8Array): boolean {
  if (salt.length > 0xff || path.length % hashBytes !== 0 || path.length > maxDepth * hashBytes) return false;
  return index < 2 ** (path.length / hashBytes) && same(climb(leafHash(salt, leaf), BigInt(index), path), root);
}

export function leafHash(salt: Uint8Array, leaf: Uint8Array): Uint8Array {
  return sha256(Uint8Array.of(leafTag, salt.length), salt, leaf);
}

/** Returns the node that a path of whole hashes leads to, from the node at an index of its level. */
export function climb(node: Uint8Array, index: bigint, path: Uint8Array): Uint8Array {
  for (let at = 0; at < path.length; at += hashBytes, index >>= 1n) {
    const sibling = path.subarray(at, at + hashBytes);
    node = index % 2n === 0n ? sha256(innerTag, node, sibling) : sha256(innerTag, sibling, node);
  }
  return node;
}
