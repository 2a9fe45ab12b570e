import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { isDeepStrictEqual } from "node:util";
import { describe, ProofError, quote } from "./errors.js";
import { checkName, hex } from "./format.js";
import type { Validator, ValidatorSet } from "./gen/calltree/v1/consortium_pb.js";

const possessionSuite = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const blsKeyBytes = 96;
const proofBytes = 48;

/**
 * Refuses a new set unless its validators are sound and distinct. A BLS key with no proof of possession could cancel out the
 * others', so that its holder alone could certify. Proofs take a pairing each, so those who stay are spared.
 */
export function checkSeats({ ledger, validators }: ValidatorSet, sound: ValidatorSet): void {
  for (const [seat, validator] of validators.entries()) {
    try {
      if (!sound.validators.some((known) => isDeepStrictEqual(validator, known))) checkValidator(validator);
    } catch (cause) {
      throw new ProofError(`ledger ${quote(ledger)}, seat ${seat}: ${describe(cause)}`, { cause });
    }
  }
  const distinct = (part: (validator: Validator) => string) => new Set(validators.map(part)).size === validators.length;
  if (!distinct(({ name }) => name) || !distinct(({ blsKey }) => hex(blsKey))) {
    throw new ProofError(`two validators of ledger ${quote(ledger)} share a name or a key`);
  }
}

function checkValidator({ name, nodeKey, blsKey, blsPossession }: Validator): void {
  checkName("validator", name);
  if (ed25519.Point.fromBytes(nodeKey).isSmallOrder()) throw new Error("its node key has small order");
  if (blsKey.length !== blsKeyBytes || bls12_381.G2.Point.fromBytes(blsKey).is0()) throw new Error("its BLS key is not valid");
  const bls = bls12_381.shortSignatures;
  const possessed = bls.hash(Buffer.concat([blsKey, nodeKey]), possessionSuite);
  if (blsPossession.length !== proofBytes || !bls.verify(blsPossession, possessed, blsKey)) {
    throw new Error("its proof of possession does not match its keys");
  }
}
