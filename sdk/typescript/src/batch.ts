import { setImmediate } from "node:timers/promises";
import { pairDigest } from "./digest.js";
import type { Signature } from "./gen/calltree/v1/consortium_pb.js";
import * as limits from "./limits.js";
import { signatureOf, type Signer } from "./signer.js";

/** A signature, and the sibling hashes that lead from one digest to what it covers. */
export interface Consent {
  signature: Signature;
  path: Uint8Array;
}

export type Sign = (signer: Signer, digest: Uint8Array) => Promise<Consent>;

export const signAlone: Sign = async (signer, digest) => ({
  signature: await signatureOf(signer, digest),
  path: new Uint8Array(),
});

interface Leaf {
  digest: Uint8Array;
  siblings: Uint8Array[];
}

/** Returns a way to sign that uses each signer once for all that it is asked to sign in one turn of the event loop. */
export function signTogether(): Sign {
  const open = new Map<Signer, { leaves: Leaf[]; signed: Promise<Signature> }>();
  const close = async (signer: Signer, leaves: Leaf[]) => {
    await setImmediate();
    if (open.get(signer)?.leaves === leaves) open.delete(signer);
    return signatureOf(signer, root(leaves));
  };
  return async (signer, digest) => {
    let batch = open.get(signer);
    if (!batch || batch.leaves.length === limits.signedTogether) {
      const leaves: Leaf[] = [];
      open.set(signer, (batch = { leaves, signed: close(signer, leaves) }));
    }
    const siblings: Uint8Array[] = [];
    batch.leaves.push({ digest, siblings });
    return { signature: await batch.signed, path: Buffer.concat(siblings) };
  };
}

/** Returns the root of the tree over some leaves, and extends their paths to it. */
function root(leaves: Leaf[]): Uint8Array {
  const [first, second] = leaves;
  if (first && !second) return first.digest;
  const [left, right] = [leaves.slice(0, leaves.length >> 1), leaves.slice(leaves.length >> 1)];
  const [leftRoot, rightRoot] = [root(left), root(right)];
  for (const leaf of left) leaf.siblings.push(rightRoot);
  for (const leaf of right) leaf.siblings.push(leftRoot);
  return pairDigest(leftRoot, rightRoot);
}
