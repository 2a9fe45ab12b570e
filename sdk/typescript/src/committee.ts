import { randomBytes } from "node:crypto";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { LRUCache } from "lru-cache";
import { digest } from "./digest.js";
import { ProofError, quote } from "./errors.js";
import { hex } from "./format.js";
import type { Certificate } from "./gen/calltree/v1/block_pb.js";
import { Scheme, type Validator, type ValidatorSet } from "./gen/calltree/v1/consortium_pb.js";
import { fewestSeats, mostSeats } from "./limits.js";
import { signatureBytes, verifies } from "./signer.js";
import { sizeOf } from "./size.js";

const blsSuite = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const blsSignatureBytes = 48;
const blsKeys = new LRUCache({ max: 512, memoMethod: (key: string) => bls12_381.G2.Point.fromHex(key) });

/** One epoch's validators, as judges of certificates. */
export class Committee {
  constructor(readonly set: ValidatorSet) {
    const keys = new Set(set.validators.map((validator) => hex(validator.nodeKey)));
    if (keys.size !== set.validators.length || keys.size < fewestSeats || keys.size > mostSeats) {
      throw new ProofError(`ledger ${quote(set.ledger)} must have ${fewestSeats} to ${mostSeats} different validators`);
    }
    if (set.scheme !== Scheme.BLS && set.scheme !== Scheme.ED25519) {
      throw new ProofError(`ledger ${quote(set.ledger)} names no known certificate scheme`);
    }
  }

  /** Returns those who signed a certificate's header, if they are a quorum. The caller checks the header's fields. */
  signersOf(certificate: Certificate): Validator[] {
    const signers = this.#quorum(certificate.signers);
    if (!signers || !this.#signed(certificate, signers)) {
      const { ledger, epoch } = this.set;
      throw new ProofError(`the header is not signed by ${sizeOf(this.set).quorum} validators of ${ledger} in epoch ${epoch}`);
    }
    return signers;
  }

  /**
   * Returns the signers of certificates that all name the same seats, if every one is good. Under BLS they cost little more
   * than one pairing together. It returns nothing if they must be checked one by one.
   */
  signersOfAll(seats: number, certificates: Certificate[]): Validator[] | undefined {
    const signers = this.#quorum(seats);
    const signed = certificates.map(({ header, signature }) => ({ message: digest("header", header), signature }));
    return signers && this.set.scheme === Scheme.BLS && verifiesBls(signers, signed) ? signers : undefined;
  }

  /** Refuses a cut unless a majority has signed it. They use their node keys, under either scheme. */
  checkCut({ header, signers: seats, signature }: Certificate): void {
    const signers = this.seated(seats) ?? [];
    const majority = (this.set.validators.length >> 1) + 1;
    if (signers.length < majority || !verifiesShares(signers, digest("cut", header), signature)) {
      throw new ProofError(`the cut is not signed by ${majority} validators of ${this.set.ledger} in epoch ${this.set.epoch}`);
    }
  }

  /** Returns the validators of a bitmap, unless it has a seat too many. */
  seated(seats: number): Validator[] | undefined {
    return seats >>> this.set.validators.length ? undefined : this.set.validators.filter((_, seat) => seats & (1 << seat));
  }

  #quorum(seats: number): Validator[] | undefined {
    const signers = this.seated(seats);
    return signers && signers.length >= sizeOf(this.set).quorum ? signers : undefined;
  }

  #signed({ header, signature }: Certificate, signers: Validator[]): boolean {
    const message = digest("header", header);
    return this.set.scheme === Scheme.BLS
      ? verifiesBls(signers, [{ message, signature }])
      : verifiesShares(signers, message, signature);
  }
}

/** Checks the signatures of node keys, which lie end to end. */
function verifiesShares(signers: Validator[], message: Uint8Array, signature: Uint8Array): boolean {
  const share = (n: number) => signature.subarray(n * signatureBytes, (n + 1) * signatureBytes);
  return (
    signature.length === signers.length * signatureBytes &&
    signers.every((signer, n) => verifies({ publicKey: signer.nodeKey, signature: share(n) }, message))
  );
}

/** Checks one sum of the signatures. Each but the first has a random weight, so that two false ones cannot cancel out. */
function verifiesBls(signers: Validator[], signed: { message: Uint8Array; signature: Uint8Array }[]): boolean {
  const bls = bls12_381.shortSignatures;
  try {
    const key = bls.aggregatePublicKeys(signers.map((signer) => blsKeys.memo(hex(signer.blsKey))));
    let [hashes, signatures] = [bls12_381.G1.Point.ZERO, bls12_381.G1.Point.ZERO];
    for (const [n, { message, signature }] of signed.entries()) {
      if (signature.length !== blsSignatureBytes) return false;
      const weight = n === 0 ? 1n : randomBytes(8).readBigUInt64BE() + 1n;
      hashes = hashes.add(bls.hash(message, blsSuite).multiplyUnsafe(weight));
      signatures = signatures.add(bls.Signature.fromBytes(signature).multiplyUnsafe(weight));
    }
    return bls.verify(signatures, hashes, key);
  } catch {
    return false; // A point is malformed.
  }
}
