import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { Committee } from "../src/committee.js";
import { digest } from "../src/digest.js";
import { CertificateSchema } from "../src/gen/calltree/v1/block_pb.js";
import { Scheme, ValidatorSetSchema } from "../src/gen/calltree/v1/consortium_pb.js";

test("certificates that are checked together must each be good", () => {
  const bls = bls12_381.shortSignatures;
  const keys = Array.from({ length: 7 }, () => bls.keygen());
  const validators = keys.map(({ publicKey }, seat) => ({ nodeKey: Uint8Array.of(seat), blsKey: publicKey.toBytes() }));
  const committee = new Committee(create(ValidatorSetSchema, { scheme: Scheme.BLS, validators }));
  const { BASE, ZERO } = bls12_381.G1.Point;
  const certify = (block: number, seats: number, error = ZERO) => {
    const header = Uint8Array.of(block);
    const hash = bls.hash(digest("header", header), "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
    const shares = keys.filter((_, seat) => seats & (1 << seat)).map(({ secretKey }) => bls.sign(hash, secretKey));
    return create(CertificateSchema, { header, signers: seats, signature: bls.aggregateSignatures(shares).add(error).toBytes() });
  };
  const [five, four] = [0b11111, 0b1111];
  assert.equal(committee.signersOfAll(five, [certify(1, five), certify(2, five), certify(3, five)])?.length, 5);
  assert.equal(committee.signersOfAll(five, [certify(1, five), certify(2, four)]), undefined);
  assert.equal(committee.signersOfAll(four, [certify(1, four), certify(2, four)]), undefined);
  assert.equal(committee.signersOfAll(five, [certify(1, five, BASE), certify(2, five, BASE.negate())]), undefined);
});
