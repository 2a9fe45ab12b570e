import { bls12_381 } from "@noble/curves/bls12-381.js";
import { LRUCache } from "lru-cache";
import { digest } from "./digest.js";
import { ProofError, quote } from "./errors.js";
import { hex } from "./format.js";
import type { Certificate } from "./gen/calltree/v1/block_pb.js";
import { Scheme, type Validator, type ValidatorSet } from "./gen/calltree/v1/consortium_pb.js";
import * as limits from "./limits.js";
import { signatureBytes, verifies } from "./signer.js";

const blsSuite = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const blsKeys = new LRUCache({ max: 512, memoMethod: (key: string) => bls12_381.G2.Point.fromHex(key) });

/** One epoch's validators, as judges of certificates. */
export class Committee {
  constructor(readonly set: ValidatorSet) {
    const keys = new Set(set.validators.map((validator) => hex(validator.nodeKey)));
    if (set.validators.length !== limits.seats || keys.size !== limits.seats) {
      throw new ProofError(`ledger ${quote(set.ledger)} must have ${limits.seats} different validators`);
    }
    if (set.scheme !== Scheme.BLS && set.scheme !== Scheme.ED25519) {
      throw new ProofError(`ledger ${quote(set.ledger)} names no known certificate scheme`);
    }
  }

  /** Returns those who signed a certificate's header, if they are a quorum. The caller checks the header's fields. */
  signersOf(certificate: Certificate): Validator[] {
    const signers = this.set.validators.filter((_, seat) => certificate.signers & (1 << seat));
    if (signers.length < limits.quorum || certificate.signers >>> limits.seats || !this.#signed(certificate, signers)) {
      const { ledger, epoch } = this.set;
      throw new ProofError(`the header is not signed by ${limits.quorum} validators of ${ledger} in epoch ${epoch}`);
    }
    return signers;
  }

  #signed({ header, signature }: Certificate, signers: Validator[]): boolean {
    const message = digest("header", header);
    if (this.set.scheme === Scheme.BLS) return verifiesBls(signers, message, signature);
    const share = (n: number) => signature.subarray(n * signatureBytes, (n + 1) * signatureBytes);
    return (
      signature.length === signers.length * signatureBytes &&
      signers.every((signer, n) => verifies({ publicKey: signer.nodeKey, signature: share(n) }, message))
    );
  }
}

function verifiesBls(signers: Validator[], message: Uint8Array, signature: Uint8Array): boolean {
  const bls = bls12_381.shortSignatures;
  try {
    const key = bls.aggregatePublicKeys(signers.map((signer) => blsKeys.memo(hex(signer.blsKey))));
    return bls.verify(signature, bls.hash(message, blsSuite), key);
  } catch {
    return false; // A point is malformed.
  }
}
